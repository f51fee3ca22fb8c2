package io.phasegate.simulator.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.coordinator.backfill.BackfillPolicy;
import io.phasegate.internal.protocol.BackfillProgress;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import io.phasegate.store.conformance.StoreFixtures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Durations are in simulated time, in which a batch of 10 records takes 10 ms. */
class SchedulingTest {
  private static final BackfillPolicy UNTHROTTLED = new BackfillPolicy("", 0, true);

  private final Simulation simulation = new Simulation(1);
  private final List<SimulatedProcess> workers = new ArrayList<>();

  @Test
  void startsAndFinishesWithoutAPollingDelay() {
    BackfillFixture backfill =
        startBackfill(new SyntheticStore(simulation, 4, 10, 10), 2, BackfillPolicy.DEFAULT);
    assertThat(backfill.waitUntilConverted()).isLessThan(SyntheticStore.WRITE_TIME.multipliedBy(2));
  }

  @Test
  void repeatsUnproductivePassAfterItsBackoffInsteadOfTheCountInterval() {
    SyntheticStore store = new SyntheticStore(simulation, 1, 10, 10);
    store.setConflictingBatchCount(2);
    assertThat(startBackfill(store, 1, UNTHROTTLED).waitUntilConverted())
        .isBetween(Duration.ofMillis(60), Duration.ofMillis(250));
  }

  @Test
  void convertsTwoThousandShardsInParallel() {
    BackfillFixture backfill =
        startBackfill(new SyntheticStore(simulation, 2000, 400, 400), 2000, UNTHROTTLED);
    assertThat(backfill.waitUntilConverted()).isLessThan(Duration.ofMillis(200));
    assertThat(backfill.getProgress().getConvertedRecordCount()).isEqualTo(800_000);
  }

  @Test
  void splitsTheRangeThatHoldsAllOldRecords() {
    // One lease has 4 batches in progress, and would take 5 s.
    BackfillFixture backfill =
        startBackfill(new SyntheticStore(simulation, 1, 100_000, 20_000), 2, UNTHROTTLED);
    assertThat(backfill.waitUntilConverted()).isLessThan(Duration.ofMillis(2500));
  }

  @Test
  void resumesFromCheckpointsAfterALeaderChange() {
    SyntheticStore store = new SyntheticStore(simulation, 2, 15_000, 15_000);
    BackfillFixture backfill = startBackfill(store, 2, new BackfillPolicy("", 1000, false));
    simulation.runFor(Duration.ofSeconds(20));
    backfill.replaceLeader();
    assertThat(backfill.getProgress().getConvertedRecordCount()).isBetween(15_000L, 21_000L);
    backfill.waitUntilConverted();
    assertThat(store.getScanCount() * SyntheticStore.BATCH_RECORD_COUNT).isLessThan(35_000);
  }

  @Test
  void finishesDespiteKilledAndPausedWorkersAndMessageLoss() {
    BackfillFixture backfill =
        startBackfill(new SyntheticStore(simulation, 6, 5000, 5000), 3, UNTHROTTLED);
    simulation.runUntil(
        () -> backfill.getProgress().getWorkerCount() == 3, BackfillFixture.TIMEOUT);
    workers.get(0).kill();
    workers.get(1).pause();
    simulation.getNetwork().setFaultRates(0.05, 0.05, 0.05);
    assertThat(backfill.waitUntilConverted()).isLessThan(Duration.ofSeconds(60));
  }

