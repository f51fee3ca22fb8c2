package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.PassStatus;
import io.phasegate.internal.protocol.ResumeChange;
import io.phasegate.protocol.RecordPass;
import io.phasegate.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A named job stores exactly one result for each row, also if the table loses some of them. */
class JobRecoveryTest extends RecoveryFixture {
  private static final int ROW_COUNT = 100;
  private static final List<String> KEYS =
      IntStream.range(0, ROW_COUNT).mapToObj(index -> "key-" + index).toList();

  private final Worker<Payment> worker = new Worker<>(DUAL_BUILD);
  private final SimulatedApplication jobWorker =
      cluster.startApplication(
          "job-worker",
          builder ->
              builder.backfillJob(AMOUNT, "credit", (key, row) -> new Amount(row.cents() + 1)));

  JobRecoveryTest() {
    super(/* seed= */ 1);
  }

  @BeforeEach
  void startJob() {
    KEYS.forEach(
        key -> simulation.awaitResult(worker.balances.putAsync(key, new Amount(0))).getOrThrow());
    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setConfigureJob(
                RecordPass.newBuilder()
                    .setKind(RecordPass.Kind.JOB)
                    .setFormat(AMOUNT.getName())
                    .setName("credit")
                    .setMaxRecordsPerSecond(5)));
  }

  @ParameterizedTest
  @CsvSource({"0, 10", "5, 10", "5, 60"})
  void repeatsLostResults(int imageSeconds, int lostSeconds) {
    simulation.runFor(Duration.ofSeconds(imageSeconds));
    SimulatedDisk image = createImage("table");
    simulation.runFor(Duration.ofSeconds(lostSeconds));

    recoverFromImage("table", image);

    checkResults();
  }

  @Test
  void repeatsLostResultsIfTheCoordinatorForgetsTheRecovery() {
    SimulatedDisk tableImage = createImage("table");
    simulation.runFor(Duration.ofSeconds(15));
    SimulatedDisk coordinatorImage = createImage("coordinator");
    jobWorker.process().pause();
    recoverFromImage("table", tableImage);

    recoverFromImage("coordinator", coordinatorImage);
    jobWorker.process().resume();
    cluster.executeCommand(
        AdminCommand.newBuilder().setResume(ResumeChange.newBuilder().setFormat(AMOUNT.getName())));

    checkResults();
  }

  @Test
  void jobWhoseResultsSurviveStaysFinishedWithoutItsWorker() {
    checkResults();
    jobWorker.process().kill();
    simulation.runFor(Duration.ofSeconds(5));

    recoverFromImage("table", createImage("table"));

    assertThat(getJobStatus().getFinished()).isTrue();
    assertThat(getJobStatus().getProgress().getConvertedRecordCount()).isEqualTo(ROW_COUNT);
  }

  private void checkResults() {
    waitUntil(() -> getJobStatus().getFinished());
    assertThat(KEYS).map(worker::getBalance).containsOnly(1L);
  }

  private PassStatus getJobStatus() {
    return cluster.getStatus().getPassesList().stream()
        .filter(status -> status.getPass().getKind() == RecordPass.Kind.JOB)
        .findFirst()
        .orElse(PassStatus.getDefaultInstance());
  }
}
