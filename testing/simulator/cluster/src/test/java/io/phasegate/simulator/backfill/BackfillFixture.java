package io.phasegate.simulator.backfill;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.format.Format;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.core.store.FencedStore;
import io.phasegate.internal.client.backfill.BackfillWorker;
import io.phasegate.internal.client.backfill.RowJobSet;
import io.phasegate.internal.client.operation.ClientMetrics;
import io.phasegate.internal.client.operation.EpochTracker;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.coordinator.backfill.BackfillEndpoint;
import io.phasegate.internal.coordinator.backfill.BackfillHost;
import io.phasegate.internal.coordinator.backfill.BackfillPolicy;
import io.phasegate.internal.coordinator.backfill.BackfillService;
import io.phasegate.internal.coordinator.backfill.BackfillState;
import io.phasegate.internal.membership.backfill.BackfillMethods;
import io.phasegate.internal.protocol.BackfillCommand;
import io.phasegate.internal.protocol.BackfillProgress;
import io.phasegate.internal.protocol.BackfillSnapshot;
import io.phasegate.internal.protocol.LatencyReport;
import io.phasegate.internal.protocol.ListQuarantineRequest;
import io.phasegate.internal.protocol.QuarantineRequest;
import io.phasegate.internal.protocol.QuarantineResponse;
import io.phasegate.internal.protocol.QuarantinedRecord;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.LeaderClient;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.VersionCounts;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import io.phasegate.store.conformance.StoreFixtures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The production scheduler and workers on a simulated network. The fixture stands in for the rest
 * of the coordinator: it completes steps at once, and applies commands without a log.
 */
final class BackfillFixture implements BackfillHost {
  static final String FORMAT = StoreFixtures.FORMAT;
  static final FleetState INITIAL = StoreFixtures.createState(1, 1, 1);
  static final FleetState SWITCHED = StoreFixtures.createState(2, 2, 1, 2);
  static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final NodeConfig COORDINATOR =
      new NodeConfig("coordinator", new Address("coordinator", 7001), 0);

  final List<String> auditLog = new ArrayList<>();
  private final Simulation simulation;
  private final FencedStore store;
  private final LeaderClient operator;
  private final List<EpochTracker> workerEpochs = new ArrayList<>();
  private final Set<Integer> convertedShards = new HashSet<>();
  private BackfillState state = new BackfillState();
  private FleetState fleetState = FleetState.getDefaultInstance();
  private BackfillPolicy policy = BackfillPolicy.DEFAULT;
  private SimulatedProcess leader;
  private BackfillService service;

  BackfillFixture(Simulation simulation, FencedStore store) {
    this.simulation = simulation;
    this.store = store;
    this.operator = connectToCoordinator(simulation.startProcess("operator"));
    startLeader();
    completeStep(INITIAL);
  }

