package io.phasegate.internal.store.driver;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.CheckFenceRequest;
import io.phasegate.protocol.ConfirmStartRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FinishRestoreRequest;
import io.phasegate.protocol.ResumeShardRequest;
import io.phasegate.protocol.SetStagingRequest;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.SuspendShardRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The routing and retries of the table and queue drivers. */
public abstract class ReplicatedStoreDriver extends StoreDriver {
  /** Fewer records are converted in place in less time than the additional step of a seal takes. */
  private static final long DEFAULT_MIN_STAGED_RECORD_COUNT = 1000;

  private final StoreConfig config;
  private final long minStagedRecordCount;
  private final ShardRouter router;

  /** Creates a driver that uses, but does not close, {@code channelPool}. */
  protected ReplicatedStoreDriver(
      Environment environment, ChannelPool channelPool, ClusterConfig cluster, StoreKind kind) {
    this.config = cluster.getStore(kind);
    this.minStagedRecordCount =
        parseMinStagedRecordCount(config.options().path("minStagedRecordCount"));
    this.router = new ShardRouter(environment, channelPool, cluster, kind);
  }

  /** Returns a cluster with no coordinator, whose driver learns of moves only from the store. */
  static ClusterConfig createStandaloneCluster(StoreKind kind, StoreConfig config) {
    return new ClusterConfig(
        "standalone",
        Path.of(""),
        null,
        new CoordinatorConfig(List.of(), CoordinatorConfig.DEFAULT_SESSION_TIMEOUT),
        Map.of(kind, config));
  }

  /** Calls an idempotent method on the leader of {@code shard}. */
  @Override
  public CompletableFuture<Empty> checkFence(CheckFenceRequest request) {
    return call(request.getShard(), StoreMethods.CHECK_FENCE, request);
  }

  @Override
  protected final <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      int shard, RpcMethod<Q, R> method, Q request) {
    return callShard(shard, client -> client.call(method, request));
  }

  /**
   * Calls an idempotent method whose response can take up to {@code probeDelay} on a healthy shard.
   */
  protected final <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      int shard, RpcMethod<Q, R> method, Q request, Duration probeDelay) {
    return callShard(shard, client -> client.call(method, request, probeDelay));
  }

  /** Calls a method that the store registered as deduplicated. It takes effect at most once. */
  protected final <Q extends MessageLite, R extends MessageLite>
      CompletableFuture<R> callDeduplicated(int shard, RpcMethod<Q, R> method, Q request) {
    return callShard(shard, client -> client.callDeduplicated(method, request));
  }

  private <R> CompletableFuture<R> callShard(
      int shard, Function<ShardClient, CompletableFuture<R>> call) {
    if (shard < 0 || shard >= config.shardCount()) {
      return refuseShard(shard);
    }
    return call.apply(router.getClient(shard));
  }

  @Override
  public CompletableFuture<Empty> suspendShard(int shard) {
    return call(
        shard,
        StoreMethods.SUSPEND_SHARD,
        SuspendShardRequest.newBuilder().setShard(shard).build());
  }

  @Override
  public CompletableFuture<Empty> finishRestore(FinishRestoreRequest request) {
    return call(request.getShard(), StoreMethods.FINISH_RESTORE, request);
  }

  @Override
  public CompletableFuture<Empty> resumeShard(ResumeShardRequest request) {
    return call(request.getShard(), StoreMethods.RESUME_SHARD, request);
  }

  @Override
  public CompletableFuture<Empty> confirmStart(ConfirmStartRequest request) {
    return call(request.getShard(), StoreMethods.CONFIRM_START, request);
  }

  @Override
  public OptionalLong getMinStagedRecordCount() {
    return OptionalLong.of(minStagedRecordCount);
  }

  @Override
  public CompletableFuture<Empty> setStaging(SetStagingRequest request) {
    return call(request.getShard(), StoreMethods.SET_STAGING, request);
  }

  private static long parseMinStagedRecordCount(JsonNode option) {
    if (option.isMissingNode()) {
      return DEFAULT_MIN_STAGED_RECORD_COUNT;
    }
    if (!option.isIntegralNumber() || !option.canConvertToLong() || option.longValue() < 1) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "minStagedRecordCount=" + option + " must be a positive integer");
    }
    return option.longValue();
  }

  @Override
  public int getShardCount() {
    return config.shardCount();
  }

  @Override
  public List<String> getNodeIds(int shard) {
    return router.getReplicas(shard).stream().map(NodeConfig::id).toList();
  }

  @Override
  public void close() {
    router.close();
  }
}
