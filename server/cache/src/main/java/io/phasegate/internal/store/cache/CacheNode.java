package io.phasegate.internal.store.cache;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.BoolValue;
import com.google.protobuf.MessageLite;
import com.google.protobuf.StringValue;
import com.google.protobuf.UInt64Value;
import com.sun.management.HotSpotDiagnosticMXBean;
import io.micrometer.core.instrument.Gauge;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.internal.membership.NodeMember;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.NodeService;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.store.driver.CacheDriver;
import io.phasegate.internal.store.driver.CacheMethods;
import io.phasegate.internal.store.driver.EncodedBatches;
import io.phasegate.internal.store.driver.StoreMethods;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.ConfirmProposalResponse;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.RecoveryState;
import io.phasegate.protocol.StoreKind;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Serves one cache replica. */
public final class CacheNode implements NodeService {
  private static final int BULK_THREAD_COUNT = 2;
  private static final String SIZE_OPTION = "maxMebibytes";

  private final NodeContext context;
  private final ReplicaFence fence;
  private final StartNumbers startNumbers = new StartNumbers();
  final ReplicaRecovery recovery;
  private final ReplicaAdmission admission;
  private final EntryCopier copier;
  private final SuccessorMonitor successor;
  private final NodeMember member;
  private final EventLoop controlLoop;
  private final WorkerPool bulkThreads;
  private final ChannelPool peerChannels;

  private CacheNode(NodeContext context, ReplicaMemory memory, List<NodeConfig> peers) {
    this.context = context;
    this.fence =
        new ReplicaFence(
            memory, context.node(), context::checkClusterVersion, this::restartCopying);
    this.controlLoop = context.environment().createEventLoop("cache-control");
    this.bulkThreads = context.environment().createBackgroundPool("cache-bulk", BULK_THREAD_COUNT);
    this.peerChannels = new ChannelPool(context.transport());
    this.admission = new ReplicaAdmission(context, controlLoop, peerChannels, fence, peers);
    this.copier =
        new EntryCopier(
            context, controlLoop, peers, peerChannels, memory, fence, startNumbers, admission);
    this.successor = new SuccessorMonitor(context.node(), controlLoop, peerChannels, fence);
    this.recovery =
        new ReplicaRecovery(
            controlLoop,
            peers,
            peerChannels,
            fence,
            startNumbers,
            () -> {
              copier.startCopying();
              startRemovalSenders(memory, peers);
            });
    this.member = NodeMember.start(context, recovery::applyStart);
    member.setReadiness(this::findUnreadyReason);
    member.setReplacedGeneration(successor::getReplacedGeneration);
  }

