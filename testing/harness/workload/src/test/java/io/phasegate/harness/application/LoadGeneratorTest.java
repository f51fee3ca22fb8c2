package io.phasegate.harness.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.phasegate.harness.history.HarnessClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LoadGeneratorTest {
  @Test
  void keepsScheduleWhileSenderIsBlocked() throws InterruptedException {
    int operationCount = 2_000;
    HarnessClock clock = HarnessClock.create();
    List<Long> scheduledTimes = new ArrayList<>();
    CountDownLatch sent = new CountDownLatch(operationCount);
    CompletableFuture<Boolean> firstResponse =
        new CompletableFuture<Boolean>().completeOnTimeout(true, 500, TimeUnit.MILLISECONDS);
    LoadGenerator generator = new LoadGenerator("test", clock, 1, /* maxInFlightCount= */ 1);
    generator.addStream(
        10_000,
        scheduledMicros -> {
          scheduledTimes.add(scheduledMicros);
          sent.countDown();
          return firstResponse;
        });

    generator.start(Duration.ZERO);
    assertThat(sent.await(60, TimeUnit.SECONDS)).isTrue();
    generator.stop();

    // The schedule depends only on the seed: 2,000 arrivals at 10,000 a second span 200 ms.
    assertThat(scheduledTimes.get(operationCount - 1) - scheduledTimes.get(0))
        .isBetween(180_000L, 220_000L);
  }

  @Test
  void stopsOnlyOnceSenderNeedsNoMoreOperations() throws InterruptedException {
    int expectedCount = 100;
    AtomicInteger sentCount = new AtomicInteger();
    LoadGenerator generator =
        new LoadGenerator("test", HarnessClock.create(), 1, /* maxInFlightCount= */ 1);
    generator.addStream(
        1_000,
        new LoadGenerator.Sender() {
          @Override
          public CompletableFuture<?> sendOperation(long scheduledMicros) {
            return CompletableFuture.completedFuture(sentCount.incrementAndGet());
          }

          @Override
          public boolean needsMoreOperations() {
            return sentCount.get() < expectedCount;
          }
        });

    generator.start(Duration.ZERO);
    generator.stop();

    assertThat(sentCount).hasValueGreaterThanOrEqualTo(expectedCount);
  }

  @Test
  void samplesEveryKeyWithZipfFrequencies() {
    KeySampler sampler = new KeySampler(100, 1.1, 1);
    int[] counts = new int[100];
    for (int index = 0; index < 200_000; index++) {
      counts[(int) sampler.sampleOrdinal()]++;
    }
    Arrays.sort(counts);
    assertThat(counts[0]).isPositive();
    assertThat((double) counts[99] / counts[90]).isCloseTo(Math.pow(10, 1.1), within(1.0));
  }
}
