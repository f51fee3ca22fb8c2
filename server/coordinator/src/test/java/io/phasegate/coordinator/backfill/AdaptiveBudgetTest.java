package io.phasegate.coordinator.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.protocol.LatencyBaselines;
import io.phasegate.protocol.LatencyReport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AdaptiveBudgetTest {
  private static final int BASELINE_MICROS = 10_000;
  private static final double MIN_CONCURRENCY = CoordinatorConfig.DEFAULT_MIN_BACKFILL_CONCURRENCY;

  private AdaptiveBudget budget =
      new AdaptiveBudget(LatencyBaselines.getDefaultInstance(), MIN_CONCURRENCY);

  @BeforeEach
  void measureBaseline() {
    for (int window = 0; window < 5; window++) {
      closeWindow(BASELINE_MICROS);
    }
  }

  @Test
  void usesTheHeadroomWithoutExceedingTheLimit() {
    List<Integer> latencies =
        runBackfill(60, concurrency -> BASELINE_MICROS + (int) (2000 * concurrency));
    assertThat(latencies.subList(10, 60))
        .allSatisfy(micros -> assertThat(micros).isBetween(10_800, 12_000));
    assertThat(budget.getThrottleReason()).contains("operation=write", "limitMicros=12");
  }

  @Test
  void keepsAMinimumUnderOverloadAndRecovers() {
    runBackfill(28, concurrency -> concurrency > 0 ? 10 * BASELINE_MICROS : BASELINE_MICROS);
    assertThat(budget.getShardConcurrency(1)).isEqualTo(MIN_CONCURRENCY);
    runBackfill(15, concurrency -> BASELINE_MICROS);
    assertThat(budget.getShardConcurrency(1)).isEqualTo(AdaptiveBudget.MAX_CONCURRENCY);
  }

  @Test
  void measuresANewBaselineIfStopsDoNotHelp() {
    runBackfill(12, concurrency -> 10 * BASELINE_MICROS);
    assertThat(budget.getShardConcurrency(1)).isEqualTo(AdaptiveBudget.INITIAL_CONCURRENCY);

    runBackfill(20, concurrency -> 10 * BASELINE_MICROS);
    assertThat(budget.getShardConcurrency(1)).isEqualTo(AdaptiveBudget.MAX_CONCURRENCY);
  }

  @Test
  void keepsTheBaselineWhileALeaseIsExempt() {
    runBackfill(
        60,
        concurrency -> {
          budget.recordExemptLease();
          return 10 * BASELINE_MICROS;
        });

    assertThat(budget.getBaselines().getP99MicrosOrThrow("write")).isLessThan(2 * BASELINE_MICROS);
    assertThat(budget.isStopped()).isFalse();
    assertThat(budget.getShardConcurrency(1)).isEqualTo(MIN_CONCURRENCY);
  }

  @Test
  void keepsTheBaselineFromBeforeAShortRollout() {
    IntStream.range(0, 30).forEach(window -> closeWindow(BASELINE_MICROS));
    long baselineMicros = budget.getBaselines().getP99MicrosOrThrow("write");

    IntStream.range(0, 90).forEach(window -> closeWindow(2 * BASELINE_MICROS));
    assertThat(budget.getBaselines().getP99MicrosOrThrow("write")).isEqualTo(baselineMicros);

    IntStream.range(0, 240).forEach(window -> closeWindow(2 * BASELINE_MICROS));
    assertThat(budget.getBaselines().getP99MicrosOrThrow("write"))
        .isGreaterThanOrEqualTo(2 * BASELINE_MICROS);
  }

  @Test
  void usesTheOnlyPeriodFromBeforeTheRollout() {
    IntStream.range(0, 5).forEach(window -> closeWindow(BASELINE_MICROS));
    IntStream.range(0, 90).forEach(window -> closeWindow(2 * BASELINE_MICROS));

    assertThat(budget.getBaselines().getP99MicrosOrThrow("write")).isLessThan(2 * BASELINE_MICROS);
  }

  @Test
  void ignoresTheLatencyOfTheSwitch() {
    runBackfill(2, concurrency -> 10 * BASELINE_MICROS);

    assertThat(budget.getShardConcurrency(1)).isEqualTo(AdaptiveBudget.INITIAL_CONCURRENCY);
  }

  @Test
  void startsAConversionAtTheInitialBudgetAfterAPassInASlowRollout() {
    runBackfill(28, concurrency -> concurrency > 0 ? 10 * BASELINE_MICROS : BASELINE_MICROS);
    budget.startConversion();
    runBackfill(2, concurrency -> 10 * BASELINE_MICROS);

    assertThat(budget.getShardConcurrency(1)).isEqualTo(AdaptiveBudget.INITIAL_CONCURRENCY);
  }

  @Test
  void ignoresABaselineFromAMuchLowerLoad() {
    IntStream.range(0, 15).forEach(window -> closeWindow(BASELINE_MICROS));
    for (int window = 0; window < 10; window++) {
      recordLatency(2 * BASELINE_MICROS);
      closeWindow(2 * BASELINE_MICROS);
    }

    assertThat(budget.getBaselines().getP99MicrosOrThrow("write"))
        .isGreaterThanOrEqualTo(2 * BASELINE_MICROS);
  }

  @Test
  void staysAtARaisedMinimumUnderOverload() {
    budget = new AdaptiveBudget(budget.getBaselines(), 2);

    runBackfill(60, concurrency -> 10 * BASELINE_MICROS);

    assertThat(budget.getShardConcurrency(1)).isEqualTo(2);
  }

  @Test
  void keepsTheBaselineAcrossALeaderChange() {
    budget = new AdaptiveBudget(budget.getBaselines(), MIN_CONCURRENCY);
    runBackfill(5, concurrency -> 2 * BASELINE_MICROS);
    assertThat(budget.getShardConcurrency(1)).isLessThan(AdaptiveBudget.INITIAL_CONCURRENCY);
  }

  @Test
  void givesASmallerBudgetToAShardWithFewerRecordsLeft() {
    assertThat(budget.getShardConcurrency(1)).isEqualTo(AdaptiveBudget.INITIAL_CONCURRENCY);
    assertThat(budget.getShardConcurrency(0.5)).isEqualTo(budget.getShardConcurrency(1) / 2);
    assertThat(budget.getShardConcurrency(0)).isEqualTo(budget.getShardConcurrency(1) / 4);
  }

  @Test
  void keepsTheBudgetThroughAShortPauseOnly() {
    runBackfill(20, concurrency -> BASELINE_MICROS);
    IntStream.range(0, 3).forEach(window -> closeWindow(BASELINE_MICROS));
    assertThat(budget.getShardConcurrency(1)).isEqualTo(AdaptiveBudget.MAX_CONCURRENCY);

    IntStream.range(0, 3).forEach(window -> closeWindow(BASELINE_MICROS));
    assertThat(budget.getShardConcurrency(1)).isEqualTo(AdaptiveBudget.INITIAL_CONCURRENCY);
  }

  @Test
  void decreasesWhileAStoreLags() {
    budget.recordStoreLag(5000);
    runBackfill(1, concurrency -> BASELINE_MICROS);
    assertThat(budget.getShardConcurrency(1)).isLessThan(AdaptiveBudget.INITIAL_CONCURRENCY);
    assertThat(budget.getThrottleReason()).contains("storeLagMillis=5000");
  }

  @Test
  void startsAtTheMaximumWithoutForegroundLoad() {
    assertThat(budget.getShardConcurrency(1)).isEqualTo(AdaptiveBudget.INITIAL_CONCURRENCY);
    IntStream.range(0, 5).forEach(window -> budget.closeWindow());
    assertThat(budget.getShardConcurrency(1)).isEqualTo(AdaptiveBudget.MAX_CONCURRENCY);
  }

  private List<Integer> runBackfill(int windowCount, DoubleToIntFunction latencyModel) {
    List<Integer> latencies = new ArrayList<>();
    for (int window = 0; window < windowCount; window++) {
      latencies.add(
          latencyModel.applyAsInt(budget.isStopped() ? 0 : budget.getShardConcurrency(1)));
      budget.recordActivity();
      closeWindow(latencies.get(window));
    }
    return latencies;
  }

  private void closeWindow(int p99Micros) {
    recordLatency(p99Micros);
    budget.closeWindow();
  }

  private void recordLatency(int p99Micros) {
    budget.recordLatency(
        LatencyReport.newBuilder()
            .setOperation("write")
            .addAllBucketMicros(List.of(500, p99Micros))
            .addAllBucketCounts(List.of(950, 50))
            .build());
  }
}
