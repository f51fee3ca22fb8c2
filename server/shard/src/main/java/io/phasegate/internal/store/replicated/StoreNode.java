package io.phasegate.internal.store.replicated;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.internal.consensus.LocalReplicas;
import io.phasegate.internal.consensus.RaftHost;
import io.phasegate.internal.consensus.RaftOptions;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.consensus.protocol.GroupPlacement;
import io.phasegate.internal.membership.NodeMember;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.NodeService;
import io.phasegate.internal.rpc.RequestForwarder;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.store.driver.QueueMethods;
import io.phasegate.internal.store.driver.TableMethods;
import io.phasegate.internal.store.replicated.storage.AttachmentStorage;
import io.phasegate.internal.store.replicated.storage.KeyValueStorage;
import io.phasegate.internal.store.replicated.storage.MemoryStorage;
import io.phasegate.internal.store.replicated.storage.RocksEngine;
import io.phasegate.internal.store.replicated.storage.StorageEngine;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** A table or queue node: the replicas of its shards, and its session with the coordinator. */
public final class StoreNode implements NodeService {
  private static final int PROCESSORS_PER_SCAN_THREAD = 4;
  private static final AtomicBoolean WARM_UP_STARTED = new AtomicBoolean();

  private final NodeContext context;
  private final StoreKind kind;
  private final Disk disk;
  private final StorageEngine engine;
  private final RaftHost raftHost;
  private final WorkerPool scanPool;
  private final NodeMember member;
  private final RequestForwarder forwarder;
  private final PlacementService placementService;
  private final LocalReplicas<ShardReplica> replicas;
  private final WorkerPool warmUpPool;
  private final ShardOperations operations;

  private StoreNode(
      NodeContext context,
      StoreKind kind,
      Disk disk,
      StorageEngine engine,
      RaftOptions raftOptions) {
    Environment environment = context.environment();
    StoredPlacement storedPlacement = new StoredPlacement(context, kind, disk);
    this.context = context;
    this.kind = kind;
    this.disk = disk;
    this.engine = engine;
    this.raftHost = RaftHost.open(context, disk, raftOptions);
    this.member = NodeMember.start(context);
    this.forwarder = RequestForwarder.start(context, kind);
    this.scanPool =
        environment.createBackgroundPool(
            "scan", Math.max(1, environment.getProcessorCount() / PROCESSORS_PER_SCAN_THREAD));
    // Not at a low priority, because it holds class-loading locks that the loops may need.
    this.warmUpPool = environment.createWorkerPool("warm-up", 1);
    this.placementService =
        new PlacementService(context, kind, disk, storedPlacement, raftHost, this::openReplica);
    this.replicas = placementService.getReplicas();
    this.operations =
        new ShardOperations(
            context.handlers(),
            this::getReplica,
            new RequestHistory(RequestHistory.DEFAULT_CAPACITY),
            scanPool,
            new RequestObserver(context.meterRegistry(), member.getSessionActivity()));
  }

  /** Starts a node of the store of {@code kind} on RocksDB. */
  public static NodeService start(NodeContext context, StoreKind kind, ShardLogic logic) {
    StorageEngine engine = new RocksEngine(context.cluster().getStore(kind), context.environment());
    Disk disk = new SystemDisk();
    StoreNode node = start(context, kind, logic, disk, engine, RaftOptions.DEFAULT);
    if (!WARM_UP_STARTED.getAndSet(true)) {
      node.startWarmUp();
    }
    return node;
  }

  /** Starts a node on {@code disk} and {@code engine}, which it closes when it stops. */
  public static NodeService start(
      NodeContext context, StoreKind kind, ShardLogic logic, Disk disk, StorageEngine engine) {
    return start(context, kind, logic, disk, engine, RaftOptions.DEFAULT);
  }

  public static StoreNode start(
      NodeContext context,
      StoreKind kind,
      ShardLogic logic,
      Disk disk,
      StorageEngine engine,
      RaftOptions raftOptions) {
    StoreNode node = new StoreNode(context, kind, disk, engine, raftOptions);
    try {
      node.startReplicas(logic);
      return node;
    } catch (RuntimeException e) {
      node.close();
      throw e;
    }
  }

  @Override
  public Optional<String> findUnreadyReason() {
    if (placementService.isDrained()) {
      return Optional.empty();
    }
    Optional<String> placementReason = placementService.findUnreadyReason();
    return placementService
        .findKeptShards()
        .or(raftHost::findUnreadyReason)
        .or(this::findSuspendedShard)
        .or(this::findUnconfirmedShard)
        .or(() -> placementReason);
  }

