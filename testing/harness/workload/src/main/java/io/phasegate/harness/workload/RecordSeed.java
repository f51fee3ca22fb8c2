package io.phasegate.harness.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The inputs of one generated value. The {@code next} methods draw from a sequence that the key and
 * the write ID of group 0 determine, so all versions of a type must call them in the same order.
 */
public final class RecordSeed {
  // Enough words and text that values are not unrealistically compressible.
  private static final List<String> WORDS = createWords(4096);
  private static final int TEXT_OFFSET_COUNT = 1 << 19;
  private static final String TEXT = createText((1 << 16) + TEXT_OFFSET_COUNT);

  // A size is 90% of the median plus a log-logistic part. With this shape, a median of 200 bytes
  // and a maximum of 64 KiB, the mean is 247 bytes and 1 value in 37,000 has the maximum size.
  private static final double CONSTANT_SIZE_FRACTION = 0.9;
  private static final double TAIL_SHAPE = 1.3;

  private final long key;
  private final long[] writeIds;
  private final int medianValueBytes;
  private final int maxValueBytes;
  private final SplittableRandom random;

  public RecordSeed(long key, long[] writeIds, int medianValueBytes, int maxValueBytes) {
    this.key = key;
    this.writeIds = writeIds;
    this.medianValueBytes = medianValueBytes;
    this.maxValueBytes = maxValueBytes;
    random = new SplittableRandom(new SplittableRandom(key).nextLong() + writeIds[0]);
  }

  public long getKey() {
    return key;
  }

  public long getWriteId(int group) {
    return writeIds[group];
  }

  public int nextInt(int bound) {
    return random.nextInt(bound);
  }

  public String nextWord() {
    return nextElement(WORDS);
  }

  public <E> E nextElement(List<E> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /**
   * Returns text that gives the record a size from the scenario's distribution.
   *
   * @param otherFieldBytes the typical encoded size of the record without this text
   */
  public String nextText(int otherFieldBytes) {
    double quantile = random.nextDouble();
    double tail = StrictMath.pow(quantile / (1 - quantile), 1 / TAIL_SHAPE);
    double valueBytes =
        medianValueBytes * (CONSTANT_SIZE_FRACTION + (1 - CONSTANT_SIZE_FRACTION) * tail);
    int length = Math.max(0, (int) Math.min(valueBytes, maxValueBytes) - otherFieldBytes);
    int offset = random.nextInt(TEXT_OFFSET_COUNT);
    return TEXT.repeat(1 + (offset + length) / TEXT.length()).substring(offset, offset + length);
  }

  private static List<String> createWords(int wordCount) {
    SplittableRandom random = new SplittableRandom(0);
    List<String> words = new ArrayList<>();
    while (words.size() < wordCount) {
      StringBuilder word = new StringBuilder();
      for (int remaining = random.nextInt(2, 8); remaining > 0; remaining--) {
        String letters = remaining % 2 == 0 ? "aeiou" : "bcdfghklmnprstvw";
        word.append(letters.charAt(random.nextInt(letters.length())));
      }
      words.add(word.toString());
    }
    return words;
  }

  private static String createText(int minimumLength) {
    SplittableRandom random = new SplittableRandom(0);
    StringBuilder text = new StringBuilder();
    while (text.length() < minimumLength) {
      text.append(WORDS.get(random.nextInt(WORDS.size()))).append(' ');
    }
    return text.toString();
  }
}
