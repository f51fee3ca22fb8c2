package io.phasegate.harness.application;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The keys that a verification must read: the bulk-loaded ones, followed by additional ones. */
final class ExpectedKeys {
  private final RecordedDataset<?> dataset;
  private final int sampleInterval;
  private final int sampleSize;
  private final long[] additionalKeys;
  private final BitSet listedIndexes = new BitSet();

  ExpectedKeys(RecordedDataset<?> dataset, int sampleInterval, long[] additionalKeys) {
    this.dataset = dataset;
    this.sampleInterval = sampleInterval;
    this.sampleSize = (int) ((dataset.sliceSize + sampleInterval - 1L) / sampleInterval);
    this.additionalKeys = LongStream.of(additionalKeys).sorted().toArray();
  }

  int getCount() {
    return Math.addExact(sampleSize, additionalKeys.length);
  }

  /** Marks keys as read. Requires a single slice and no sampling, so that a key is its index. */
  synchronized void markListed(long[] keys) {
    for (long key : keys) {
      if (key < dataset.sliceSize) {
        listedIndexes.set((int) key);
        continue;
      }
      int position = Arrays.binarySearch(additionalKeys, key);
      if (position >= 0) {
        listedIndexes.set(dataset.sliceSize + position);
      }
    }
  }

  /** Returns the unmarked keys in a range of indexes. Call it after the marking has ended. */
  LongStream getUnlistedKeys(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex)
        .filter(index -> !listedIndexes.get(index))
        .mapToLong(
            index ->
                index < sampleSize
                    ? dataset.getKey((long) index * sampleInterval)
                    : additionalKeys[index - sampleSize]);
  }
}