  private Optional<String> findUnconfirmedShard() {
    return listVoters().entrySet().stream()
        .filter(entry -> entry.getValue().isAwaitingConfirmation())
        .map(Map.Entry::getKey)
        .min(Integer::compare)
        .map(shard -> "group=" + shard + ": " + RecoveryOperations.UNCONFIRMED_REASON);
  }

  private Optional<String> findSuspendedShard() {
    return listVoters().entrySet().stream()
        .filter(entry -> entry.getValue().stateMachine().isSuspended())
        .min(Map.Entry.comparingByKey())
        .map(
            entry ->
                "group="
                    + entry.getKey()
                    + ": "
                    + entry.getValue().stateMachine().describeSuspension());
  }

  @Override
  public void close() {
    member.close();
    forwarder.close();
    placementService.close();
    raftHost.close();
    scanPool.close();
    warmUpPool.close();
    replicas.closeStorages();
    engine.close();
  }

  private void startReplicas(ShardLogic logic) {

    operations.setResumptionCheck(
        shard -> {
          if (getReplica(shard).stateMachine().isSuspended()) {
            placementService.checkAssignmentIsCurrent(shard);
          }
        });
    operations.addFencedStoreOperations(logic);
    logic.addOperations(operations);
    placementService.start();
    registerGauges(context.meterRegistry());
    raftHost.start();
    member.setReadiness(this::findUnreadyReason);
    member.reportLatency(TableMethods.GET_ROW, TableMethods.COMMIT, QueueMethods.ENQUEUE);
  }

  private ShardReplica openReplica(int shard, GroupPlacement placement, Path directory) {
    Environment environment = context.environment();
    KeyValueStorage storage =
        new AttachmentStorage(engine, disk, directory, environment::nextSecureRandomLong);
    try {
      LeaderClocks clocks = new LeaderClocks(environment, environment.nextRandomLong() | 1);
      // Only a queue measures time, so a table's commands need not carry the estimate.
      ShardStateMachine stateMachine =
          new ShardStateMachine(
              storage,
              operations.getCommandHandlers(),
              kind == StoreKind.QUEUE ? clocks::recordReading : reading -> {},
              context::checkClusterVersion);
      return new ShardReplica(
          environment,
          storage,
          clocks,
          stateMachine,
          raftHost.addGroup(shard, placement, stateMachine, isLeader -> {}));
    } catch (RuntimeException e) {
      storage.close();
      throw e;
    }
  }

  /** Returns the replicas by shard, without those that a move is filling or has fenced. */
  private Map<Integer, ShardReplica> listVoters() {
    Map<Integer, ShardReplica> voters = new HashMap<>(replicas.getReplicas());
    voters.values().removeIf(replica -> !replica.group().getProgress().isVoter());
    return voters;
  }

  private void startWarmUp() {
    // The storage is never flushed, so its directory is never created.
    KeyValueStorage scratchStorage =
        new MemoryStorage(disk, context.getDataDirectory().resolve("warm-up"));
    warmUpPool.execute(
        () ->
            new ConversionWarmUp(scratchStorage, operations.getCommandHandlers()).convertBatches());
  }

  private void registerGauges(MeterRegistry registry) {
    Gauge.builder("phasegate.store.shards", () -> listVoters().size()).register(registry);
    Gauge.builder(
            "phasegate.store.unready.shards",
            () ->
                listVoters().values().stream()
                    .filter(replica -> replica.group().findUnreadyReason().isPresent())
                    .count())
        .register(registry);
    Gauge.builder(
            "phasegate.store.leader.shards",
            () ->
                listVoters().values().stream()
                    .filter(replica -> replica.group().isLeader())
                    .count())
        .register(registry);
    Gauge.builder(
            "phasegate.store.fence.epoch",
            () ->
                listVoters().values().stream()
                    .mapToLong(replica -> replica.stateMachine().getFenceEpoch())
                    .min()
                    .orElse(0))
        .register(registry);
  }

  private ShardReplica getReplica(int shard) {
    ShardReplica replica = replicas.findReplica(shard);
    if (replica != null) {
      return replica;
    }
    String reason = "node=" + context.node().id() + " has no replica of shard=" + shard;
    if (shard < 0 || shard >= context.cluster().getStore(kind).shardCount()) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          reason + "; check that all processes use the same cluster file");
    }
    throw new PhasegateException(ErrorCode.NOT_LEADER, reason);
  }
}
