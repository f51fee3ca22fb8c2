package io.phasegate.internal.store.cache;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.phasegate.internal.store.cache.StoredEntry.Field;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EntryLogTest {
  private static final int ENTRY_BYTES = 128;
  private static final int ENTRIES_PER_STEP = 50;

  @Test
  void spreadsIndexGrowthOfEquallyFilledSegments() {
    ChunkPool pool = new ChunkPool(8_000_000);
    List<EntryLog> logs =
        IntStream.iterate(0, index -> index < MemoryLayout.MAX_SEGMENT_COUNT, index -> index + 8)
            .mapToObj(index -> new EntryLog(pool, index, MemoryLayout.MAX_SEGMENT_COUNT))
            .toList();
    IntStream.range(0, 20).forEach(step -> measureAllocatedBytes(logs, step));

    LongSummaryStatistics doubling =
        IntStream.range(20, 40)
            .mapToLong(step -> measureAllocatedBytes(logs, step))
            .summaryStatistics();

    assertThat(doubling.getMax()).isLessThan(doubling.getSum() / 5);
  }

  @Test
  void findsEntriesWhileRingOfChunksWrapsAndGrows() {
    EntryLog log = new EntryLog(new ChunkPool(16 * ENTRY_BYTES), 0, 1);
    long firstHash = 0;
    for (long hash = 0; hash < 100; hash++) {
      log.appendEntry(hash, ENTRY_BYTES).setField(Field.KEY_HASH, hash);
      if (hash % 3 == 2) {
        log.freeOldestChunk(log::removeEntry);
        assertThat(log.findEntry(firstHash++)).isNull();
      }
      for (long stored = firstHash; stored <= hash; stored++) {
        assertThat(requireNonNull(log.findEntry(stored)).getField(Field.KEY_HASH))
            .isEqualTo(stored);
      }
    }
  }

  @Test
  void prefetchesNoBufferOfFreedChunk() {
    EntryLog log = new EntryLog(new ChunkPool(16 * ENTRY_BYTES), 0, 1);
    log.appendEntry(7, ENTRY_BYTES).setField(Field.KEY_HASH, 7);
    long address = log.prefetchAddress(7);
    assertThat(log.prefetchBuffer(address)).isNotNull();

    log.freeOldestChunk(log::removeEntry);

    assertThat(log.prefetchBuffer(address)).isNull();
  }

  /** Appends the entries of {@code step} to each log, and returns the heap that this allocated. */
  private static long measureAllocatedBytes(List<EntryLog> logs, long step) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long previousBytes = threads.getCurrentThreadAllocatedBytes();
    for (EntryLog log : logs) {
      for (int index = 0; index < ENTRIES_PER_STEP; index++) {
        log.appendEntry(step * ENTRIES_PER_STEP + index, ENTRY_BYTES);
      }
    }
    return threads.getCurrentThreadAllocatedBytes() - previousBytes;
  }
}
