package io.phasegate.internal.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class TransferLimiterTest {
  private static final int CHUNK_BYTES = 1 << 20;

  @Test
  void spacesChunksAndSavesOnlyShortBurstWhileIdle() {
    TransferLimiter limiter = new TransferLimiter(0);
    long nowNanos = Duration.ofHours(1).toNanos();
    assertThat(limiter.reserveBytes(CHUNK_BYTES, nowNanos)).isZero();

    for (int chunkIndex = 1; chunkIndex < 256; chunkIndex++) {
      limiter.reserveBytes(CHUNK_BYTES, nowNanos);
    }

    assertThat(limiter.reserveBytes(CHUNK_BYTES, nowNanos)).isEqualTo(Duration.ofMillis(900));
  }
}