  /** Starts an empty replica, which answers once it has recovered its fence. */
  public static CacheNode start(NodeContext context) {
    StoreConfig config = context.cluster().getStore(StoreKind.CACHE);
    long maxBytes = getMaxBytes(config.options());
    int shard = config.nodes().indexOf(context.node());
    List<NodeConfig> peers =
        config.getReplicas(shard / config.replicaCount()).stream()
            .filter(peer -> !peer.equals(context.node()))
            .toList();
    ReplicaMemory memory =
        new ReplicaMemory(context.environment(), createLayout(config), peers.size());
    Gauge.builder("phasegate.cache.used.bytes", memory::getUsedBytes)
        .register(context.meterRegistry());
    Gauge.builder("phasegate.cache.max.bytes", () -> maxBytes).register(context.meterRegistry());
    CacheNode node = new CacheNode(context, memory, peers);
    ContractedEntries contractedEntries =
        new ContractedEntries(memory, node.fence, node.copier::fetchEntries);
    EntryScanner scanner =
        new EntryScanner(
            memory,
            node.fence,
            shard % config.replicaCount(),
            contractedEntries::tryReplaceEntries);
    node.fence.setRaiseListener(
        new ContractedEntrySweeper(node.controlLoop, memory, node.fence, scanner, contractedEntries)
            ::requestSweep);
    BatchHandler batchHandler =
        new BatchHandler(
            memory,
            node.fence,
            node.startNumbers,
            node.member.getSessionActivity(),
            context.meterRegistry().counter("phasegate.store.stale.writes"),
            contractedEntries::tryReplaceEntries);
    context
        .handlers()
        .register(
            EncodedBatches.RUN_BATCH,
            (peer, batch) -> {
              BatchHandler.checkPermission(peer::hasRole, batch);
              if (node.fence.isRecovered()) {
                node.admission.checkAdmitted();
              }
              return CompletableFuture.completedFuture(
                  EncodedBatches.RESPONSE.wrapBytes(batchHandler.runBatch(batch.toByteArray())));
            });
    node.registerStoreMethods(
        new BackfillOperations(memory, node.fence, node.startNumbers), scanner);
    node.registerRecoveryMethods(
        new CopySource(memory, node.fence, node.startNumbers, node.admission));
    node.registerMethod(
        CacheMethods.IS_COPY_COMPLETE, request -> BoolValue.of(memory.isCopyComplete()));
    context
        .handlers()
        .register(
            CacheMethods.PROBE_PEER,
            (peer, nodeId) -> node.copier.probePeer(nodeId.getValue()).thenApply(BoolValue::of));
    context
        .handlers()
        .register(
            CacheMethods.GET_PEER_ADDRESS,
            (peer, nodeId) ->
                node.copier.readPeerAddress(nodeId.getValue()).thenApply(StringValue::of));
    RemovalReceiver removals = new RemovalReceiver(memory, node.fence, node.startNumbers);
    context
        .handlers()
        .register(
            CacheMethods.APPLY_REMOVALS,
            (peer, batch) -> node.copier.runBetweenFetches(() -> removals.applyBatch(batch)));
    node.recovery.recoverFromPeers();
    node.controlLoop.execute(node.successor::pollSuccessor);
    node.member.reportLatency(CacheMethods.RUN_BATCH);
    return node;
  }

  /** Throws if the options of {@code config} are invalid, or exceed this JVM's memory. */
  static MemoryLayout createLayout(StoreConfig config) {
    return MemoryLayout.create(
        getMaxBytes(config.options()), Runtime.getRuntime().maxMemory(), getMaxDirectBytes());
  }

  /** Returns whether this replacement's fence has its address in the replica map. */
  boolean isPublished() {
    return fence.isRecovered() && admission.isNamedInMap();
  }

  private void restartCopying() {
    copier.startCopying();
  }

  private void startRemovalSenders(ReplicaMemory memory, List<NodeConfig> peers) {
    for (NodeConfig peer : peers) {
      new RemovalSender(
              controlLoop,
              memory,
              fence,
              context.node().id(),
              peers.indexOf(peer),
              () ->
                  peerChannels.getChannel(
                      CacheDriver.getReplicaAddress(fence.getFence().getCacheReplicaMap(), peer)),
              new SkipPreparer(controlLoop, peers, copier, memory))
          .startSending();
    }
  }

  private static long getMaxDirectBytes() {
    long limitBytes =
        Long.parseLong(
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxDirectMemorySize")
                .getValue());
    return limitBytes == 0 ? Runtime.getRuntime().maxMemory() : limitBytes;
  }

