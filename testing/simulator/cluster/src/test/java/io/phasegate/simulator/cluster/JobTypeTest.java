package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.BuildStatus;
import io.phasegate.internal.protocol.CanDeployResponse;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.PromoteChange;
import io.phasegate.internal.protocol.RetireService;
import io.phasegate.internal.protocol.RollbackChange;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.protocol.QueueName;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Messages that the older versions of their format cannot represent. */
class JobTypeTest extends QueueFixture {
  record Job(String kind) {}

  private static final JsonCodec<Job> CODEC = JsonCodec.of(Job.class);
  private static final Job EMAIL = new Job("email");
  private static final Job REFUND = new Job("refund");
  private static final Job PAYOUT = new Job("payout");
  private static final Format<Job> FIRST = Format.define(FORMAT, 1, CODEC);
  private static final Format<Job> SECOND =
      FIRST.addVersion(2, CODEC, job -> job, job -> rejectJob(job, REFUND));
  private static final Format<Job> THIRD =
      SECOND.addVersion(3, CODEC, job -> job, job -> rejectJob(job, PAYOUT));
  private static final Duration SETTLING_TIME = Duration.ofSeconds(25);

  @Test
  void newJobTypeWaitsForConsumerThatDecodesIt() {
    List<Job> oldJobs = startConsumer(new Worker<>(FIRST));
    Worker<Job> canary = new Worker<>(SECOND);
    canary.enqueuePayments(List.of(REFUND, EMAIL));
    simulation.runFor(SETTLING_TIME);

    assertThat(oldJobs).containsExactly(EMAIL);
    assertThat(cluster.getStatus().getQueues(0).getWaitingVersionCountsMap())
        .isEqualTo(Map.of(2, 1L));
    assertThat(listWarnings(FIRST))
        .singleElement()
        .asString()
        .contains("no consumer decodes messageCount=1", "version=2");
    assertThat(listWarnings(SECOND)).isEmpty();
    assertThat(consumeAll(canary)).containsExactly(REFUND);
  }

  @Test
  void rollbackLeavesEachMessageInLowestVersionThatRepresentsIt() {
    Worker<Job> third = new Worker<>(THIRD);
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    third.enqueuePayments(List.of(REFUND));
    cluster.startChange(FORMAT, 3);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    third.enqueuePayments(List.of(EMAIL, REFUND, PAYOUT));
    assertThat(countRecords(StoreKind.QUEUE, FORMAT)).isEqualTo(Map.of(3, 4L));

    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setRollback(RollbackChange.newBuilder().setFormat(FORMAT).setToVersion(1)));
    waitUntil(
        () ->
            cluster.getStatus().getCommittedState().getFormatsOrThrow(FORMAT).getLiveVersionsCount()
                == 1);

