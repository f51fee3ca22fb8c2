package io.phasegate.harness.spec;

/**
 * The keys that equal {@code index} modulo {@code count}. Each host uses one slice, so it checks
 * its histories alone and on one clock.
 */
public record KeySlice(int index, int count) {
  public static final KeySlice ALL = new KeySlice(0, 1);

  public KeySlice {
    Ranges.checkRange("slice.count", count, 1, 2048);
    Ranges.checkRange("slice.index", index, 0, count - 1);
  }

  /** Returns the key at the zero-based {@code ordinal} of this slice. */
  public long getKey(long ordinal) {
    return ordinal * count + index;
  }

  public boolean containsKey(long key) {
    return key % count == index;
  }

  public long countKeysBelow(long limit) {
    return (limit - index + count - 1) / count;
  }
}