  @Test
  void followsThrottleAndPause() {
    BackfillFixture backfill =
        startBackfill(
            new SyntheticStore(simulation, 4, 5000, 5000), 2, new BackfillPolicy("", 500, false));
    simulation.runFor(Duration.ofSeconds(10));
    // Each of the 16 leases can be one batch ahead of its share.
    assertThat(backfill.getProgress().getConvertedRecordCount())
        .isBetween(4700L, 5000L + 16 * SyntheticStore.BATCH_RECORD_COUNT);
    assertThat(backfill.getProgress().getRecordsPerSecond()).isBetween(420L, 580L);
    assertThat(backfill.getProgress().getEtaSeconds()).isBetween(25L, 40L);
    assertThat(backfill.getProgress().getThrottleReason()).contains("maxRecordsPerSecond=500");
    backfill.setPolicy(new BackfillPolicy("paused", 0, false));
    simulation.runFor(Duration.ofSeconds(5));
    BackfillProgress paused = backfill.getProgress();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(backfill.getProgress()).isEqualTo(paused);
    backfill.setPolicy(UNTHROTTLED);
    assertThat(backfill.waitUntilConverted()).isLessThan(Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @CsvSource({"100000, 60000, 82000", "110000, 2000, 10000"})
  void ignoresLatencyForTenSecondsOnlyInAShortRollback(
      int shardRecordCount, long minConvertedCount, long maxConvertedCount) {
    SyntheticStore store = new SyntheticStore(simulation, 4, shardRecordCount, shardRecordCount);
    store.setSourceRecord(
        Carts.NEW_BUILD.encode(
            new Carts.Cart("new"),
            BackfillFixture.SWITCHED.getFormatsOrThrow(BackfillFixture.FORMAT),
            null));
    BackfillFixture backfill = startBackfill(store, 1, BackfillPolicy.DEFAULT);
    backfill.reportLatency(1000, 1000);
    simulation.runFor(Duration.ofSeconds(1));

    backfill.completeStep(StoreFixtures.createState(3, 1, 1, 2));
    for (int second = 0; second < 15; second++) {
      backfill.reportLatency(50_000, 1000);
      simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(backfill.getProgress().getConvertedRecordCount())
        .isBetween(minConvertedCount, maxConvertedCount);
  }

  @Test
  void stopsForAControlAndThenContinues() {
    BackfillFixture backfill =
        startBackfill(
            new SyntheticStore(simulation, 4, 500_000, 500_000), 1, BackfillPolicy.DEFAULT);
    List<BackfillProgress> stopped = new ArrayList<>();
    for (int second = 0; second < 30; second++) {
      int latencyMicros = second == 0 ? 1000 : 50_000;
      backfill.reportLatency(latencyMicros, latencyMicros);
      simulation.runFor(Duration.ofSeconds(1));
      if (isStoppedForControl(backfill)) {
        stopped.add(backfill.getProgress());
      }
    }

    assertThat(stopped).hasSize(6).noneMatch(BackfillProgress::getLacksWorker);
    long stoppedCount = stopped.get(1).getConvertedRecordCount();
    assertThat(stopped.get(5).getConvertedRecordCount()).isEqualTo(stoppedCount);
    assertThat(backfill.getProgress().getConvertedRecordCount()).isGreaterThan(stoppedCount);
  }

  @Test
  void appliesAHigherRateToLeasesThatWaitUnderALowerOne() {
    BackfillFixture backfill =
        startBackfill(
            new SyntheticStore(simulation, 4, 5000, 5000), 2, new BackfillPolicy("", 1, false));
    simulation.runFor(Duration.ofSeconds(5));

    backfill.setPolicy(UNTHROTTLED);

    assertThat(backfill.waitUntilConverted()).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void appliesAHigherLimitedRateToLeasesThatWaitUnderALowerOne() {
    BackfillFixture backfill =
        startBackfill(
            new SyntheticStore(simulation, 4, 5000, 5000), 2, new BackfillPolicy("", 1, false));
    simulation.runFor(Duration.ofSeconds(5));

    backfill.setPolicy(new BackfillPolicy("", 10_000, false));

    assertThat(backfill.waitUntilConverted()).isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void namesTheWorkerAndNotAThrottleThatItDoesNotReach() {
    BackfillFixture backfill =
        startBackfill(
            new SyntheticStore(simulation, 1, 900_000, 900_000),
            1,
            new BackfillPolicy("", 1_000_000, false));

    simulation.runFor(Duration.ofSeconds(12));

    assertThat(backfill.getProgress().getThrottleReason())
        .contains("worker=")
        .doesNotContain("an operator set");
  }

  @Test
  void grantsALeaseAgainWhenItMakesNoProgress() {
    SyntheticStore store = new SyntheticStore(simulation, 1, 10, 10);
    store.dropNextScan();

    assertThat(startBackfill(store, 1, UNTHROTTLED).waitUntilConverted())
        .isBetween(Duration.ofSeconds(45), Duration.ofSeconds(47));
  }

  @Test
  void reportsThatNoWorkerHasTheCodecs() {
    BackfillFixture backfill =
        startBackfill(new SyntheticStore(simulation, 1, 10, 10), 0, UNTHROTTLED);
    backfill.startWorker(Carts.OLD_BUILD);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(backfill.getProgress().getThrottleReason())
        .contains("no backfill worker", "versions=[1, 2]");
  }

  private static boolean isStoppedForControl(BackfillFixture backfill) {
    return backfill.getProgress().getThrottleReason().contains("to measure");
  }

  private BackfillFixture startBackfill(
      SyntheticStore store, int workerCount, BackfillPolicy policy) {
    BackfillFixture backfill = new BackfillFixture(simulation, store);
    IntStream.range(0, workerCount)
        .forEach(index -> workers.add(backfill.startWorker(Carts.NEW_BUILD)));
    simulation.runFor(Duration.ofMillis(1234));
    backfill.setPolicy(policy);
    backfill.completeStep(BackfillFixture.SWITCHED);
    return backfill;
  }
}
