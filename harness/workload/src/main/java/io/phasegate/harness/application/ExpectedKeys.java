package io.phasegate.harness.application;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The keys that a verification must read: the bulk-loaded ones, followed by additional ones. */
final class ExpectedKeys {
  private final RecordedDataset<?> dataset;
  private final long[] additionalKeys;
  private final BitSet listedIndexes = new BitSet();

  ExpectedKeys(RecordedDataset<?> dataset, long[] additionalKeys) {
    this.dataset = dataset;
    this.additionalKeys = LongStream.of(additionalKeys).sorted().toArray();
  }

  int getCount() {
    return Math.addExact(dataset.sliceSize, additionalKeys.length);
  }

  /** Marks keys as read. Requires a single slice, in which a key equals its ordinal. */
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
                index < dataset.sliceSize
                    ? dataset.getKey(index)
                    : additionalKeys[index - dataset.sliceSize]);
  }
}
