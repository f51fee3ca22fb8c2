package io.phasegate.internal.store.driver;

import com.google.protobuf.BoolValue;
import com.google.protobuf.MessageLite;
import com.google.protobuf.StringValue;
import com.google.protobuf.UInt64Value;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.ReplicaStart;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertResponse;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RecoveryState;
import io.phasegate.protocol.RecoveryStateRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The client side of the built-in cache. Shard {@code i} is node {@code i} of the cluster file. */
public final class CacheDriver extends StoreDriver implements CacheStore {
  private static final Duration CONTROL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration BACKGROUND_TIMEOUT = Duration.ofSeconds(5);

  private static final int MAX_PENDING_OFFER_COUNT = 16;

  private final Map<Integer, Semaphore> offerPermits = new ConcurrentHashMap<>();

  /** The operator's client repeats its command after 1 s, so a repetition joins a slower check. */
  private final Map<String, CompletableFuture<Void>> checksByReplacement =
      new ConcurrentHashMap<>();

  private final List<AdaptiveTimeout> foregroundTimeouts;
  private final ChannelPool channelPool;
  private final StoreConfig config;
  private volatile Routes routes;

  /** Creates a driver that uses, but does not close, {@code channelPool}. */
  public CacheDriver(Environment environment, ChannelPool channelPool, StoreConfig config) {
    this.foregroundTimeouts =
        config.nodes().stream().map(node -> new AdaptiveTimeout(environment)).toList();
    this.channelPool = channelPool;
    this.config = config;
    this.routes = createRoutes(CacheReplicaMap.getDefaultInstance());
  }

  @Override
  public void adoptReplicaMap(CacheReplicaMap replicaMap) {
    if (replicaMap.getGeneration() > routes.generation()) {
      replaceRoutes(createRoutes(replicaMap));
    }
  }

  @Override
  public CompletableFuture<?> checkReplacement(String nodeId, Address address) {
    return channelPool
        .getChannel(address)
        .call(CacheMethods.GET_NODE_ID, Empty.getDefaultInstance(), BACKGROUND_TIMEOUT)
        .handle(
            (answer, error) -> {
              if (error != null || !answer.getValue().equals(nodeId)) {
                throw new PhasegateException(
                    ErrorCode.FAILED_PRECONDITION,
                    "no cache node with nodeId=%s answers at address=%s (%s); start the replacement first"
                        .formatted(
                            nodeId,
                            address,
                            error == null
                                ? "it has nodeId=" + answer.getValue()
                                : PhasegateException.from(error).getMessage()));
              }
              return answer;
            })
        .thenCompose(unused -> checkOwnAddress(address))
        .thenCompose(unused -> checkMajorityAnswers())
        .thenCompose(
            unused ->
                checksByReplacement.compute(
                    nodeId + " " + address,
                    (key, check) ->
                        check == null || check.isDone()
                            ? CompletableFuture.allOf(
                                checkPeerAddresses(nodeId, address), checkNoPeerCopies(nodeId))
                            : check));
  }

  @Override
  public CompletableFuture<RecoveryState> probeNode(Address address) {
    return channelPool
        .getChannel(address)
        .call(
            StoreMethods.GET_RECOVERY_STATE,
            RecoveryStateRequest.getDefaultInstance(),
            CONTROL_TIMEOUT);
  }

  @Override
  public CompletableFuture<Boolean> isCopyComplete(Address address) {
    return channelPool
        .getChannel(address)
        .call(CacheMethods.IS_COPY_COMPLETE, Empty.getDefaultInstance(), CONTROL_TIMEOUT)
        .thenApply(BoolValue::getValue);
  }

  /** A node finds itself in the replica map by the text of its address. */
  private CompletableFuture<Void> checkOwnAddress(Address address) {
    return channelPool
        .getChannel(address)
        .call(CacheMethods.GET_ADDRESS, Empty.getDefaultInstance(), BACKGROUND_TIMEOUT)
        .thenAccept(
            answer -> {
              if (!answer.getValue().equals(address.toString())) {
                throw new PhasegateException(
                    ErrorCode.FAILED_PRECONDITION,
                    "the node at address=%s has address=%s in its cluster file; pass that address"
                        .formatted(address, answer.getValue()));
              }
            });
  }

  /**
   * The map lacks the original addresses. So replacements whose file names each other would form a
   * group of their own, and copy nothing. One member among their peers prevents that, because it
   * refuses every waiting replacement.
   */
  private CompletableFuture<Void> checkPeerAddresses(String nodeId, Address address) {
    int shard = config.nodes().stream().map(NodeConfig::id).toList().indexOf(nodeId);
    CacheReplicaMap replicaMap = routes.replicaMap();
    return Futures.collectResults(
            config.getReplicas(shard / getReplicaCount()).stream()
                .filter(
                    peer ->
                        !peer.id().equals(nodeId)
                            && !replicaMap.containsReplacedAddresses(peer.id()))
                .map(peer -> findPeerMismatch(address, peer))
                .toList())
        .thenCompose(
            results -> {
              List<String> mismatches = results.stream().flatMap(Optional::stream).toList();
              return mismatches.isEmpty()
                  ? checkNotCopiedOutsideGroup(config.nodes().get(shard), address, replicaMap)
                  : checkNotInOwnGroup(address, mismatches);
            });
  }

