package io.phasegate.internal.coordinator.backfill;

import static io.phasegate.internal.coordinator.backfill.AdaptiveBudget.INITIAL_CONCURRENCY;
import static io.phasegate.internal.coordinator.backfill.AdaptiveBudget.MAX_CONCURRENCY;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.internal.protocol.LatencyReport;
import io.phasegate.protocol.StoreKind;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdaptiveBudgetTest {
  private static final int BASELINE_MICROS = 10_000;
  private static final double MIN_CONCURRENCY = CoordinatorConfig.DEFAULT_MIN_BACKFILL_CONCURRENCY;
  private static final ShardId TABLE = new ShardId(StoreKind.TABLE, 0);
  private static final ShardId OTHER_TABLE = new ShardId(StoreKind.TABLE, 1);
  private static final ShardId CACHE = new ShardId(StoreKind.CACHE, 0);

  private AdaptiveBudget budget = createBudget(MIN_CONCURRENCY);
  private List<StoreKind> activeStores = List.of(StoreKind.TABLE);
  private boolean rateLimited;

  @BeforeEach
  void measureBaseline() {
    runIdleWindows(5);
  }

  @Test
  void omitsP99OfOperationThatHasStopped() {
    assertThat(budget.getP99Micros()).containsKey("table-write");

    for (int window = 0; window < 3; window++) {
      createReports("table-read", 1, 1).forEach(budget::recordClientLatency);
      budget.closeWindow();
    }

    assertThat(budget.getP99Micros()).containsOnlyKeys("table-read");
  }

  @Test
  void usesTheHeadroomWithoutExceedingTheLimit() {
    runBackfill(15, () -> reportHarm("table-write", 0.2 * getConcurrency(TABLE)));

    runBackfill(
        45,
        () -> {
          assertThat(0.2 * getConcurrency(TABLE)).isBetween(0.08, 0.2);
          reportHarm("table-write", 0.2 * getConcurrency(TABLE));
        });
  }

  @Test
  void keepsAMinimumUnderOverloadAndRecovers() {
    runBackfill(15, () -> reportHarm("table-write", 9));
    assertThat(getConcurrency(TABLE)).isEqualTo(MIN_CONCURRENCY);
    assertThat(budget.getThrottleReason(StoreKind.TABLE))
        .contains("operation=table-write has p99Micros=100", "without it");

    runBackfill(15, () -> reportHarm("table-write", 0));
    assertThat(getConcurrency(TABLE)).isEqualTo(MAX_CONCURRENCY);
  }

  @Test
  void neverFallsForLatencyThatItsStopsDoNotEnd() {
    runBackfill(
        20,
        () -> {
          assertThat(budget.getShardConcurrency(TABLE)).isGreaterThanOrEqualTo(INITIAL_CONCURRENCY);
          createReports("table-write", 10, 10).forEach(budget::recordClientLatency);
        });

    assertThat(getConcurrency(TABLE)).isEqualTo(MAX_CONCURRENCY);
  }

  @Test
  void staysHighThroughStallsThatHitEitherSlot() {
    Random random = new Random(1);
    double[] concurrencySum = {0};
    runBackfill(
        600,
        () -> {
          concurrencySum[0] += getConcurrency(TABLE);
          for (String operation :
              List.of("table-write", "table-read", "cache-read", "cache-write")) {
            createReports(
                    operation, random.nextInt(10) == 0 ? 5 : 1, random.nextInt(10) == 0 ? 5 : 1)
                .forEach(budget::recordClientLatency);
          }
        });

    assertThat(concurrencySum[0] / 600).isGreaterThan(6);
  }

  @Test
  void slowsOnlyTheStoreWhoseOperationsItHarms() {
    activeStores = List.of(StoreKind.TABLE, StoreKind.CACHE);

    runBackfill(60, () -> reportHarm("cache-read", 0.5 * getConcurrency(CACHE)));

    assertThat(getConcurrency(CACHE)).isBetween(0.2, 0.4);
    assertThat(getConcurrency(TABLE)).isEqualTo(MAX_CONCURRENCY);
  }

  @Test
  void slowsAStoreThatHarmsTheOperationsOfAnother() {
    activeStores = List.of(StoreKind.TABLE, StoreKind.CACHE);

    runBackfill(30, () -> reportHarm("cache-read", 0.2 * getConcurrency(TABLE)));

    runBackfill(
        120,
        () -> {
          assertThat(0.2 * getConcurrency(TABLE)).isBetween(0.08, 0.2);
          reportHarm("cache-read", 0.2 * getConcurrency(TABLE));
        });
  }

  @Test
  void slowsOnlyTheShardsOfANodeThatItHarms() {
    runBackfill(
        60,
        () -> {
          reportHarm("table-write", 0);
          createReports("table.commit", 1 + getConcurrency(TABLE), 1)
              .forEach(report -> budget.recordNodeLatency(TABLE.getName(), report));
          getConcurrency(OTHER_TABLE);
          createReports("table.commit", 10, 10)
              .forEach(report -> budget.recordNodeLatency(OTHER_TABLE.getName(), report));
        });

    assertThat(getConcurrency(TABLE)).isBetween(0.15, 0.22);
    assertThat(getConcurrency(OTHER_TABLE)).isEqualTo(MAX_CONCURRENCY);
    assertThat(budget.getThrottleReason(StoreKind.TABLE))
        .contains("method=table.commit of node=TABLE/0");
  }

  @Test
  void slowsOnlyTheShardsOfANodeThatLags() {
    budget.recordStoreLag(TABLE, 5000);
    runBackfill(1, () -> reportHarm("table-write", 0));

    assertThat(getConcurrency(TABLE)).isLessThan(INITIAL_CONCURRENCY);
    assertThat(getConcurrency(OTHER_TABLE)).isEqualTo(INITIAL_CONCURRENCY);
    assertThat(budget.getThrottleReason(StoreKind.TABLE)).contains("storeLagMillis=5000");

    runBackfill(20, () -> reportHarm("table-write", 0));
    assertThat(getConcurrency(TABLE)).isEqualTo(MAX_CONCURRENCY);
  }

  @Test
  void neitherRisesNorStopsWhileAnExemptLeaseCausesHarm() {
    runBackfill(
        60,
        () -> {
          budget.recordExemptLease();
          createReports("table-write", 10, 10).forEach(budget::recordClientLatency);
          assertThat(getConcurrency(TABLE)).isEqualTo(INITIAL_CONCURRENCY);
        });
  }

  @Test
  void startsAConversionAtTheInitialBudgetAfterAPassInASlowRollout() {
    runBackfill(28, () -> reportHarm("table-write", 9));

    budget.startConversion();

    assertThat(getConcurrency(TABLE)).isEqualTo(INITIAL_CONCURRENCY);
  }

  @Test
  void discardsABudgetThatRoseUnderARateLimit() {
    rateLimited = true;
    runBackfill(20, () -> reportHarm("table-write", 0));
    assertThat(getConcurrency(TABLE)).isEqualTo(MAX_CONCURRENCY);

    budget.recordLease(StoreKind.TABLE, /* isRateLimited= */ false);

    assertThat(getConcurrency(TABLE)).isEqualTo(INITIAL_CONCURRENCY);
  }

  @Test
  void staysAtARaisedMinimumUnderOverload() {
    budget = createBudget(2);

    runBackfill(60, () -> reportHarm("table-write", 9));

    assertThat(getConcurrency(TABLE)).isEqualTo(2);
  }

  @Test
  void newLeaderLowersTheBudgetWithNoEarlierBaseline() {
    budget = createBudget(MIN_CONCURRENCY);

    runBackfill(5, () -> reportHarm("table-write", 1));

    assertThat(getConcurrency(TABLE)).isLessThan(INITIAL_CONCURRENCY);
  }

  @Test
  void doesNotSlowTheCacheForTheOperationsOfAnotherStore() {
    activeStores = List.of(StoreKind.TABLE, StoreKind.CACHE);

    runBackfill(30, () -> reportHarm("queue-enqueue", 1));

    assertThat(getConcurrency(TABLE)).isEqualTo(MIN_CONCURRENCY);
    assertThat(getConcurrency(CACHE)).isEqualTo(MAX_CONCURRENCY);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 70, 1000})
  void staysHighIfThePercentilesOfSixTypesScatter(int slotSampleCount) {
    Random random = new Random(1);
    Runnable reporter =
        () -> {
          for (int index = 0; index < 12; index++) {
            budget.recordClientLatency(
                LatencyReport.newBuilder()
                    .setOperation("type-" + index / 2)
                    .setSlot(
                        index % 2 == 0 ? LatencyReport.Slot.RUNNING : LatencyReport.Slot.STOPPED)
                    .addBucketMicros(
                        (int) (BASELINE_MICROS * Math.exp(0.3 * random.nextGaussian())))
                    .addBucketCounts(slotSampleCount)
                    .build());
          }
        };
    activeStores = List.of();
    runBackfill(120, reporter);
    activeStores = List.of(StoreKind.TABLE);
    double[] concurrencySum = {0};
    runBackfill(
        600,
        () -> {
          concurrencySum[0] += getConcurrency(TABLE);
          reporter.run();
        });

    assertThat(concurrencySum[0] / 600).isGreaterThan(4);
  }

  @Test
  void keepsTheBudgetThroughAShortPauseOnly() {
    runBackfill(20, () -> reportHarm("table-write", 0));
    runIdleWindows(3);
    assertThat(getConcurrency(TABLE)).isEqualTo(MAX_CONCURRENCY);
    assertThat(budget.hasShortStops()).isTrue();

    runIdleWindows(3);
    assertThat(getConcurrency(TABLE)).isEqualTo(INITIAL_CONCURRENCY);
    assertThat(budget.hasShortStops()).isFalse();
  }

  @Test
  void runsAtTheMaximumWithNoStopsWithoutForegroundLoad() {
    assertThat(getConcurrency(TABLE)).isEqualTo(INITIAL_CONCURRENCY);

    for (int window = 0; window < 5; window++) {
      budget.closeWindow();
    }
    budget.recordLease(StoreKind.TABLE, /* isRateLimited= */ false);

    assertThat(getConcurrency(TABLE)).isEqualTo(MAX_CONCURRENCY);
    assertThat(budget.hasShortStops()).isFalse();
  }

  private static AdaptiveBudget createBudget(double minConcurrency) {
    return new AdaptiveBudget(shard -> List.of(shard.getName()), minConcurrency);
  }

  private double getConcurrency(ShardId shard) {
    return budget.isStopped() ? 0 : budget.getShardConcurrency(shard);
  }

  private void runBackfill(int windowCount, Runnable reporter) {
    for (int window = 0; window < windowCount; window++) {
      activeStores.forEach(store -> budget.recordLease(store, rateLimited));
      reporter.run();
      budget.closeWindow();
    }
  }

  private void runIdleWindows(int windowCount) {
    for (int window = 0; window < windowCount; window++) {
      reportHarm("table-write", 0);
      reportHarm("cache-read", 0);
      budget.closeWindow();
    }
  }

  /**
   * Reports a latency that is higher by {@code harm} times the baseline outside the short stops.
   */
  private void reportHarm(String operation, double harm) {
    createReports(operation, 1 + harm, 1).forEach(budget::recordClientLatency);
  }

  private static List<LatencyReport> createReports(
      String operation, double runningFactor, double stoppedFactor) {
    return List.of(
        createReport(operation, LatencyReport.Slot.RUNNING, runningFactor),
        createReport(operation, LatencyReport.Slot.STOPPED, stoppedFactor));
  }

  private static LatencyReport createReport(
      String operation, LatencyReport.Slot slot, double factor) {
    return LatencyReport.newBuilder()
        .setOperation(operation)
        .setSlot(slot)
        .addAllBucketMicros(List.of(500, (int) (factor * BASELINE_MICROS)))
        .addAllBucketCounts(List.of(950, 50))
        .build();
  }
}
