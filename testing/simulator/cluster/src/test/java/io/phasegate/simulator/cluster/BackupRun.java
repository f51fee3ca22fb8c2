package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.queue.Queue;
import io.phasegate.client.table.Table;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.internal.consensus.BackupMethods;
import io.phasegate.internal.consensus.RaftOptions;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.ThrottleChange;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Takes a backup under traffic and faults, during a backfill and replica moves, and checks the
 * cluster that is restored from it. Each payment adds 1 to its own account, and its follow-up 100.
 */
public final class BackupRun extends RecoveryFixture {
  /** Returns a seed's violation. It is the entry point into a copy with broken methods. */
  public static final class SeedRunner implements LongFunction<Optional<String>> {
    @Override
    public Optional<String> apply(long seed) {
      try {
        new BackupRun(seed).runAndCheck();
        return Optional.empty();
      } catch (AssertionError e) {
        return Optional.of(String.valueOf(e.getMessage()));
      }
    }
  }

  private static final int ROW_COUNT = 600;
  private static final int RECORDS_PER_SECOND = 100;
  private static final Duration SEND_INTERVAL = Duration.ofMillis(10);
  private static final List<RpcMethod<?, ?>> FAULT_TRIGGERS =
      List.of(
          BackupMethods.OPEN_EXPORT,
          BackupMethods.POLL_EXPORT,
          BackupMethods.PAUSE_APPENDS,
          BackupMethods.RESUME_APPENDS,
          BackupMethods.READ_CHUNK);

  private final SplittableRandom random;
  private final Set<Integer> acknowledgedPayments = new TreeSet<>();
  private final Set<Integer> acknowledgedRows = new TreeSet<>();
  private int sentCount;

  BackupRun(long seed) {
    super(seed, createOptions(seed));
    random = new SplittableRandom(seed);
  }

  /** The log is short, so that it is compacted during the backup. Even seeds stage their rows. */
  private static ClusterOptions createOptions(long seed) {
    return new ClusterOptions(
            3,
            kind -> 3,
            0,
            CoordinatorConfig.DEFAULT_SESSION_TIMEOUT,
            new RaftOptions(32 << 10, 2, RaftOptions.DEFAULT.restartRule()),
            (nodeId, term) -> {})
        .withMinStagedRecordCount(seed % 2 == 0 ? 1 : Integer.MAX_VALUE)
        .withAddedNodes(
            kind -> kind == StoreKind.CACHE ? 0 : 1, CoordinatorConfig.DEFAULT_REPAIR_DELAY);
  }

  void runAndCheck() {
    loadOldRows();
    Worker<Payment> worker = new Worker<>(DUAL_BUILD);
    cluster.startChange(FORMAT, 2);
    throttleBackfill(RECORDS_PER_SECOND);
    if (random.nextBoolean()) {
      cluster.executeCommand(cluster.createAddCommand(List.of("table-4", "queue-4")));
      cluster.executeCommand(SimulatedCluster.createDrainCommand(List.of("table-1", "queue-2")));
    }
    startConsumers(worker);
    sendRepeatedly(worker);
    simulation.runFor(Duration.ofMillis(random.nextInt(50, 4_000)));

    Set<Integer> expectedPayments = Set.copyOf(acknowledgedPayments);
    Set<Integer> expectedRows = Set.copyOf(acknowledgedRows);
    SimulatedBackup backup = takeBackupUnderFaults();
    worker.process.kill();
    backup.restoreCluster();
    awaitRecovery();
    backup.evictMember(worker.process);

    Worker<Payment> successor = new Worker<>(DUAL_BUILD);
    checkPayments(successor, expectedPayments);
    finishChange();
    checkRows(expectedRows);
  }

  private void loadOldRows() {
    Worker<PaymentV1> old = new Worker<>(OLD_BUILD);
    Table<PaymentV1> table = old.client.getTable(OLD_BUILD);
    simulation
        .awaitResult(
            Futures.collectResults(
                IntStream.range(0, ROW_COUNT)
                    .mapToObj(index -> table.putAsync("old-" + index, new PaymentV1("old", index)))
                    .toList()))
        .forEach(result -> result.getOrThrow());
    old.stop();
  }