  /**
   * The members refuse a first replacement until its command, so a complete one has copied from
   * other waiting replacements, and would join without entries. Later ones know the map's address.
   */
  private CompletableFuture<Void> checkNotCopiedOutsideGroup(
      NodeConfig node, Address replacement, CacheReplicaMap replicaMap) {
    if (getReplicaCount() == 1 || replicaMap.containsReplacedAddresses(node.id())) {
      return CompletableFuture.allOf();
    }
    return isCopyComplete(replacement)
        .thenCompose(
            isComplete ->
                isComplete
                    ? isAddressOfNode(replacement.toString(), node)
                    : CompletableFuture.completedFuture(true))
        .thenAccept(
            mayJoin -> {
              if (!mayJoin) {
                throw new PhasegateException(
                    ErrorCode.FAILED_PRECONDITION,
                    "the node at address=%s has copied from nodes outside the group, and lacks its entries; restart it, then repeat the command"
                        .formatted(replacement));
              }
            });
  }

  /** A replacement that has completed a copy before its command has copied from such a group. */
  private CompletableFuture<Void> checkNotInOwnGroup(Address replacement, List<String> mismatches) {
    return channelPool
        .getChannel(replacement)
        .call(CacheMethods.IS_COPY_COMPLETE, Empty.getDefaultInstance(), BACKGROUND_TIMEOUT)
        .thenAccept(
            isComplete -> {
              if (isComplete.getValue() || mismatches.size() == getReplicaCount() - 1) {
                throw new PhasegateException(
                    ErrorCode.FAILED_PRECONDITION,
                    "the node at address=%s has %s; stop every waiting replacement, then start and replace one at a time, each with a cluster file that lacks the later moves"
                        .formatted(replacement, mismatches.get(0)));
              }
            });
  }

  /**
   * Describes the address that {@code replacement} has for {@code peer}, if it is another node's.
   */
  private CompletableFuture<Optional<String>> findPeerMismatch(
      Address replacement, NodeConfig peer) {
    return channelPool
        .getChannel(replacement)
        .call(CacheMethods.GET_PEER_ADDRESS, StringValue.of(peer.id()), BACKGROUND_TIMEOUT)
        .thenApply(StringValue::getValue)
        .thenCompose(
            address ->
                isAddressOfNode(address, peer)
                    .thenApply(
                        isMember ->
                            isMember
                                ? Optional.empty()
                                : Optional.of(
                                    "nodeId=%s at address=%s instead of address=%s"
                                        .formatted(peer.id(), address, peer.address()))));
  }

  /** The node's own cluster file may spell its address differently. */
  private CompletableFuture<Boolean> isAddressOfNode(String address, NodeConfig node) {
    return address.equals(node.address().toString())
        ? CompletableFuture.completedFuture(true)
        : channelPool
            .getChannel(node.address())
            .call(CacheMethods.GET_ADDRESS, Empty.getDefaultInstance(), BACKGROUND_TIMEOUT)
            .handle((answer, error) -> error == null && answer.getValue().equals(address));
  }

