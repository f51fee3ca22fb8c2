package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.Phase;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One batch takes longer than a lease may go without progress. */
class SlowConversionTest extends StagingFixture {
  private static final Duration CALL_DURATION = Duration.ofSeconds(2);

  private boolean isSlow;

  SlowConversionTest() {
    super(/* addedNodeCount= */ 0);
  }

  @Test
  void stagesEveryRow() {
    migrateSlowly();

    assertThat(countConversionsInPlace()).isZero();
  }

  @Test
  void convertsEveryRowInPlace() {
    // A row with a residual is not staged.
    Application<ItemV2> writer = new Application<>(DUAL_BUILD, /* isWorker= */ false);
    IntStream.range(0, ROW_COUNT).forEach(id -> writer.putRow(id, new ItemV2(id, "derived")));
    writer.stop();

    migrateSlowly();

    assertThat(countConversionsInPlace()).isEqualTo(ROW_COUNT);
  }

  private void migrateSlowly() {
    old.stop();
    Application<ItemV2> worker =
        new Application<>(createDualBuild(this::deriveSlowly), /* isWorker= */ true);
    simulation.runFor(Duration.ofSeconds(5));
    isSlow = true;

    cluster.startChange(FORMAT, 2);
    for (int index = 0; index < 50 && getLatestChange().getPhase() != Phase.MIGRATED; index++) {
      simulation.runFor(Duration.ofSeconds(5));
    }

    isSlow = false;
    assertThat(getLatestChange().getPhase()).isEqualTo(Phase.MIGRATED);
    finishChange(worker);
    assertThat(new Application<>(NEW_BUILD, false).readRows())
        .isEqualTo(createConvertedRows("derived"));
  }

  /** The rest of the cluster, and the worker's other threads, run during the call. */
  private String deriveSlowly(ItemV1 item) {
    if (isSlow && "original".equals(item.onlyV1())) {
      simulation.runFor(CALL_DURATION);
    }
    return "derived";
  }
}
