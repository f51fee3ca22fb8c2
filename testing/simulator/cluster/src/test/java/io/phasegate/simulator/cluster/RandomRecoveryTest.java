package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.table.Table;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.PromoteChange;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.cluster.QueueFixture.Payment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Takes disk images at random points of a change, and returns random groups to them, also while an
 * earlier recovery is in progress and while the coordinator restarts.
 */
class RandomRecoveryTest {
  private static final List<String> GROUPS = List.of("table", "queue", "coordinator");
  private static final int ROUND_COUNT = 4;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryPromiseForLaterWrites(long seed) {
    new Run(seed, ClusterOptions.DEFAULT).runRounds();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsStagedRows(long seed) {
    Run run = new Run(seed, ClusterOptions.DEFAULT.withMinStagedRecordCount(1));
    Table<Payment> table = run.worker.client.getTable(QueueFixture.DUAL_BUILD);
    // With no note they have no residual, so they are staged.
    List<Payment> rows =
        IntStream.range(0, 20)
            .mapToObj(index -> new Payment("staged-" + index, index, ""))
            .toList();
    rows.forEach(
        row -> run.simulation.awaitResult(table.putAsync(row.account(), row)).getOrThrow());

    run.runRounds();

    rows.forEach(
        row ->
            assertThat(run.simulation.awaitResult(table.getAsync(row.account())).getOrThrow())
                .contains(row));
  }

  private static final class Run extends RecoveryFixture {
    private record Image(String group, SimulatedDisk disk) {}

    private final SplittableRandom random;
    private final Worker<Payment> worker = new Worker<>(DUAL_BUILD);
    private final List<Image> images = new ArrayList<>();
    private long fenceEpoch;
    private boolean contracted;

    Run(long seed, ClusterOptions options) {
      super(seed, options);
      random = new SplittableRandom(seed);
    }

    void runRounds() {
      putPaymentRows(worker);
      for (int round = 0; round < ROUND_COUNT; round++) {
        worker.enqueuePayments(List.of(new Payment("backlog-" + round, 1, "")));
        GROUPS.forEach(group -> images.add(new Image(group, createImage(group))));
        checkPromises();
        issueCommand();
        simulation.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(1, 13))));
        loseState();
      }
      checkPromises();
      if (!contracted) {
        finishUpgrade();
      }
      waitUntil(() -> countRecords(StoreKind.TABLE, FORMAT).keySet().equals(Set.of(2)));
      assertThatThrownBy(() -> commitOldVersion(getFenceEpoch()))
          .hasMessageContaining("WRONG_VERSION");
    }

    private void issueCommand() {
      try {
        cluster.startChange(FORMAT, 2);
        resumeChange();
        simulation.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(1, 11))));
        switch (random.nextInt(4)) {
          case 0 -> cluster.contractChange(FORMAT);
          case 1 -> cluster.rollBackChange(FORMAT);
          default -> {}
        }
      } catch (PhasegateException e) {
        assertThat(e).hasMessageContaining("FAILED_PRECONDITION");
      }
    }

    private void loseState() {
      for (int lossCount = random.nextInt(1, 5); lossCount > 0; lossCount--) {
        Image image = images.get(random.nextInt(images.size()));
        trustImage(image.group(), image.disk());
        simulation.runFor(Duration.ofMillis(random.nextInt(3_000)));
        if (random.nextInt(3) == 0) {
          cluster.getCoordinatorNodes().forEach(SimulatedNode::restart);
        }
      }
      awaitRecovery();
      assertThat(getFenceEpoch()).isGreaterThan(fenceEpoch);
    }

    private void checkPromises() {
      checkCachedRows(worker);
      checkMessages(worker);
      assertThat(countPendingMessages("payments")).as("pendingCount").isZero();
      FleetState fence = listRecoveryStates().get(0).getFence();
      List<Integer> liveVersions = fence.getFormatsOrThrow(FORMAT).getLiveVersionsList();
      assertThat(contracted && liveVersions.contains(1)).as("version=1 is live again").isFalse();
      contracted = !liveVersions.contains(1);
      fenceEpoch = fence.getEpoch();
    }

    private void finishUpgrade() {
      cluster.startChange(FORMAT, 2);
      resumeChange();
      cluster.executeCommand(
          AdminCommand.newBuilder()
              .setPromote(
                  PromoteChange.newBuilder().setFormat(FORMAT).setHold(Hold.BEFORE_SWITCH)));
      runUpgrade();
    }
  }
}
