package io.phasegate.internal.cli.plan;

import com.google.protobuf.ByteString;
import io.phasegate.internal.store.driver.PageCompression;
import io.phasegate.protocol.Envelope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Predicts the cost of a conversion in the built-in stores from some of their records. A dry run's
 * own rate is several times lower, because it is cold and converts each record three times.
 */
final class CostSample {
  private static final int MAX_SAMPLE_BYTES = 1 << 20;

  /** Reading, compressing and storing, as measured in journal/plan-estimates.md. */
  private static final double PIPELINE_NANOS_PER_BYTE = 25;

  private static final int TIMING_ROUND_COUNT = 8;
  private static final Duration TIMING_ROUND_DURATION = Duration.ofMillis(200);

  private final UnaryOperator<Envelope> conversion;
  private final List<Envelope> records = new ArrayList<>();
  private long sampleBytes;

  CostSample(UnaryOperator<Envelope> conversion) {
    this.conversion = conversion;
  }

  /** Keeps {@code stored}, which must convert, unless the sample is full. */
  synchronized void addRecord(Envelope stored) {
    if (sampleBytes < MAX_SAMPLE_BYTES) {
      records.add(stored);
      sampleBytes += stored.getSerializedSize();
    }
  }

  synchronized boolean isFull() {
    return sampleBytes >= MAX_SAMPLE_BYTES;
  }

  /** Returns the processor time of one record. Requires a record, and takes about 2 s. */
  synchronized double measureRecordNanos() {
    double fastestNanos = Double.MAX_VALUE;
    for (int round = 0; round < TIMING_ROUND_COUNT; round++) {
      long startNanos = System.nanoTime();
      int recordCount = 0;
      do {
        Envelope unused = conversion.apply(records.get(recordCount++ % records.size()));
      } while (System.nanoTime() - startNanos < TIMING_ROUND_DURATION.toNanos());
      fastestNanos =
          Math.min(fastestNanos, (double) (System.nanoTime() - startNanos) / recordCount);
    }
    return fastestNanos + PIPELINE_NANOS_PER_BYTE * (double) sampleBytes / records.size();
  }

  /** Returns the size of the converted records in compressed pages, divided by their own. */
  synchronized double measureCompressionRatio() {
    byte[] bytes =
        ByteString.copyFrom(records.stream().map(conversion).map(Envelope::toByteString).toList())
            .toByteArray();
    long compressedBytes = 0;
    for (int offset = 0; offset < bytes.length; offset += PageCompression.PAGE_BYTES) {
      int length = Math.min(PageCompression.PAGE_BYTES, bytes.length - offset);
      compressedBytes += PageCompression.compressPage(bytes, offset, length).size();
    }
    return (double) compressedBytes / Math.max(1, bytes.length);
  }
}
