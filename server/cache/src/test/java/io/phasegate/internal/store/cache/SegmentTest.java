package io.phasegate.internal.store.cache;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.MergedWrites;
import io.phasegate.protocol.Removal;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.SequenceRange;
import io.phasegate.protocol.VersionCounts;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentTest {
  private long nowNanos;

  @Test
  void scansOnlyChunkOfEntriesThatChangedVersion() {
    Segment segment = createSegment(8_000_000, Long.MAX_VALUE);
    IntStream.range(0, 10_000).forEach(index -> storeEntry(segment, "key-" + index, 1));
    IntStream.range(0, 20).forEach(index -> storeEntry(segment, "key-" + index * 500, 2));

    List<EntryLog.Chunk> chunks = copyChunks(segment, 1);

    assertThat(chunks).hasSize(1);
    assertThat(countVersions(chunks)).containsEntry(2, 20L);
  }

  @ParameterizedTest
  @CsvSource({"8000000, false", "200000, true"})
  void matchesMapUnderRandomWritesOfMixedSizes(long maxBytes, boolean evicts) {
    Random random = new Random(1);
    Segment segment = createSegment(maxBytes, Long.MAX_VALUE);
    Map<EntryKey, Envelope> expected = new HashMap<>();
    int evictionCount = 0;
    for (int operation = 1; operation <= 200_000; operation++) {
      EntryKey key = EntryKey.of("format", ByteString.copyFromUtf8("key-" + random.nextInt(2000)));
      StoredEntry stored = segment.findEntry(key, -1);
      if (stored != null) {
        assertThat(stored.getEnvelope()).isEqualTo(expected.get(key));
      } else if (expected.containsKey(key)) {
        evictionCount++;
      }
      if (random.nextInt(10) == 0) {
        segment.invalidateEntry(key, operation);
        expected.remove(key);
        continue;
      }
      String payload =
          operation + "x".repeat(random.nextInt(random.nextInt(500) == 0 ? 70_000 : 400));
      Envelope envelope =
          Envelope.newBuilder()
              .setVersion(1 + operation % 2)
              .setPayload(ByteString.copyFromUtf8(payload))
              .build();
      segment.storeEntry(
          key, stored, new EntryContent(operation, envelope, /* tableBacked= */ false));
      expected.put(key, envelope);
      assertThat(segment.getUsedBytes()).isLessThanOrEqualTo(Math.min(maxBytes, 4_000_000));
    }
    assertThat(evictionCount > 0).isEqualTo(evicts);
    VersionCounts.Builder counts = VersionCounts.newBuilder();
    segment.addCounts("format", counts);
    assertThat(counts.getRecordCountsMap())
        .hasSize(2)
        .isEqualTo(countVersions(copyChunks(segment, 0)));
    assertThat(countVersions(copyChunks(segment, 1)))
        .containsEntry(2, counts.getRecordCountsOrThrow(2));
  }

  @Test
  void removesExpiredEntriesBeforeItEvictsLiveOnes() {
    Segment segment = createSegment(2_000_000, Long.MAX_VALUE);
    IntStream.range(0, 1000).forEach(index -> storePayload(segment, "live-" + index, 500));

    for (; nowNanos < 20_000; nowNanos++) {
      storePayload(segment, "short-" + nowNanos, 2000).setExpiry(nowNanos + 100);
    }

    assertThat(IntStream.range(0, 1000))
        .allMatch(index -> segment.findEntry(createKey("live-" + index), nowNanos) != null);
  }

  @Test
  void keepsExpiredEntriesWhileRemovalsHaveBacklogAndSpaceRemains() {
    RemovalQueues queues = new RemovalQueues(/* peerCount= */ 1, /* capacity= */ 4, () -> 1);
    Segment segment =
        new Segment(
            0,
            new MemoryLayout(1, 8_000_000, Long.MAX_VALUE),
            new ChunkPool(8_000_000),
            queues,
            () -> nowNanos);
    IntStream.range(0, 100)
        .forEach(index -> storePayload(segment, "short-" + index, 500).setExpiry(1));
    IntStream.range(0, 2).forEach(index -> queues.addRemoval(Removal.getDefaultInstance()));
    nowNanos = 2;

    IntStream.range(0, 20).forEach(index -> storePayload(segment, "first-" + index, 100_000));
    assertThat(queues.takeRemovals(0, queues.countRemovals(0))).hasSize(2);

    IntStream.range(0, 20).forEach(index -> storePayload(segment, "second-" + index, 100_000));
    assertThat(queues.countRemovals(0)).isEqualTo(100);
  }

  @Test
  void keepsLargeEntriesInBoundedDirectMemory() {
    Segment segment = createSegment(8_000_000, Long.MAX_VALUE);
    long initialBytes = getDirectBytes();

    IntStream.range(0, 300)
        .forEach(index -> storePayload(segment, "key-" + index, 70_000 + index * 3000));

    assertThat(segment.findEntry(createKey("key-299"), nowNanos))
        .matches(entry -> entry.chunk.buffer.isDirect());
    assertThat(getDirectBytes() - initialBytes).isLessThanOrEqualTo(8_000_000);
  }

  @Test
  void evictsEntriesForWhichIndexHasNoHeap() {
    Segment segment = createSegment(8_000_000, /* maxEntryCount= */ 5000);

    IntStream.range(0, 50_000).forEach(index -> storePayload(segment, "key-" + index, 1));

    assertThat(countVersions(copyChunks(segment, 0)).get(1)).isBetween(4000L, 6000L);
  }

  @Test
  void hashesKeysOfSimilarFormatsDifferently() {
    assertThat(
            Stream.of("cart-us", "cart-uk", "login1", "login2", "login")
                .flatMap(
                    format ->
                        IntStream.range(0, 1000)
                            .mapToObj(id -> EntryKey.of(format, ByteString.copyFromUtf8("" + id))))
                .map(EntryKey::hash)
                .distinct()
                .count())
        .isEqualTo(5000);
  }

  @Test
  void keepsEntryUntilOtherKeyWithItsHashIsStored() {
    Segment segment = createSegment(8_000_000, Long.MAX_VALUE);
    storePayload(segment, "stored", 1);
    EntryKey stored = createKey("stored");
    EntryKey colliding = new EntryKey("format", ByteString.copyFromUtf8("other"), stored.hash());

    assertThat(segment.findEntry(colliding, nowNanos)).isNull();
    segment.invalidateEntry(colliding, 1);
    assertThat(segment.findEntry(stored, nowNanos)).isNotNull();

    Envelope envelope = Envelope.newBuilder().setVersion(1).build();
    segment.storeEntry(colliding, null, new EntryContent(1, envelope, /* tableBacked= */ true));
    assertThat(segment.findEntry(stored, nowNanos)).isNull();
    assertThat(countVersions(copyChunks(segment, 0))).isEqualTo(Map.of(1, 1L));
  }

  @Test
  void evictsEntryWithRangeOnlyAfterItsRetention() {
    Segment segment = createSegment(200_000, Long.MAX_VALUE);
    storeRangeEntry(segment, "contended");

    IntStream.range(0, 1000).forEach(index -> storePayload(segment, "first-" + index, 1000));
    assertThat(segment.findEntry(createKey("contended"), nowNanos)).isNotNull();

    nowNanos += Segment.RANGE_RETENTION_NANOS;
    IntStream.range(0, 1000).forEach(index -> storePayload(segment, "second-" + index, 1000));
    assertThat(segment.findEntry(createKey("contended"), nowNanos)).isNull();
  }

  @Test
  void staysWithinLimitIfEveryEntryHasRange() {
    Segment segment = createSegment(200_000, Long.MAX_VALUE);

    IntStream.range(0, 1000).forEach(index -> storeRangeEntry(segment, "key-" + index));

    assertThat(segment.getUsedBytes()).isLessThanOrEqualTo(200_000);
  }

  @Test
  void keepsHistoryOfExpiredEntryWithRangeForItsRetention() {
    Segment segment = createSegment(200_000, Long.MAX_VALUE);
    storeRangeEntry(segment, "contended").setExpiry(1);

    StoredEntry tombstone = requireNonNull(segment.findEntry(createKey("contended"), 1));

    assertThat(tombstone.isTombstone()).isTrue();
    assertThat(tombstone.findRange()).isNotNull();
    VersionCounts.Builder counts = VersionCounts.newBuilder();
    segment.addCounts("format", counts);
    assertThat(counts.getRecordCountsOrDefault(1, 0)).isZero();
    assertThat(segment.findEntry(createKey("contended"), 1 + Segment.RANGE_RETENTION_NANOS))
        .isNull();
  }

  private StoredEntry storeRangeEntry(Segment segment, String name) {
    Envelope envelope =
        Envelope.newBuilder().setVersion(1).setPayload(ByteString.copyFrom(new byte[1000])).build();
    ByteString history =
        MergedWrites.newBuilder()
            .setRange(SequenceRange.newBuilder().setFirstSequence(1))
            .build()
            .toByteString();
    segment.recordRangeWrite(nowNanos);
    StoredEntry entry =
        segment.storeEntry(
            createKey(name),
            null,
            new EntryContent(1, envelope, /* tableBacked= */ false, history));
    entry.setField(StoredEntry.Field.WRITER_VERSION, -2);
    return entry;
  }

  private static long getDirectBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .mapToLong(BufferPoolMXBean::getMemoryUsed)
        .sum();
  }

  private Segment createSegment(long maxBytes, long maxEntryCount) {
    return new Segment(
        0,
        new MemoryLayout(1, maxBytes, maxEntryCount),
        new ChunkPool(maxBytes),
        new RemovalQueues(/* peerCount= */ 0, /* capacity= */ 1, () -> 1),
        () -> nowNanos);
  }

  private static EntryKey createKey(String name) {
    return EntryKey.of("format", ByteString.copyFromUtf8(name));
  }

  private static StoredEntry storePayload(Segment segment, String name, int payloadBytes) {
    Envelope envelope =
        Envelope.newBuilder()
            .setVersion(1)
            .setPayload(ByteString.copyFrom(new byte[payloadBytes]))
            .build();
    return segment.storeEntry(
        createKey(name), null, new EntryContent(1, envelope, /* tableBacked= */ false));
  }

  private static void storeEntry(Segment segment, String name, int version) {
    EntryKey key = EntryKey.of("format", ByteString.copyFromUtf8(name));
    Envelope envelope = Envelope.newBuilder().setVersion(version).build();
    segment.storeEntry(
        key, segment.findEntry(key, -1), new EntryContent(1, envelope, /* tableBacked= */ false));
  }

  private static List<EntryLog.Chunk> copyChunks(Segment segment, int targetVersion) {
    ScanRequest scan =
        ScanRequest.newBuilder().setFormat("format").setTargetVersion(targetVersion).build();
    List<EntryLog.Chunk> chunks = new ArrayList<>();
    for (EntryLog.Chunk chunk = segment.copyChunk(scan, 0, new byte[0]);
        chunk != null;
        chunk = segment.copyChunk(scan, chunk.getNextChunkAddress(), new byte[0])) {
      chunks.add(chunk);
    }
    return chunks;
  }

  private static Map<Integer, Long> countVersions(List<EntryLog.Chunk> chunks) {
    Map<Integer, Long> counts = new HashMap<>();
    for (EntryLog.Chunk chunk : chunks) {
      for (StoredEntry entry = chunk.findLiveEntry(0);
          entry != null;
          entry = entry.findNextLiveEntry()) {
        counts.merge(entry.getVersion(), 1L, Long::sum);
      }
    }
    return counts;
  }
}
