package io.phasegate.internal.store.replicated;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.internal.consensus.RaftHost;
import io.phasegate.internal.consensus.RaftOptions;
import io.phasegate.internal.consensus.SystemDisk;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** A table or queue node: the replicas of its shards, and its session with the coordinator. */
public final class StoreNode implements NodeService {
  private static final int PROCESSORS_PER_SCAN_THREAD = 4;
  private static final AtomicBoolean WARM_UP_STARTED = new AtomicBoolean();

  private final NodeContext context;
  private final StorageEngine engine;
  private final RaftHost raftHost;
  private final WorkerPool scanPool;
  private final NodeMember member;
  private final RequestForwarder forwarder;
  private final Map<Integer, ShardReplica> replicas = new ConcurrentHashMap<>();
  private final List<KeyValueStorage> storages = new ArrayList<>();
  private final WorkerPool warmUpPool;
  private final ShardOperations operations;

  private StoreNode(
      NodeContext context,
      StoreKind kind,
      Disk disk,
      StorageEngine engine,
      RaftOptions raftOptions) {
    Environment environment = context.environment();
    this.context = context;
    this.engine = engine;
    this.raftHost = RaftHost.open(context, disk, raftOptions);
    this.member = NodeMember.start(context);
    this.forwarder = RequestForwarder.start(context, context.cluster().getStore(kind).nodes());
    this.scanPool =
        environment.createBackgroundPool(
            "scan", Math.max(1, environment.getProcessorCount() / PROCESSORS_PER_SCAN_THREAD));
    // Not at a low priority, because it holds class-loading locks that the loops may need.
    this.warmUpPool = environment.createWorkerPool("warm-up", 1);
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
    StorageEngine engine =
        new RocksEngine(
            context.cluster().getStore(kind),
            context.environment().getProcessorCount(),
            context.environment().nextRandomLong());
    Disk disk = new SystemDisk();
    StoreNode node = start(context, kind, logic, disk, engine, RaftOptions.DEFAULT);
    if (!WARM_UP_STARTED.getAndSet(true)) {
      node.startWarmUp(disk);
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
      node.startReplicas(kind, logic, disk);
      return node;
    } catch (RuntimeException e) {
      node.close();
      throw e;
    }
  }

  @Override
  public Optional<String> findUnreadyReason() {
    return raftHost.findUnreadyReason().or(this::findSuspendedShard).or(this::findUnconfirmedShard);
  }

  private Optional<String> findUnconfirmedShard() {
    return replicas.entrySet().stream()
        .filter(entry -> entry.getValue().isAwaitingConfirmation())
        .map(Map.Entry::getKey)
        .min(Integer::compare)
        .map(shard -> "group=" + shard + ": " + RecoveryOperations.UNCONFIRMED_REASON);
  }

  private Optional<String> findSuspendedShard() {
    return replicas.entrySet().stream()
        .filter(entry -> entry.getValue().stateMachine().isSuspended())
        .map(Map.Entry::getKey)
        .min(Integer::compare)
        .map(shard -> "group=" + shard + ": " + RecoveryOperations.SUSPENSION_REASON);
  }

  @Override
  public void close() {
    member.close();
    forwarder.close();
    raftHost.close();
    scanPool.close();
    warmUpPool.close();
    storages.forEach(KeyValueStorage::close);
    engine.close();
  }

  private void startReplicas(StoreKind kind, ShardLogic logic, Disk disk) {

    operations.addFencedStoreOperations(logic);
    logic.addOperations(operations);
    StoreConfig store = context.cluster().getStore(kind);
    for (int shard = 0; shard < store.shardCount(); shard++) {
      List<NodeConfig> nodes = store.getReplicas(shard);
      if (nodes.stream().anyMatch(node -> node.id().equals(context.node().id()))) {
        KeyValueStorage storage =
            new AttachmentStorage(
                engine,
                disk,
                context.getDataDirectory().resolve("shards").resolve(Integer.toString(shard)),
                context.environment()::nextSecureRandomLong);
        storages.add(storage);
        LeaderClocks clocks =
            new LeaderClocks(context.environment(), context.environment().nextRandomLong() | 1);
        // Only a queue measures time, so a table's commands need not carry the estimate.
        ShardStateMachine stateMachine =
            new ShardStateMachine(
                storage,
                operations.getCommandHandlers(),
                kind == StoreKind.QUEUE ? clocks::recordReading : reading -> {});
        replicas.put(
            shard,
            new ShardReplica(
                context.environment(),
                clocks,
                stateMachine,
                raftHost.addGroup(shard, nodes, stateMachine, isLeader -> {})));
      }
    }
    registerGauges(context.meterRegistry());
    raftHost.start();
    member.setReadiness(this::findUnreadyReason);
    member.reportLatency(TableMethods.GET_ROW, TableMethods.COMMIT, QueueMethods.ENQUEUE);
  }

  private void startWarmUp(Disk disk) {
    // The storage is never flushed, so its directory is never created.
    KeyValueStorage scratchStorage =
        new MemoryStorage(disk, context.getDataDirectory().resolve("warm-up"));
    warmUpPool.execute(
        () ->
            new ConversionWarmUp(scratchStorage, operations.getCommandHandlers()).convertBatches());
  }

  private void registerGauges(MeterRegistry registry) {
    Gauge.builder("phasegate.store.shards", replicas::size).register(registry);
    Gauge.builder(
            "phasegate.store.unready.shards",
            () ->
                replicas.values().stream()
                    .filter(replica -> replica.group().findUnreadyReason().isPresent())
                    .count())
        .register(registry);
    Gauge.builder(
            "phasegate.store.leader.shards",
            () -> replicas.values().stream().filter(replica -> replica.group().isLeader()).count())
        .register(registry);
    Gauge.builder(
            "phasegate.store.fence.epoch",
            () ->
                replicas.values().stream()
                    .mapToLong(replica -> replica.stateMachine().getFenceEpoch())
                    .min()
                    .orElse(0))
        .register(registry);
  }

  private ShardReplica getReplica(int shard) {
    ShardReplica replica = replicas.get(shard);
    if (replica == null) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "node="
              + context.node().id()
              + " has no replica of shard="
              + shard
              + "; check that all processes use the same cluster file");
    }
    return replica;
  }
}
