package io.phasegate.store.driver;

import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.FencedStore;
import io.phasegate.protocol.AdmitProcessRequest;
import io.phasegate.protocol.ConfirmProposalRequest;
import io.phasegate.protocol.ConfirmProposalResponse;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertResponse;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.InspectRecordRequest;
import io.phasegate.protocol.InspectRecordResponse;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RepairRecordRequest;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.SplitRangeRequest;
import io.phasegate.protocol.SplitRangeResponse;
import io.phasegate.protocol.VersionCounts;
import io.phasegate.rpc.ChannelPool;
import io.phasegate.rpc.LeaderClient;
import io.phasegate.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** The routing, retries and {@link FencedStore} operations of the table and queue drivers. */
public abstract class ReplicatedStoreDriver implements FencedStore {
  private final Environment environment;
  private final ChannelPool channelPool;
  private final StoreConfig config;
  private final Map<Integer, ShardClient> shardClients = new ConcurrentHashMap<>();

  /** Creates a driver that uses, but does not close, {@code channelPool}. */
  protected ReplicatedStoreDriver(
      Environment environment, ChannelPool channelPool, StoreConfig config) {
    this.environment = environment;
    this.channelPool = channelPool;
    this.config = config;
  }

  /** Calls an idempotent method on the leader of {@code shard}. */
  protected final <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      int shard, RpcMethod<Q, R> method, Q request) {
    return callShard(shard, client -> client.call(method, request));
  }

  /** Calls an idempotent method whose attempts may each take {@code attemptTimeout}. */
  protected final <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      int shard, RpcMethod<Q, R> method, Q request, Duration attemptTimeout) {
    return callShard(shard, client -> client.call(method, request, attemptTimeout));
  }

  /** Calls a method that the store registered as deduplicated. It takes effect at most once. */
  protected final <Q extends MessageLite, R extends MessageLite>
      CompletableFuture<R> callDeduplicated(int shard, RpcMethod<Q, R> method, Q request) {
    return callShard(shard, client -> client.callDeduplicated(method, request));
  }

  private <R> CompletableFuture<R> callShard(
      int shard, Function<ShardClient, CompletableFuture<R>> call) {
    if (shard < 0 || shard >= config.shardCount()) {
      return CompletableFuture.failedFuture(
          new PhasegateException(
              ErrorCode.INVALID_ARGUMENT,
              "shard=" + shard + " must be from 0 to below shardCount=" + config.shardCount()));
    }
    return call.apply(shardClients.computeIfAbsent(shard, this::createShardClient));
  }

  private ShardClient createShardClient(int shard) {
    return new ShardClient(
        environment, new LeaderClient(environment, channelPool, config.getReplicas(shard)), shard);
  }

  @Override
  public int getShardCount() {
    return config.shardCount();
  }

  @Override
  public List<String> getNodeIds(int shard) {
    return config.getReplicas(shard).stream().map(NodeConfig::id).toList();
  }

  @Override
  public CompletableFuture<Empty> raiseFence(RaiseFenceRequest request) {
    return call(request.getShard(), StoreMethods.RAISE_FENCE, request);
  }

  @Override
  public CompletableFuture<VersionCounts> countVersions(CountVersionsRequest request) {
    return call(request.getShard(), StoreMethods.COUNT_VERSIONS, request);
  }

  @Override
  public CompletableFuture<ConfirmProposalResponse> confirmProposal(
      ConfirmProposalRequest request) {
    return call(request.getShard(), StoreMethods.CONFIRM_PROPOSAL, request);
  }

  @Override
  public CompletableFuture<FleetState> admitProcess(AdmitProcessRequest request) {
    return call(request.getShard(), StoreMethods.ADMIT_PROCESS, request);
  }

  @Override
  public CompletableFuture<SplitRangeResponse> splitRange(SplitRangeRequest request) {
    return call(request.getShard(), StoreMethods.SPLIT_RANGE, request);
  }

  @Override
  public CompletableFuture<ScanResponse> scanRecords(ScanRequest request) {
    return call(request.getShard(), StoreMethods.SCAN_RECORDS, request);
  }

  @Override
  public CompletableFuture<ConvertResponse> convertRecords(ConvertRequest request) {
    return call(request.getShard(), StoreMethods.CONVERT_RECORDS, request);
  }

  @Override
  public CompletableFuture<InspectRecordResponse> inspectRecord(InspectRecordRequest request) {
    return call(request.getShard(), StoreMethods.INSPECT_RECORD, request);
  }

  @Override
  public CompletableFuture<Empty> repairRecord(RepairRecordRequest request) {
    return call(request.getShard(), StoreMethods.REPAIR_RECORD, request);
  }

  @Override
  public void close() {}
}
