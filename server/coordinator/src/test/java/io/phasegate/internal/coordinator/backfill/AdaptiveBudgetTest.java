package io.phasegate.internal.coordinator.backfill;

import static io.phasegate.internal.coordinator.backfill.AdaptiveBudget.INITIAL_CONCURRENCY;
import static io.phasegate.internal.coordinator.backfill.AdaptiveBudget.MAX_CONCURRENCY;
import static io.phasegate.internal.coordinator.backfill.BudgetModel.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.internal.protocol.LatencyReport;
import io.phasegate.internal.protocol.RunQueueReport;
import io.phasegate.protocol.StoreKind;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdaptiveBudgetTest {
  private static final int BASELINE_MICROS = 10_000;
  private static final double MIN_CONCURRENCY = CoordinatorConfig.DEFAULT_MIN_BACKFILL_CONCURRENCY;
  private static final ShardId OTHER_TABLE = new ShardId(StoreKind.TABLE, 1);
  private static final ShardId CACHE = new ShardId(StoreKind.CACHE, 0);

  private BudgetModel model = new BudgetModel();

  @BeforeEach
  void measureBaseline() {
    model.runSeconds(5, () -> reportHarm(0));
    model.activeShards = List.of(TABLE);
  }

  @Test
  void omitsP99OfOperationThatHasStopped() {
    assertThat(model.budget.getP99Micros()).containsKey("table-write");

    model.runSeconds(4, () -> model.sendClientReport(createReport("table-read", 1)));

    assertThat(model.budget.getP99Micros()).containsOnlyKeys("table-read");
  }

  @Test
  void reachesTheMaximumWithinEightSecondsWithoutHarm() {
    model.runSeconds(8, () -> reportHarm(0));

    assertThat(getConcurrency(TABLE)).isEqualTo(MAX_CONCURRENCY);
  }

  @Test
  void usesTheHeadroomWithoutExceedingTheLimit() {
    model.runSeconds(15, () -> reportHarm(0.2 * model.getBatchCount(TABLE)));

    model.runSeconds(
        45,
        () -> {
          assertThat(0.2 * getConcurrency(TABLE)).isBetween(0.08, 0.2);
          reportHarm(0.2 * model.getBatchCount(TABLE));
        });
  }

  @Test
  void keepsAMinimumUnderOverloadAndRecovers() {
    model.runSeconds(15, this::reportOverload);
    assertThat(getConcurrency(TABLE)).isEqualTo(MIN_CONCURRENCY);
    assertThat(model.budget.getThrottleReason(TABLE))
        .contains("operation=table-write has p99Micros=100", "without the backfill");

    model.runSeconds(15, () -> reportHarm(0));
    assertThat(getConcurrency(TABLE)).isEqualTo(MAX_CONCURRENCY);
  }

  @Test
  void recoversFromLatencyThatItsStopsDoNotEnd() {
    model.runSeconds(25, () -> reportHarm(9));

    assertThat(getConcurrency(TABLE)).isEqualTo(MAX_CONCURRENCY);
  }

  @Test
  void neverFallsForLatencyThatItsStopsDoNotEnd() {
    model.runSeconds(
        20,
        () -> {
          assertThat(getConcurrency(TABLE)).isGreaterThanOrEqualTo(0.3);
          reportHarm(9);
        });

    assertThat(getConcurrency(TABLE)).isEqualTo(MAX_CONCURRENCY);
  }

  @Test
  void slowsOnlyTheStoreWhoseOperationsItHarms() {
    model.activeShards = List.of(TABLE, CACHE);

    model.runSeconds(
        60,
        () ->
            model.sendClientReport(
                createReport("cache-read", 1 + 0.5 * model.getBatchCount(CACHE))));

    assertThat(getConcurrency(CACHE)).isBetween(0.2, 0.4);
    assertThat(getConcurrency(TABLE)).isEqualTo(MAX_CONCURRENCY);
  }

  @Test
  void slowsAStoreThatHarmsTheOperationsOfAnother() {
    model.activeShards = List.of(TABLE, CACHE);
    Runnable reporter =
        () ->
            model.sendClientReport(
                createReport("cache-read", 1 + 0.2 * model.getBatchCount(TABLE)));
    model.runSeconds(30, reporter);

    model.runSeconds(
        120,
        () -> {
          assertThat(0.2 * getConcurrency(TABLE)).isBetween(0.08, 0.2);
          reporter.run();
        });
  }

  @Test
  void staysHighThroughStallsThatItDoesNotCause() {
    Random random = new Random(1);

    double meanConcurrency =
        model.runSeconds(
            600,
            () ->
                List.of("table-write", "table-read", "cache-read", "cache-write")
                    .forEach(
                        operation ->
                            model.sendClientReport(
                                createReport(operation, random.nextInt(100) == 0 ? 5 : 1))));

    assertThat(meanConcurrency).isGreaterThan(6);
  }

  @Test
  void fallsForRareStallsThatItCauses() {
    Random random = new Random(1);

    double meanConcurrency =
        model.runSeconds(
            300, () -> reportHarm(random.nextDouble() < 0.01 * model.getBatchCount(TABLE) ? 4 : 0));

    assertThat(meanConcurrency).isLessThan(2);
  }

  @Test
  void finishesStoresOfDifferentSizesAndCostsTogether() {
    model.activeShards = List.of(TABLE, OTHER_TABLE, CACHE);
    model.remainingCounts.putAll(
        Map.of(TABLE, 6_000_000L, OTHER_TABLE, 3_000_000L, CACHE, 2_000_000L));

    while (!model.remainingCounts.containsValue(0L)) {
      model.runSeconds(
          1,
          () ->
              reportHarm(
                  0.05 * model.activeShards.stream().mapToDouble(model::getBatchCount).sum()));
    }

    assertThat(model.remainingCounts.values()).allMatch(count -> count < 200_000);
  }

  @Test
  void slowsOnlyTheShardsOfANodeThatItHarms() {
    model.activeShards = List.of(TABLE, OTHER_TABLE);

    model.runSeconds(
        60,
        () -> {
          reportHarm(0);
          reportNodeLatency(TABLE, 1 + model.getBatchCount(TABLE));
          reportNodeLatency(OTHER_TABLE, 10);
        });

    assertThat(getConcurrency(TABLE)).isBetween(0.15, 0.22);
    assertThat(getConcurrency(OTHER_TABLE)).isEqualTo(MAX_CONCURRENCY);
    assertThat(model.budget.getThrottleReason(TABLE))
        .contains("method=table.commit of node=TABLE/0");
  }

  @Test
  void slowsOnlyTheShardsOfANodeWhoseThreadsItDelays() {
    model.activeShards = List.of(TABLE, CACHE);

    model.runSeconds(
        60,
        () -> {
          reportHarm(0);
          reportRunQueue(CACHE, 0.05 + 0.1 * model.getBatchCount(CACHE));
          reportRunQueue(TABLE, 0.5);
        });

    assertThat(getConcurrency(CACHE)).isBetween(2.0, 4.0);
    assertThat(getConcurrency(TABLE)).isEqualTo(MAX_CONCURRENCY);
    assertThat(model.budget.getThrottleReason(CACHE))
        .contains("node=CACHE/0 has processorWaitPercent=");
  }

  @Test
  void slowsOnlyTheShardsOfANodeThatLags() {
    model.activeShards = List.of(TABLE, OTHER_TABLE);
    model.runSeconds(1, () -> reportHarm(0));
    model.budget.recordStoreLag(TABLE, 5000);
    model.runSeconds(1, () -> reportHarm(0));

    assertThat(getConcurrency(TABLE)).isLessThanOrEqualTo(INITIAL_CONCURRENCY);
    assertThat(getConcurrency(OTHER_TABLE)).isGreaterThan(INITIAL_CONCURRENCY);
    assertThat(model.budget.getThrottleReason(TABLE)).contains("storeLagMillis=5000");

    double lowered = getConcurrency(TABLE);
    model.runSeconds(10, () -> reportHarm(0));
    assertThat(getConcurrency(TABLE)).as("until the next report").isEqualTo(lowered);

    model.budget.recordStoreLag(TABLE, 0);
    model.runSeconds(20, () -> reportHarm(0));
    assertThat(getConcurrency(TABLE)).isEqualTo(MAX_CONCURRENCY);
  }

  @Test
  void limitsWorkInsideStoreByItsLagAtOnce() {
    model.runSeconds(8, () -> reportHarm(0));

    assertThat(model.budget.getInStoreConcurrency(TABLE, 0)).isEqualTo(MAX_CONCURRENCY);
    assertThat(model.budget.getInStoreConcurrency(TABLE, 1000)).isEqualTo(MAX_CONCURRENCY);
    assertThat(model.budget.getInStoreConcurrency(TABLE, 16_000)).isEqualTo(0.5);
    assertThat(model.budget.getInStoreConcurrency(TABLE, Integer.MAX_VALUE))
        .isEqualTo(CoordinatorConfig.DEFAULT_MIN_BACKFILL_CONCURRENCY);
  }

  @Test
  void remembersLagDuringLongBatch() {
    model.runSeconds(1, () -> reportHarm(0));
    model.budget.recordStoreLag(TABLE, 5000);
    model.runSeconds(1, () -> reportHarm(0));
    double lowered = getConcurrency(TABLE);

    model.activeShards = List.of();
    model.runSeconds(
        20, () -> model.budget.recordProgress(TABLE, lowered / BudgetModel.STEPS_PER_SECOND));

    assertThat(getConcurrency(TABLE)).isEqualTo(lowered).isLessThanOrEqualTo(INITIAL_CONCURRENCY);
  }

  @Test
  void neitherRisesNorStopsWhileAnExemptLeaseCausesHarm() {
    model.work = AdaptiveBudget.Work.EXEMPT;

    model.runSeconds(
        60,
        () -> {
          reportHarm(9);
          assertThat(getConcurrency(TABLE)).isLessThanOrEqualTo(INITIAL_CONCURRENCY);
          assertThat(model.budget.isStopped()).isFalse();
          assertThat(model.budget.findShortStopNanos()).isEmpty();
        });
  }

  @Test
  void startsAConversionAtTheInitialBudgetAfterAPassInASlowRollout() {
    model.runSeconds(28, this::reportOverload);

    model.budget.startConversion();

    assertThat(getConcurrency(TABLE)).isEqualTo(INITIAL_CONCURRENCY);
  }

  @Test
  void staysAtTheInitialBudgetUntilAStopAfterASlowSwitch() {
    model.budget.startConversion();

    model.runSeconds(
        7,
        () -> {
          reportHarm(1);
          assertThat(getConcurrency(TABLE)).isLessThanOrEqualTo(INITIAL_CONCURRENCY);
        });
  }

  @Test
  void risesGraduallyAfterASwitchWithSomeSlowCalls() {
    model.budget.startConversion();
    model.runSeconds(2, () -> reportHarm(model.getStepCount() % 10 == 0 ? 9 : 0));

    model.runSeconds(6, () -> reportHarm(0));
    assertThat(getConcurrency(TABLE)).isBetween(1.2 * INITIAL_CONCURRENCY, 3 * INITIAL_CONCURRENCY);

    model.runSeconds(15, () -> reportHarm(0));
    assertThat(getConcurrency(TABLE)).isEqualTo(MAX_CONCURRENCY);
  }

  @Test
  void usesTheMarginOfTheLatencyBeforeTheChange() {
    model.budget.startConversion();
    Runnable reporter = () -> reportHarm(-0.4 + 0.2 * model.getBatchCount(TABLE));
    model.runSeconds(40, reporter);

    model.runSeconds(
        60,
        () -> {
          reporter.run();
          assertThat(-0.4 + 0.2 * getConcurrency(TABLE)).isLessThan(0.2);
        });

    assertThat(model.runSeconds(60, reporter)).isGreaterThan(1);
  }

  @Test
  void discardsABudgetThatRoseUnderARateLimit() {
    model.work = AdaptiveBudget.Work.RATE_LIMITED;
    model.runSeconds(20, () -> reportHarm(0));
    assertThat(getConcurrency(TABLE)).isEqualTo(MAX_CONCURRENCY);

    model.budget.recordWork(TABLE, AdaptiveBudget.Work.ADAPTIVE);

    assertThat(getConcurrency(TABLE)).isEqualTo(INITIAL_CONCURRENCY);
  }

  @Test
  void staysAtARaisedMinimumUnderOverload() {
    model = new BudgetModel(2);
    measureBaseline();

    model.runSeconds(60, this::reportOverload);

    assertThat(getConcurrency(TABLE)).isEqualTo(2);
  }

  @Test
  void newLeaderLowersTheBudgetWithNoEarlierBaseline() {
    model = new BudgetModel();
    model.activeShards = List.of(TABLE);

    model.runSeconds(5, () -> reportHarm(model.getBatchCount(TABLE) > 0 ? 1 : 0));

    assertThat(getConcurrency(TABLE)).isLessThan(INITIAL_CONCURRENCY);
  }

  @Test
  void limitsABackfillInsideAStoreWithoutShortStops() {
    model.work = AdaptiveBudget.Work.IN_STORE;

    double meanConcurrency =
        model.runSeconds(
            120,
            () -> {
              assertThat(model.budget.findShortStopNanos()).isEmpty();
              reportHarm(0.2 * model.getBatchCount(TABLE));
            });

    assertThat(0.2 * meanConcurrency).isBetween(0.1, 0.2);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 35, 500})
  void staysHighIfThePercentilesOfSixTypesScatter(int stepSampleCount) {
    Random random = new Random(1);
    Runnable reporter =
        () -> {
          for (int index = 0; index < 6; index++) {
            model.sendClientReport(
                model
                    .createReport("type-" + index)
                    .addBucketMicros(
                        (int) (BASELINE_MICROS * Math.exp(0.3 * random.nextGaussian())))
                    .addBucketCounts(stepSampleCount)
                    .build());
          }
        };
    model.activeShards = List.of();
    model.runSeconds(120, reporter);
    model.activeShards = List.of(TABLE);

    assertThat(model.runSeconds(600, reporter)).isGreaterThan(4);
  }

  @Test
  void keepsTheBudgetThroughAShortPauseOnly() {
    model.runSeconds(20, () -> reportHarm(0));
    model.activeShards = List.of();
    model.runSeconds(3, () -> reportHarm(0));
    assertThat(getConcurrency(TABLE)).isEqualTo(MAX_CONCURRENCY);

    model.runSeconds(3, () -> reportHarm(0));
    assertThat(getConcurrency(TABLE)).isEqualTo(INITIAL_CONCURRENCY);
    assertThat(model.budget.findShortStopNanos()).isEmpty();
  }

  @Test
  void runsAtTheMaximumWithNoStopsWithoutForegroundLoad() {
    assertThat(getConcurrency(TABLE)).isEqualTo(INITIAL_CONCURRENCY);
    model.activeShards = List.of();
    model.runSeconds(5, () -> {});

    model.activeShards = List.of(TABLE);

    assertThat(model.runSeconds(60, () -> {})).isEqualTo(MAX_CONCURRENCY);
  }

  private double getConcurrency(ShardId shard) {
    return model.budget.getShardConcurrency(shard);
  }

  private void reportOverload() {
    reportHarm(model.getBatchCount(TABLE) > 0 ? 9 : 0);
  }

  /** Reports a latency that is higher by {@code harm} times the baseline. */
  private void reportHarm(double harm) {
    model.sendClientReport(createReport("table-write", 1 + harm));
  }

  private void reportNodeLatency(ShardId shard, double factor) {
    LatencyReport report = createReport("table.commit", factor);
    model.sendReport(budget -> budget.recordNodeLatency(shard.getName(), report));
  }

  private void reportRunQueue(ShardId shard, double waitRatio) {
    RunQueueReport report =
        RunQueueReport.newBuilder()
            .setSlot(model.getSlot())
            .setRunMicros(50_000)
            .setWaitMicros((long) (50_000 * waitRatio))
            .build();
    model.sendReport(budget -> budget.recordRunQueue(shard.getName(), report));
  }

  private LatencyReport createReport(String operation, double factor) {
    return model
        .createReport(operation)
        .addAllBucketMicros(
            List.of((int) (factor * BASELINE_MICROS / 2), (int) (factor * BASELINE_MICROS)))
        .addAllBucketCounts(List.of(475, 25))
        .build();
  }
}