  @Override
  public CompletableFuture<?> submitCommand(BackfillCommand command) {
    String description = state.apply(command);
    if (!description.isEmpty()) {
      auditLog.add(description);
    }
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void handleCounts(String format, StoreKind kind, int shard, VersionCounts counts) {
    int otherVersion = 3 - fleetState.getFormatsOrThrow(FORMAT).getWriteVersion();
    if (format.equals(FORMAT)
        && counts.getFenceEpoch() == fleetState.getEpoch()
        && counts.getRecordCountsOrDefault(otherVersion, 0) == 0) {
      convertedShards.add(shard);
    }
  }

  @Override
  public long getCommittedEpoch() {
    return fleetState.getEpoch();
  }

  @Override
  public long getClusterId() {
    return 1;
  }

  @Override
  public void haltChange(String format, String reason) {
    setPolicy(new BackfillPolicy(reason, 0, false));
  }

  @Override
  public List<String> listNodeIds(StoreKind kind, int shard) {
    return List.of();
  }

  void replaceLeader() {
    leader.kill();
    BackfillSnapshot snapshot = state.toSnapshot();
    state = new BackfillState();
    state.restore(snapshot);
    startLeader();
  }

  /** Commits a step without raising the fence. */
  void adoptState(FleetState newState) {
    workerEpochs.forEach(epochs -> epochs.adoptState(newState));
  }

  void completeStep(FleetState newState) {
    adoptState(newState);
    simulation.awaitResult(
        CompletableFuture.allOf(
            IntStream.range(0, store.getShardCount())
                .mapToObj(
                    shard ->
                        store.raiseFence(
                            RaiseFenceRequest.newBuilder()
                                .setShard(shard)
                                .setState(newState)
                                .build()))
                .toArray(CompletableFuture<?>[]::new)));
    fleetState = newState;
    convertedShards.clear();
    setPolicy(policy);
  }

  void setPolicy(BackfillPolicy newPolicy) {
    policy = newPolicy;
    service.updateTargets(fleetState, Map.of(FORMAT, policy));
  }

  /** Reports one second of clients' writes, in a short stop and outside it. */
  void reportLatency(int runningMicros, int stoppedMicros) {
    service.recordLatencies(
        List.of(
            createReport(LatencyReport.Slot.RUNNING, runningMicros),
            createReport(LatencyReport.Slot.STOPPED, stoppedMicros)));
  }

  private static LatencyReport createReport(LatencyReport.Slot slot, int latencyMicros) {
    return LatencyReport.newBuilder()
        .setOperation("table-write")
        .setSlot(slot)
        .addBucketMicros(latencyMicros)
        .addBucketCounts(1000)
        .build();
  }

  SimulatedProcess startWorker(Format<?> format) {
    SimulatedProcess process = simulation.startProcess("worker-" + workerEpochs.size());
    EpochTracker epochs = new EpochTracker(process.nextRandomLong());
    epochs.adoptState(fleetState);
    workerEpochs.add(epochs);
    OperationRunner runner =
        new OperationRunner(
            process,
            epochs,
            epochs::adoptState,
            new ClientMetrics(process, new SimpleMeterRegistry()));
    BackfillWorker.start(
        runner,
        connectToCoordinator(process),
        Map.of(StoreKind.TABLE, store),
        List.of(format),
        new RowJobSet(
            List.of(),
            () -> {
              throw new AssertionError("the worker has no named job");
            }),
        MemberIdentity.getDefaultInstance(),
        1);
    return process;
  }

  /** Makes the running workers miss later steps, so that only a store's refusal informs them. */
  void evictWorkers() {
    workerEpochs.clear();
  }

  boolean isConverted() {
    return convertedShards.size() == store.getShardCount();
  }

  /** Returns the simulated time until every shard has counted zero records of the other version. */
  Duration waitUntilConverted() {
    long startNanos = simulation.getNowNanos();
    simulation.runUntil(this::isConverted, TIMEOUT);
    return Duration.ofNanos(simulation.getNowNanos() - startNanos);
  }

  BackfillProgress getProgress() {
    return service.getProgress(FORMAT);
  }

  List<QuarantinedRecord> waitUntilQuarantined(int recordCount) {
    simulation.runUntil(() -> getProgress().getQuarantinedRecordCount() == recordCount, TIMEOUT);
    ListQuarantineRequest request = ListQuarantineRequest.newBuilder().setFormat(FORMAT).build();
    return simulation
        .awaitResult(operator.call(BackfillMethods.LIST_QUARANTINE, request, TIMEOUT, TIMEOUT))
        .getRecordsList();
  }

  QuarantineResponse manageQuarantine(QuarantineRequest.Action action, long id, String payload) {
    QuarantineRequest request =
        QuarantineRequest.newBuilder()
            .setAction(action)
            .setFormat(FORMAT)
            .setId(id)
            .setPayload(ByteString.copyFromUtf8(payload))
            .build();
    return simulation.awaitResult(
        operator.call(BackfillMethods.MANAGE_QUARANTINE, request, TIMEOUT, TIMEOUT));
  }

  private void startLeader() {
    leader = simulation.startProcess(COORDINATOR.address().host());
    EventLoop loop = leader.createEventLoop("coordinator");
    service =
        new BackfillService(
            leader,
            loop,
            Map.of(StoreKind.TABLE, store),
            state,
            this,
            CoordinatorConfig.DEFAULT_MIN_BACKFILL_CONCURRENCY);
    RpcHandlers handlers = new RpcHandlers();
    BackfillEndpoint.register(handlers, loop, () -> service);
    leader.createTransport().listen(COORDINATOR.address(), handlers);
    setPolicy(policy);
  }

  private static LeaderClient connectToCoordinator(SimulatedProcess process) {
    return new LeaderClient(
        process, new ChannelPool(process.createTransport()), List.of(COORDINATOR));
  }
}
