package io.phasegate.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.VersionCounts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentTest {
  @Test
  void scansOnlyChunkOfEntriesThatChangedVersion() {
    Segment segment = new Segment(0, 8_000_000, new ChunkPool(8_000_000));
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
    Segment segment = new Segment(0, maxBytes, new ChunkPool(maxBytes));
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
    for (EntryLog.Chunk chunk = segment.copyChunk(scan, 0);
        chunk != null;
        chunk = segment.copyChunk(scan, chunk.getNextChunkAddress())) {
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