  private static long getMaxBytes(JsonNode options) {
    JsonNode size = options.path(SIZE_OPTION);
    if (options.isEmpty()) {
      return Runtime.getRuntime().maxMemory() / 2;
    }
    if (options.size() > 1 || !size.isInt() || size.intValue() < 1) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "cache.options may only set " + SIZE_OPTION + ", to a positive integer");
    }
    return size.longValue() << 20;
  }

  private void registerRecoveryMethods(CopySource copySource) {
    registerMethod(CacheMethods.GET_NODE_ID, request -> StringValue.of(context.node().id()));
    registerMethod(
        CacheMethods.GET_ADDRESS, request -> StringValue.of(context.node().address().toString()));
    registerMethod(CacheMethods.LIST_KEYS, copySource::listKeys);
    registerMethod(CacheMethods.FETCH_ENTRIES, copySource::fetchEntries);
    registerMethod(
        StoreMethods.GET_RECOVERY_STATE,
        request ->
            RecoveryState.newBuilder()
                .setFence(fence.getHighestReceivedFence())
                .addAllCoordinatorAddresses(
                    context.cluster().coordinator().nodes().stream()
                        .map(node -> node.address().toString())
                        .toList())
                .build());
    registerMethod(CacheMethods.GET_FENCE, request -> fence.getFence());
    registerMethod(
        CacheMethods.GET_START_NUMBER,
        request -> {
          fence.checkRecovered();
          return UInt64Value.of(startNumbers.getHighestNumber());
        });
    registerMethod(
        CacheMethods.ANNOUNCE_START,
        startNumber -> {
          startNumbers.raiseHighestNumber(startNumber.getValue());
          return Empty.getDefaultInstance();
        });
    context
        .handlers()
        .register(
            CacheMethods.CHECK_FENCE_RECOVERABLE,
            (peer, epoch) -> {
              // With a waiting replacement, one member would count as a majority.
              admission.checkNotRefused();
              return recovery.checkFenceRecoverable(epoch.getValue());
            });
  }

  private void registerStoreMethods(BackfillOperations operations, EntryScanner scanner) {
    registerMethod(
        StoreMethods.RAISE_FENCE,
        request -> {
          fence.raiseFence(request.getState());
          return Empty.getDefaultInstance();
        });
    registerMethod(
        StoreMethods.ADMIT_PROCESS,
        request -> {
          throw new PhasegateException(
              ErrorCode.FAILED_PRECONDITION,
              "a cache replica has no durable state in which to record a process");
        });
    // A replica admits no process, so it has none to report.
    registerMethod(
        StoreMethods.CONFIRM_PROPOSAL, request -> ConfirmProposalResponse.getDefaultInstance());
    // A count visits every segment, which would delay the batches of an I/O thread.
    context
        .handlers()
        .register(
            StoreMethods.COUNT_VERSIONS,
            (peer, request) ->
                CompletableFuture.supplyAsync(
                    () -> operations.countVersions(request), controlLoop));
    registerMethod(StoreMethods.SPLIT_RANGE, scanner::splitRange);
    registerMethod(StoreMethods.INSPECT_RECORD, operations::inspectRecord);
    registerMethod(StoreMethods.REPAIR_RECORD, operations::repairRecord);
    registerBulkMethod(StoreMethods.SCAN_RECORDS, scanner::scanRecords);
    registerBulkMethod(StoreMethods.CONVERT_RECORDS, operations::convertRecords);
  }

  /** {@code operation} receives an action that lets a waiting thread have the processor. */
  private <Q extends MessageLite, R extends MessageLite> void registerBulkMethod(
      RpcMethod<Q, R> method, BiFunction<Q, Runnable, R> operation) {
    context
        .handlers()
        .register(
            method,
            (peer, request) ->
                CompletableFuture.supplyAsync(
                    () -> operation.apply(request, bulkThreads::yieldProcessor), bulkThreads));
  }

  private <Q extends MessageLite, R extends MessageLite> void registerMethod(
      RpcMethod<Q, R> method, Function<Q, R> operation) {
    context
        .handlers()
        .register(
            method, (peer, request) -> CompletableFuture.completedFuture(operation.apply(request)));
  }

  @Override
  public Optional<String> findUnreadyReason() {
    if (!fence.isRecovered()) {
      return Optional.of(ReplicaFence.UNRECOVERED_REASON);
    }
    CacheReplicaMap replicaMap = fence.getFence().getCacheReplicaMap();
    return successor.isReplaced(replicaMap)
        ? successor.findUnreadyReason(replicaMap)
        : copier.findUnreadyReason().or(admission::findUnreadyReason);
  }

  @Override
  public void close() {
    controlLoop.close();
    bulkThreads.close();
    member.close();
    peerChannels.close();
  }
}
