package io.phasegate.simulator.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.BackfillCommand;
import io.phasegate.internal.protocol.QuarantinedRecord;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RemovedShardTest {
  @Test
  void releasesQuarantinedEntriesOfShardThatTheClusterNoLongerHas() {
    Simulation simulation = new Simulation(1);
    BackfillFixture backfill =
        new BackfillFixture(simulation, new SyntheticStore(simulation, 1, 10, 10));
    backfill.completeStep(BackfillFixture.SWITCHED);
    BackfillCommand.Builder command =
        BackfillCommand.newBuilder().setFormat(BackfillFixture.FORMAT);
    command
        .getCheckpointBuilder()
        .setTarget(BackfillFixture.SWITCHED.getFormatsOrThrow(BackfillFixture.FORMAT))
        .addQuarantinedRecords(
            QuarantinedRecord.newBuilder().setStore(StoreKind.CACHE).setShard(5));
    backfill.submitCommand(command.build()).join();
    assertThat(backfill.getProgress().getQuarantinedRecordCount()).isOne();

    backfill.replaceLeader();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(backfill.getProgress().getQuarantinedRecordCount()).isZero();
  }
}