  /** Replacing a replica that has its entries, while a peer still copies them, would lose them. */
  private CompletableFuture<Void> checkNoPeerCopies(String nodeId) {
    List<String> nodeIds = config.nodes().stream().map(NodeConfig::id).toList();
    int replacedShard = nodeIds.indexOf(nodeId);
    int firstShard = replacedShard - replacedShard % getReplicaCount();
    List<CompletableFuture<Optional<Boolean>>> calls =
        IntStream.range(firstShard, firstShard + getReplicaCount())
            .mapToObj(this::readCopyComplete)
            .toList();
    List<CompletableFuture<?>> checks = new ArrayList<>();
    for (int index = 0; index < calls.size(); index++) {
      String peerId = nodeIds.get(firstShard + index);
      checks.add(
          peerId.equals(nodeId)
              ? CompletableFuture.allOf()
              // The replaced node is often silent, so its answer is awaited only if it matters.
              : calls
                  .get(index)
                  .thenCompose(
                      answer ->
                          answer.orElse(true)
                              ? CompletableFuture.allOf()
                              : calls
                                  .get(replacedShard - firstShard)
                                  .thenAccept(source -> checkNotSource(source, nodeId, peerId))));
    }
    return CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new));
  }

  /** Completes with empty if the replica does not answer. */
  private CompletableFuture<Optional<Boolean>> readCopyComplete(int shard) {
    return routes
        .channels()
        .get(shard)
        .call(CacheMethods.IS_COPY_COMPLETE, Empty.getDefaultInstance(), BACKGROUND_TIMEOUT)
        .handle((answer, error) -> Optional.ofNullable(answer).map(BoolValue::getValue));
  }

  private static void checkNotSource(Optional<Boolean> hasEntries, String nodeId, String peerId) {
    if (hasEntries.orElse(false)) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "nodeId=%s is still copying the entries of nodeId=%s, for which every replica of the group must answer; repeat the command afterwards"
              .formatted(peerId, nodeId));
    }
  }

  /** A seal that one group cannot store would stop every other group, and every later step. */
  private CompletableFuture<?> checkMajorityAnswers() {
    Set<Integer> answeredShards = ConcurrentHashMap.newKeySet();
    CompletableFuture<Void> result = new CompletableFuture<>();
    CompletableFuture<?>[] calls =
        IntStream.range(0, getShardCount())
            .mapToObj(
                shard ->
                    call(shard, CacheMethods.GET_NODE_ID, Empty.getDefaultInstance())
                        .thenRun(
                            () -> {
                              answeredShards.add(shard);
                              if (isQuorum(answeredShards)) {
                                result.complete(null);
                              }
                            }))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(calls)
        .whenComplete(
            (unused, error) ->
                result.completeExceptionally(
                    new PhasegateException(
                        ErrorCode.FAILED_PRECONDITION,
                        "a replacement needs a majority of each cache group at its current addresses, but only nodeIds=%s answer; start the others there, or change the cache with `phasegate cluster reconfigure`"
                            .formatted(
                                answeredShards.stream()
                                    .sorted()
                                    .map(shard -> config.nodes().get(shard).id())
                                    .toList()))));
    return result;
  }

  private synchronized void replaceRoutes(Routes newRoutes) {
    if (newRoutes.generation() > routes.generation()) {
      routes = newRoutes;
    }
  }

  private Routes createRoutes(CacheReplicaMap replicaMap) {
    return new Routes(
        replicaMap,
        config.nodes().stream()
            .map(node -> channelPool.getChannel(getReplicaAddress(replicaMap, node)))
            .toList());
  }

  /** Returns the address of {@code node}, or of its replacement if {@code replicaMap} has one. */
  public static Address getReplicaAddress(CacheReplicaMap replicaMap, NodeConfig node) {
    return Address.parse(
        replicaMap.getReplacedAddressesOrDefault(node.id(), node.address().toString()));
  }

  @Override
  protected <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      int shard, RpcMethod<Q, R> method, Q request) {
    if (shard < 0 || shard >= getShardCount()) {
      return refuseShard(shard);
    }
    RpcChannel channel = routes.channels().get(shard);
    return switch (method.priority()) {
      case CONTROL -> channel.call(method, request, CONTROL_TIMEOUT);
      case FOREGROUND ->
          foregroundTimeouts.get(shard).runCall(timeout -> channel.call(method, request, timeout));
      case BACKGROUND -> channel.call(method, request, BACKGROUND_TIMEOUT);
    };
  }

  @Override
  public int getShardCount() {
    return config.nodes().size();
  }

  @Override
  public int getReplicaCount() {
    return config.replicaCount();
  }

  @Override
  public boolean supportsSequenceRanges() {
    return true;
  }

  @Override
  public List<String> getNodeIds(int shard) {
    return List.of(config.nodes().get(shard).id());
  }

  @Override
  public CompletableFuture<Empty> raiseFence(RaiseFenceRequest request) {
    adoptReplicaMap(request.getState().getCacheReplicaMap());
    return super.raiseFence(request);
  }

  @Override
  public CompletableFuture<Empty> restoreFence(
      int shard, Supplier<CompletableFuture<ReplicaStart>> fenceReader) {
    // A built-in replica receives its fence when it registers with the coordinator.
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  @Override
  public CompletableFuture<Empty> checkFenceRecoverable(int shard, long epoch) {
    return call(shard, CacheMethods.CHECK_FENCE_RECOVERABLE, UInt64Value.of(epoch));
  }

  @Override
  public void scheduleSend(int shard, Runnable task) {
    routes.channels().get(shard).execute(task);
  }

  @Override
  public CompletableFuture<EntryBatchResponse> runBatch(EntryBatch batch) {
    return call(batch.getShard(), CacheMethods.RUN_BATCH, batch);
  }

  @Override
  public CompletableFuture<? extends MessageLite> runEncodedBatch(int shard, byte[] batch) {
    return call(shard, EncodedBatches.RUN_BATCH, EncodedBatches.REQUEST.wrapBytes(batch));
  }

  /**
   * Also offers the records to the shard's peers, so that each entry is converted once and not once
   * per replica. The scan of a peer finds whatever it did not get.
   */
  @Override
  public CompletableFuture<ConvertResponse> convertRecords(ConvertRequest request) {
    int firstShard = request.getShard() - request.getShard() % getReplicaCount();
    for (int shard = firstShard; shard < firstShard + getReplicaCount(); shard++) {
      Semaphore permits =
          offerPermits.computeIfAbsent(shard, unused -> new Semaphore(MAX_PENDING_OFFER_COUNT));
      if (shard != request.getShard() && permits.tryAcquire()) {
        super.convertRecords(request.toBuilder().setShard(shard).build())
            .whenComplete((response, error) -> permits.release());
      }
    }
    return super.convertRecords(request);
  }

  private record Routes(CacheReplicaMap replicaMap, List<RpcChannel> channels) {
    long generation() {
      return replicaMap.getGeneration();
    }
  }
}
