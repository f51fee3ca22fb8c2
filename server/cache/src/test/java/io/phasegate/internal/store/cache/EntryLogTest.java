package io.phasegate.internal.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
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
