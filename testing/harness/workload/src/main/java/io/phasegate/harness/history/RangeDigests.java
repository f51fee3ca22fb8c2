package io.phasegate.harness.history;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The record count and checksum of each key slice. Both are sums, so the digests of disjoint scans
 * can be added in any order. Not thread-safe.
 */
public final class RangeDigests {
  private final long[] recordCounts;
  private final int[] checksums;

  /** The digest of one slice. */
  public record Digest(long recordCount, int checksum) {}

  public RangeDigests(int sliceCount) {
    recordCounts = new long[sliceCount];
    checksums = new int[sliceCount];
  }

  /** Adds a row with the write ID of each field group, or a message with none. */
  public void addRecord(long key, long... writeIds) {
    long hash = mixBits(key);
    for (long writeId : writeIds) {
      hash = mixBits(hash + writeId);
    }
    int sliceIndex = Math.floorMod(key, checksums.length);
    recordCounts[sliceIndex]++;
    checksums[sliceIndex] += (int) hash;
  }

  public void addDigests(List<Digest> digests) {
    for (int sliceIndex = 0; sliceIndex < digests.size(); sliceIndex++) {
      recordCounts[sliceIndex] += digests.get(sliceIndex).recordCount;
      checksums[sliceIndex] += digests.get(sliceIndex).checksum;
    }
  }

  public Digest getDigest(int sliceIndex) {
    return new Digest(recordCounts[sliceIndex], checksums[sliceIndex]);
  }

  public List<Digest> listDigests() {
    return IntStream.range(0, checksums.length).mapToObj(this::getDigest).toList();
  }

  private static long mixBits(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