    assertThat(consumeAll(new Worker<>(FIRST))).containsExactly(EMAIL);
    assertThat(consumeAll(new Worker<>(SECOND))).containsExactly(REFUND, REFUND);
    assertThat(consumeAll(third)).containsExactly(PAYOUT);
  }

  @Test
  void contractWaitsForMessagesOfSkippedVersion() {
    Worker<Job> old = new Worker<>(FIRST);
    startConsumer(old);
    Worker<Job> third = new Worker<>(THIRD);
    third.enqueuePayments(List.of(REFUND));
    simulation.runFor(SETTLING_TIME);
    old.stop();
    cluster.startChange(FORMAT, 3, Hold.BEFORE_BACKFILL);
    simulation.runFor(SETTLING_TIME);
    assertThat(cluster.getChangeStatus(FORMAT).getChange().getPhase()).isEqualTo(Phase.MIGRATING);

    cluster.executeCommand(
        AdminCommand.newBuilder().setPromote(PromoteChange.newBuilder().setFormat(FORMAT)));
    cluster.contractChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.STABLE);

    assertThat(consumeAll(new Worker<>(Format.define(FORMAT, 3, CODEC)))).containsExactly(REFUND);
  }

  @Test
  void buildThatSkipsVersionOfWaitingMessageIsRefused() {
    Worker<Job> cancelled = new Worker<>(SECOND);
    cancelled.enqueuePayments(List.of(REFUND));
    cancelled.stop();
    Format<Job> skipping = FIRST.addVersion(3, CODEC, job -> job, job -> job);
    new Worker<>(skipping);

    waitUntil(() -> !checkDeployment(skipping).getDeployable());
    assertThat(checkDeployment(skipping).getBlockers(0).getReason()).contains("recordCount=1");
  }

  @Test
  void followUpOfCrashedHandlerIsRelayedWhileExempt() {
    Worker<Job> canary = new Worker<>(SECOND);
    canary.enqueuePayments(List.of(EMAIL));
    canary.payments.consumeAsync(
        OPTIONS,
        message ->
            message.runOnceAsync(
                "key",
                transaction -> {
                  transaction.enqueue(canary.receipts, REFUND);
                  canary.dropTrafficTo(StoreKind.QUEUE);
                  return canary.addToBalance(transaction, "key", 1);
                }));
    Worker<Job> old = new Worker<>(FIRST);
    waitUntil(() -> old.getBalance("key") == 1);
    canary.process.kill();

    waitUntil(() -> countPendingMessages("receipts") == 1);
    Worker<Job> next = new Worker<>(SECOND);
    assertThat(
            next.handleNextMessage(next.receipts, OPTIONS, QueueFixture::acknowledgeMessage)
                .getValue())
        .isEqualTo(REFUND);
  }

  @Test
  void rowThatOldVersionCannotRepresentIsRefused() {
    Table<Job> table = new Worker<>(SECOND).client.getTable(SECOND);

    assertThatThrownBy(() -> simulation.awaitResult(table.putAsync("key", REFUND)).getOrThrow())
        .hasMessageContaining("CONVERSION_FAILED");
  }

  @Test
  void reportsMessagesThatNoBuildConsumes() {
    Worker<Job> worker = new Worker<>(FIRST);
    simulation.awaitResult(worker.payments.enqueueAsync(EMAIL, Duration.ofDays(1))).getOrThrow();
    QueueConsumer consumer =
        worker.payments.consumeAsync(OPTIONS, QueueFixture::acknowledgeMessage);
    simulation.runFor(SETTLING_TIME);
    assertThat(listWarnings(FIRST)).isEmpty();
    assertThat(listWarnings(AMOUNT))
        .singleElement()
        .asString()
        .contains("no build consumes messageCount=1 of queue=payments");

    simulation.awaitResult(consumer.closeAsync());
    simulation.runFor(SETTLING_TIME);
    assertThat(cluster.getStatus().getQueues(0).getConsumerServicesList()).isEmpty();
    assertThat(listWarnings(FIRST)).hasSize(1);
  }

  @Test
  void removedFormatAndQueueAreRestoredByNextUse() {
    AdminCommand.Builder removeFormat = AdminCommand.newBuilder().setRemoveFormat(FORMAT);
    AdminCommand.Builder removeQueue =
        AdminCommand.newBuilder()
            .setRemoveQueue(QueueName.newBuilder().setFormat(FORMAT).setQueue("payments"));
    Worker<Job> worker = new Worker<>(SECOND);
    cluster.startChange(FORMAT, 2);
    cluster.contractChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.STABLE);
    worker.enqueuePayments(List.of(REFUND));
    assertThatThrownBy(() -> cluster.executeCommand(removeQueue))
        .hasMessageContaining("messageCount=1");
    startPayingConsumer(worker);
    simulation.runFor(SETTLING_TIME);
    assertThatThrownBy(() -> cluster.executeCommand(removeQueue))
        .hasMessageContaining("is consumed by");
    worker.stop();
    assertThatThrownBy(() -> cluster.executeCommand(removeFormat))
        .hasMessageContaining("retire the service");
    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setRetireService(RetireService.newBuilder().setService(getService())));

    assertThat(cluster.executeCommand(removeFormat).getChanged()).isTrue();
    assertThat(cluster.executeCommand(removeFormat).getChanged()).isFalse();
    assertThat(cluster.executeCommand(removeQueue).getChanged()).isFalse();
    cluster.getNode(cluster.getStatus().getLeaderNodeId()).getProcess().kill();
    simulation.runFor(SETTLING_TIME);
    FleetStatus status = cluster.getStatus();
    assertThat(status.getCommittedState().getFormatsMap()).doesNotContainKey(FORMAT);
    assertThat(status.getQueuesList()).isEmpty();
    assertThat(status.getChangesList()).isEmpty();

    assertThatThrownBy(() -> new Worker<>(FIRST)).hasMessageContaining("NOT_ADMITTED");
    Worker<Job> next = new Worker<>(SECOND);
    startPayingConsumer(next);
    next.enqueuePayments(List.of(REFUND));
    waitUntil(() -> next.getBalance("key") == 2);
    assertThat(next.client.getState().getFormatsOrThrow(FORMAT).getLiveVersionsList())
        .containsExactly(2);
  }

  private static Job rejectJob(Job job, Job unrepresentable) {
    if (job.equals(unrepresentable)) {
      throw new IllegalArgumentException("unknown kind=" + job.kind());
    }
    return job;
  }

  private static void startPayingConsumer(Worker<Job> worker) {
    worker.payments.consumeAsync(
        OPTIONS,
        message ->
            message.runOnceAsync("key", transaction -> worker.addToBalance(transaction, "key", 1)));
  }

  private static List<Job> startConsumer(Worker<Job> worker) {
    List<Job> jobs = new ArrayList<>();
    worker.payments.consumeAsync(
        OPTIONS, message -> CompletableFuture.completedFuture(jobs.add(message.getValue())));
    return jobs;
  }

  private List<Job> consumeAll(Worker<Job> worker) {
    List<Job> jobs = startConsumer(worker);
    simulation.runFor(SETTLING_TIME);
    return jobs;
  }

  private String getService() {
    return cluster.getStatus().getBuildsList().stream()
        .map(BuildStatus::getBuild)
        .filter(build -> build.getCapabilitiesCount() > 0)
        .findFirst()
        .orElseThrow()
        .getService();
  }

  private List<String> listWarnings(Format<?> format) {
    return checkDeployment(format).getWarningsList();
  }

  private CanDeployResponse checkDeployment(Format<?> format) {
    return simulation.awaitResult(
        cluster
            .getAdmin()
            .checkDeployment(
                ServiceBuild.newBuilder()
                    .setService(getService())
                    .addCapabilities(format.getCapability())
                    .build()));
  }
}
