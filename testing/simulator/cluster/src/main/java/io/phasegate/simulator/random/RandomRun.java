package io.phasegate.simulator.random;

import io.phasegate.core.store.QueueStore;
import io.phasegate.core.store.TableStore;
import io.phasegate.internal.consensus.RaftOptions;
import io.phasegate.internal.protocol.ReplicaMove;
import io.phasegate.internal.protocol.SyncPlacementRequest;
import io.phasegate.internal.protocol.UpgradeStatus;
import io.phasegate.protocol.DescribeQueuesRequest;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.ListPendingWorkRequest;
import io.phasegate.protocol.ListPendingWorkResponse;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.DeliveredCall;
import io.phasegate.simulator.Simulation;
import io.phasegate.simulator.cluster.ClusterOptions;
import io.phasegate.simulator.cluster.SimulatedBuilds;
import io.phasegate.simulator.cluster.SimulatedCluster;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed: traffic, rollouts and faults at random, then a recovery and a read of everything. */
final class RandomRun {
  private static final Logger LOGGER = LoggerFactory.getLogger(RandomRun.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration REPAIR_DELAY = Duration.ofSeconds(5);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  private final RunContext run;
  private final FleetObserver fleet;
  private final SimulatedCluster cluster;
  private final Checkers checkers;
  private final KeyValueTraffic keyValues;
  private final QueueTraffic queues;
  private final Deployment deployment;
  private final Operator operator;
  private final NodeOperator nodeOperator;
  private final FaultInjector faults;
  private final UpgradeOperator upgradeOperator;
  private final boolean movesReplicas;
  private final boolean upgrades;
  private boolean recovering;

  private enum Variant {
    PLAIN,
    MOVES,
    UPGRADE,
    UNFINALIZED
  }

  private RandomRun(RunContext run, Variant variant) {
    movesReplicas = variant == Variant.MOVES;
    upgrades = variant == Variant.UPGRADE;
    if (upgrades || variant == Variant.UNFINALIZED) {
      run.simulation.setClusterVersions(SimulatedBuilds.PREVIOUS);
    }
    this.run = run;
    fleet = new FleetObserver(run);
    ClusterOptions options =
        drawOptions(run, fleet, /* hasDefaultNodes= */ variant == Variant.UNFINALIZED);
    int addedNodeCount = movesReplicas ? run.random.nextInt(1, 4) : 0;
    cluster =
        new SimulatedCluster(
            run.simulation,
            options.withAddedNodes(
                kind -> kind == StoreKind.CACHE ? 0 : addedNodeCount, REPAIR_DELAY),
            StoreKind.TABLE,
            StoreKind.QUEUE,
            StoreKind.CACHE);
    checkers = new Checkers(run, cluster, fleet);
    keyValues = new KeyValueTraffic(run, checkers);
    queues = new QueueTraffic(run, checkers);
    deployment = new Deployment(run, cluster, checkers, queues::startConsumers);
    operator = new Operator(run, cluster, fleet);
    nodeOperator = new NodeOperator(run, cluster);
    faults = new FaultInjector(run, cluster, checkers, deployment);
    upgradeOperator = new UpgradeOperator(run, cluster, deployment, faults);
  }

  static RunResult runSeed(long seed) {
    return runSeed(seed, Variant.PLAIN);
  }

  /** Also adds, drains and repairs the nodes of the table and the queue. */
  static RunResult runSeedWithMoves(long seed) {
    return runSeed(seed, Variant.MOVES);
  }

  /** Also upgrades and downgrades Phasegate itself, and finalizes the upgrade. */
  static RunResult runSeedWithUpgrade(long seed) {
    return runSeed(seed, Variant.UPGRADE);
  }

  /**
   * Runs this build in the previous cluster version, with three nodes of each kind. {@code
   * startListener} precedes the traffic.
   */
  static RunResult runUnfinalizedSeed(
      long seed, BiConsumer<Simulation, SimulatedCluster> startListener) {
    return runSeed(seed, Variant.UNFINALIZED, startListener);
  }

  private static RunResult runSeed(long seed, Variant variant) {
    return runSeed(seed, variant, (simulation, cluster) -> {});
  }

  private static RunResult runSeed(
      long seed, Variant variant, BiConsumer<Simulation, SimulatedCluster> startListener) {
    RunContext run = new RunContext(seed);
    CRC32C traceHash = new CRC32C();
    run.simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              traceHash.update(
                  ByteBuffer.allocate(16)
                      .putLong(run.simulation.getNowNanos())
                      .putInt(call.sender().getHost().hashCode())
                      .putInt(call.method().id())
                      .array());
              traceHash.update(call.request().toByteArray());
            });
    run.simulation.addInvariant(
        () ->
            run.findViolation()
                .ifPresent(
                    violation -> {
                      throw new AssertionError(violation);
                    }));
    try {
      RandomRun randomRun = new RandomRun(run, variant);
      if (variant == Variant.UNFINALIZED) {
        randomRun.upgradeOperator.upgradeNodesInTurn(/* probability= */ 1);
        run.simulation.setClusterVersions(SimulatedBuilds.NEXT);
      }
      startListener.accept(run.simulation, randomRun.cluster);
      randomRun.runStages();
    } catch (RuntimeException | AssertionError e) {
      LOGGER.info("seed={} failed", seed, e);
      run.reportViolation(Property.NO_EXCEPTION, e.toString());
    }
    run.getCoverage().put("simulation.events", run.simulation.getScheduledEventCount());
    run.getCoverage()
        .put("simulation.seconds", Duration.ofNanos(run.simulation.getNowNanos()).toSeconds());
    return new RunResult(seed, run.findViolation(), traceHash.getValue(), run.getCoverage());
  }

  private static ClusterOptions drawOptions(
      RunContext run, FleetObserver fleet, boolean hasDefaultNodes) {
    int tableNodeCount = run.drawBoolean(0.25) && !hasDefaultNodes ? 5 : 3;
    RaftOptions raftOptions =
        run.drawBoolean(0.3)
            ? RaftOptions.DEFAULT
            : new RaftOptions(
                1024 << run.random.nextInt(1, 5),
                run.random.nextInt(2, 6),
                RaftOptions.DEFAULT.restartRule());
    return new ClusterOptions(
            run.drawBoolean(0.15) && !hasDefaultNodes ? 5 : 3,
            kind -> kind == StoreKind.TABLE ? tableNodeCount : 3,
            run.drawBoolean(0.3) ? run.random.nextInt(3, 7) : 0,
            Duration.ofSeconds(run.random.nextInt(1, 4)),
            raftOptions,
            fleet::observeTerm)
        // In a quarter of the seeds some or all shards convert in place.
        .withMinStagedRecordCount(run.drawBoolean(0.75) ? 1 : run.random.nextInt(2, 12));
  }

  private void runStages() {
    if (upgrades) {
      // So a finalization is within reach during the faults.
      upgradeOperator.upgradeNodesInTurn(/* probability= */ 0.9);
      fleet.addChecker(new ClusterVersionChecker(run, fleet, deployment));
    }
    loadData();
    runFaults();
    recoverCluster();
    finishChanges();
    readEverything();
  }

  private void loadData() {
    Application first = run.simulation.awaitResult(deployment.startApplication(new Build(1, 1)));
    deployment.startApplication(new Build(1, 1));
    keyValues.writeAllKeys(first);
    queues.enqueueOrder(first);
    waitForOperations();
  }

  private void runFaults() {
    // A long run has the same number of actions, and lets operations reach their timeout.
    int timeScale = run.drawBoolean(0.1) ? 4 : 1;
    repeatAction(500.0 * timeScale, this::startBurst);
    repeatAction(1000.0 * timeScale, deployment::changeFleet);
    repeatAction(800.0 * timeScale, () -> operator.issueCommand(deployment.getRelease()));
    repeatAction(run.random.nextDouble(1000, 8000) * timeScale, faults::injectFault);
    repeatAction(1000, this::inspectNodes);
    if (movesReplicas) {
      repeatAction(1500.0 * timeScale, nodeOperator::issueCommand);
    }
    if (upgrades) {
      repeatAction(400.0 * timeScale, upgradeOperator::issueCommand);
    }
    // A stage of a step takes about a millisecond, so that random times would rarely hit it.
    fleet.addChecker(
        new Checker() {
          @Override
          public void onCall(DeliveredCall call) {
            // The stages after COPYING are short too.
            if (call.request() instanceof SyncPlacementRequest sync
                && sync.getMap().getShardsList().stream()
                    .anyMatch(shard -> shard.getMove().getStage() != ReplicaMove.Stage.COPYING)
                && run.drawBoolean(0.05)) {
              disturbStep();
            }
          }

          @Override
          public void onProposal() {
            disturbStep();
            if (fleet.getState().getUpgrade().createStatus().getStage()
                    == UpgradeStatus.Stage.FINALIZING
                && run.drawBoolean(0.5)) {
              scheduleAction(run.drawDuration(0.05, 5), upgradeOperator::disturbFinalization);
            }
          }

          @Override
          public void onCommit(FleetState state, boolean isForward) {
            run.incrementCount(
                recovering ? "steps.committedInRecovery" : "steps.committedAmongFaults");
            disturbStep();
            if (state.containsFormats(Build.ACCOUNT)
                && state.getFormatsOrThrow(Build.ACCOUNT).getWriteVersion()
                    > state.getFormatsOrThrow(Build.ACCOUNT).getLiveVersions(0)
                && run.drawBoolean(0.1)) {
              scheduleAction(
                  run.drawDuration(50, 1000),
                  () -> {
                    deployment.deployHotfix();
                    Build.FORMAT_NAMES.forEach(operator::rollBackChanges);
                    // Only the first build shows what the rollback wrote, without the residuals.
                    scheduleAction(
                        run.drawDuration(300, 1500),
                        () ->
                            deployment
                                .startApplication(new Build(1, 1))
                                .thenAccept(keyValues::readAllKeys));
                  });
            }
          }
        });
    run.simulation.runFor(Duration.ofSeconds(10L * timeScale));
  }

  private void disturbStep() {
    scheduleAction(run.drawDuration(0.05, 5), this::startBurst);
    if (run.drawBoolean(0.4)) {
      scheduleAction(
          run.drawDuration(0.05, 5),
          run.drawElement(
              List.<Runnable>of(
                  faults::injectFault,
                  deployment::changeFleet,
                  () -> operator.issueCommand(deployment.getRelease()))));
    }
  }

  /** Starts concurrent operations on one key. A paused process starts its own when it resumes. */
  private void startBurst() {
    String key = keyValues.drawKey();
    Consumer<Application> operation =
        switch (run.random.nextInt(10)) {
          case 0 -> queues::runOperation;
          case 1, 2 -> application -> keyValues.accessEntry(application, key);
          default -> application -> keyValues.accessRow(application, key);
        };
    for (int count = run.random.nextInt(1, 8); count > 0; count--) {
      deployment
          .drawApplication()
          .ifPresent(
              application ->
                  application.participant.process.schedule(
                      run.drawDuration(0.05, 50), () -> operation.accept(application)));
    }
  }

  private void repeatAction(double maxIntervalMillis, Runnable action) {
    scheduleAction(
        run.drawDuration(maxIntervalMillis / 50, maxIntervalMillis),
        () -> {
          action.run();
          repeatAction(maxIntervalMillis, action);
        });
  }

  private void scheduleAction(Duration delay, Runnable action) {
    run.simulation.schedule(
        delay,
        () -> {
          if (!recovering) {
            action.run();
          }
        });
  }

  private void inspectNodes() {
    checkers.health.updateHealth();
    listUnreadyNodes()
        .forEach(
            reason ->
                run.checkProperty(
                    Property.NO_EXCEPTION, !reason.contains("stopped"), () -> reason));
  }

  private void recoverCluster() {
    recovering = true;
    if (upgrades) {
      upgradeOperator.upgradeAllNodes();
    }
    faults.endAllFaults();
    queues.stopFailingHandlers();
    run.simulation.runFor(POLL_INTERVAL);
    waitUntilEmpty("unreadyNodes", this::listUnreadyNodes);
    if (movesReplicas) {
      cluster.getNodes().forEach(node -> node.getDisk().setUsableBytes(Long.MAX_VALUE));
      waitUntilEmpty("unsettledStores", nodeOperator::listUnsettledStores);
    }
    waitUntilEmpty(
        "admissions", () -> deployment.isStartingProcess() ? List.of("connect") : List.of());
    waitForOperations();
    deployment.getApplications().forEach(keyValues::readAllKeys);
    waitForOperations();
  }

  private void finishChanges() {
    Build finalBuild = run.simulation.awaitResult(deployment.startFinalBuild()).build;
    deployment.getApplications().stream()
        .filter(
            application ->
                !application.build.hasCodec(Build.FINAL_VERSION)
                    || application.build.converterVariant() != finalBuild.converterVariant())
        .forEach(deployment::stopApplication);
    waitUntilEmpty(
        "unfinishedChanges",
        () -> {
          operator.promoteAllChanges();
          return listUnfinishedChanges();
        });
    if (upgrades) {
      waitUntilEmpty(
          "unfinishedUpgrade",
          () -> {
            operator.promoteAllChanges();
            return upgradeOperator.finishUpgrade();
          });
    }
  }

  /** Leaves one process, which has only the final codecs, to drain the queues and read each key. */
  private void readEverything() {
    deployment.getApplications().forEach(deployment::stopApplication);
    // A closing process completes its enqueues, which must precede the drain.
    waitUntilEmpty("closingProcesses", this::listClosingProcesses);
    Application reader =
        run.simulation.awaitResult(
            deployment.startApplication(new Build(Build.FINAL_VERSION, Build.FINAL_VERSION)));
    waitUntilEmpty(
        "undeliveredMessages",
        () -> {
          operator.replayDeadLetters();
          return listUndeliveredMessages();
        });
    keyValues.readAllKeys(reader);
    keyValues.readColdEntry(reader);
    queues.readAllLedgers(reader);
    waitForOperations();
    checkers.exactlyOnce.checkFinalEffects();
  }

  private List<String> listClosingProcesses() {
    return fleet
        .streamParticipants()
        .filter(participant -> participant.closing && !participant.process.isKilled())
        .map(Participant::toString)
        .toList();
  }

  private List<String> listUnreadyNodes() {
    return cluster.getNodes().stream()
        .flatMap(
            node -> node.findUnreadyReason().map(reason -> node.getId() + " " + reason).stream())
        .toList();
  }

  private List<String> listUnfinishedChanges() {
    return Build.FORMAT_NAMES.stream()
        .filter(
            format ->
                !fleet.getState().getChanges().listUnfinishedChanges(format).isEmpty()
                    || !fleet
                        .getCommittedState()
                        .getFormatsOrThrow(format)
                        .getLiveVersionsList()
                        .equals(List.of(Build.FINAL_VERSION)))
        .map(
            format ->
                format
                    + ": "
                    + run
                        .simulation
                        .awaitResult(cluster.getAdmin().getStatus(format))
                        .getChangesList()
                        .stream()
                        .flatMap(change -> change.getBlockersList().stream())
                        .map(blocker -> blocker.getHost() + " " + blocker.getReason())
                        .toList())
        .toList();
  }

  /** Looks in the order in which work moves: an order, an outbox entry, a receipt. */
  private List<String> listUndeliveredMessages() {
    List<String> locations = new ArrayList<>(listNonEmptyPartitions());
    TableStore table = cluster.getStores().getTable();
    for (int shard = 0; shard < table.getShardCount(); shard++) {
      ListPendingWorkRequest request =
          ListPendingWorkRequest.newBuilder().setShard(shard).setMaxInvalidationCount(1).build();
      ListPendingWorkResponse work = run.simulation.awaitResult(table.listPendingWork(request));
      if (work.getOutboxFormatsCount() + work.getInvalidationsCount() > 0) {
        locations.add("the outbox or pending invalidations of shard=" + shard);
      }
    }
    locations.addAll(listNonEmptyPartitions());
    return locations;
  }

  private List<String> listNonEmptyPartitions() {
    QueueStore queue = cluster.getStores().getQueue();
    return IntStream.range(0, queue.getShardCount())
        .mapToObj(
            shard ->
                queue.describeQueues(DescribeQueuesRequest.newBuilder().setShard(shard).build()))
        .flatMap(response -> run.simulation.awaitResult(response).getPartitionsList().stream())
        .filter(status -> status.getPendingCount() + status.getDeadLetterCount() > 0)
        .map(
            status ->
                "queue=%s shard=%d"
                    .formatted(status.getPartition().getQueue(), status.getPartition().getShard()))
        .toList();
  }

  private void waitForOperations() {
    waitUntilEmpty(
        "pendingOperations",
        () ->
            deployment.getApplications().stream()
                .flatMap(application -> application.pendingOperations.stream())
                .toList());
  }

  private void waitUntilEmpty(String name, Supplier<List<String>> poll) {
    long deadlineNanos = run.simulation.getNowNanos() + RECOVERY_TIMEOUT.toNanos();
    for (List<String> remaining = poll.get(); !remaining.isEmpty(); remaining = poll.get()) {
      if (run.simulation.getNowNanos() > deadlineNanos) {
        run.reportViolation(
            Property.LIVENESS,
            "%s=%s after timeout=%s".formatted(name, remaining, RECOVERY_TIMEOUT));
      }
      run.simulation.runFor(POLL_INTERVAL);
      inspectNodes();
    }
  }
}
