package io.phasegate.internal.client.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BatchSizerTest {
  private static final int MIN_BYTES = 256 << 10;
  private static final int MAX_BYTES = 2 << 20;

  private final BatchSizer sizer = new BatchSizer(new BatchSizer.Allowance(1));

  @Test
  void growsAfterFastBatchesAndShrinksAfterSlowOnes() {
    assertThat(Stream.of(400, 10, 10, 400, 2000, 2000, 2000, 2000, 10).map(this::runBatch))
        .containsExactly(256, 256, 1024, 2048, 2048, 1024, 512, 256, 256);
  }

  @Test
  void boundsBytesOfBatchesInProgress() {
    runBatch(10);
    runBatch(10);

    List<BatchSizer.Reservation> batches =
        Stream.generate(() -> sizer.reserveBatch(MIN_BYTES, MAX_BYTES)).limit(32).toList();

    assertThat(batches.stream().mapToInt(BatchSizer.Reservation::batchBytes).sum())
        .isEqualTo(32 * MIN_BYTES + (12 << 20));
    batches.forEach(batch -> sizer.releaseBatch(batch, 0));
    assertThat(runBatch(10)).isEqualTo(2048);
  }

  /** Returns the batch's size in KiB. */
  private int runBatch(int elapsedMillis) {
    BatchSizer.Reservation batch = sizer.reserveBatch(MIN_BYTES, MAX_BYTES);
    sizer.releaseBatch(batch, Duration.ofMillis(elapsedMillis).toNanos());
    return batch.batchBytes() >> 10;
  }
}