  private void throttleBackfill(int recordsPerSecond) {
    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setThrottle(
                ThrottleChange.newBuilder()
                    .setFormat(FORMAT)
                    .setMaxRecordsPerSecond(recordsPerSecond)));
  }

  private void startConsumers(Worker<Payment> worker) {
    consumeQueue(worker, worker.payments, 1, List.of(worker.receipts));
    consumeQueue(worker, worker.receipts, 100, List.of());
  }

  private static void consumeQueue(
      Worker<Payment> worker,
      Queue<Payment> queue,
      long cents,
      List<Queue<Payment>> followUpQueues) {
    queue.consumeAsync(
        OPTIONS,
        message ->
            message.runOnceAsync(
                message.getValue().account(),
                transaction -> {
                  followUpQueues.forEach(next -> transaction.enqueue(next, message.getValue()));
                  return worker.addToBalance(transaction, message.getValue().account(), cents);
                }));
  }

  private void sendRepeatedly(Worker<Payment> worker) {
    int index = sentCount++;
    Payment payment = new Payment("account-" + index, index, "");
    worker
        .payments
        .createBatch(List.of(payment), Duration.ZERO)
        .sendAsync()
        .thenAccept(result -> result.getOrThrow())
        .thenRun(() -> acknowledgedPayments.add(index));
    worker
        .client
        .getTable(DUAL_BUILD)
        .putAsync("new-" + index, payment)
        .thenAccept(result -> result.getOrThrow())
        .thenRun(() -> acknowledgedRows.add(index));
    worker.process.schedule(SEND_INTERVAL, () -> sendRepeatedly(worker));
  }

  private SimulatedBackup takeBackupUnderFaults() {
    simulation
        .getNetwork()
        .delayTraffic(SimulatedBackup.HOST, Duration.ofMillis(random.nextInt(100)));
    simulation.getNetwork().setMaxReorderDelay(Duration.ofMillis(100));
    simulation.getNetwork().setFaultRates(0, 0.01, 0.1);
    for (int faultCount = random.nextInt(3); faultCount > 0; faultCount--) {
      injectFaultAt(FAULT_TRIGGERS.get(random.nextInt(FAULT_TRIGGERS.size())));
    }
    SimulatedBackup backup = new SimulatedBackup(simulation, cluster);
    simulation.awaitResult(backup.result);
    simulation.getNetwork().setFaultRates(0, 0, 0);
    simulation.getNetwork().healPartitions();
    return backup;
  }

  /** Restarts, pauses or partitions the receiver of a random call of {@code trigger}. */
  private void injectFaultAt(RpcMethod<?, ?> trigger) {
    AtomicBoolean injected = new AtomicBoolean();
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.method().id() == trigger.id()
                  && random.nextInt(3) == 0
                  && !injected.getAndSet(true)) {
                simulation.schedule(Duration.ZERO, () -> injectFault(call.receiver()));
              }
            });
  }

  private void injectFault(SimulatedProcess process) {
    SimulatedNode node = cluster.getNode(process.getHost());
    Duration duration = Duration.ofMillis(random.nextInt(100, 3_000));
    switch (random.nextInt(3)) {
      case 0 -> {
        node.getProcess().kill();
        node.getDisk().losePower(random);
        node.restart();
      }
      case 1 -> {
        process.pause();
        simulation.schedule(duration, process::resume);
      }
      default -> {
        // The command still reaches the node, which can be a deposed leader.
        simulation
            .getNetwork()
            .partitionHosts(
                List.of(node.getId()),
                cluster.getNodes().stream().map(SimulatedNode::getId).toList());
        simulation.schedule(duration, simulation.getNetwork()::healPartitions);
      }
    }
  }

  private void checkPayments(Worker<Payment> worker, Set<Integer> expectedPayments) {
    startConsumers(worker);
    // Long enough for the leases of the backup to end, and for its outbox to be relayed.
    simulation.runFor(Duration.ofSeconds(20));
    waitUntil(() -> countPendingMessages("payments") + countPendingMessages("receipts") == 0);
    for (int index = 0; index < sentCount; index++) {
      assertThat(worker.getBalance("account-" + index))
          .as("effects of the message and its follow-up with index=%d", index)
          .isIn(expectedPayments.contains(index) ? List.of(101L) : List.of(0L, 101L));
    }
  }

  private void finishChange() {
    throttleBackfill(0);
    runUpgrade();
    assertThat(countRecords(StoreKind.TABLE, FORMAT)).containsOnlyKeys(2);
  }

  private void checkRows(Set<Integer> expectedRows) {
    Table<Payment> table = new Worker<>(NEW_BUILD).client.getTable(NEW_BUILD);
    for (int index = 0; index < ROW_COUNT; index++) {
      assertThat(simulation.awaitResult(table.getAsync("old-" + index)).getOrThrow())
          .contains(new Payment("old", index, ""));
    }
    for (int index : new TreeSet<>(expectedRows)) {
      assertThat(simulation.awaitResult(table.getAsync("new-" + index)).getOrThrow())
          .contains(new Payment("account-" + index, index, ""));
    }
  }
}
