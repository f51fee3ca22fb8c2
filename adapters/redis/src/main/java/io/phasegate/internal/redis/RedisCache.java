package io.phasegate.internal.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.SocketOptions;
import io.lettuce.core.TimeoutOptions;
import io.lettuce.core.codec.Base16;
import io.lettuce.core.resource.ClientResources;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.ReplicaStart;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.protocol.AdmitProcessRequest;
import io.phasegate.protocol.CacheReplicaMap;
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
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RepairRecordRequest;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.SplitRangeRequest;
import io.phasegate.protocol.SplitRangeResponse;
import io.phasegate.protocol.VersionCounts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** A cache on Redis or Valkey. A subclass decides which server holds each shard. */
abstract class RedisCache implements CacheStore {
  static final Duration TIMEOUT = Duration.ofSeconds(3);

  /**
   * A server also runs the commands that have timed out. With more pending than it runs within the
   * timeout, every retry would time out as well, and it would never catch up.
   */
  private static final int MAX_PENDING_COMMAND_COUNT = 2_048;

  private static final Empty EMPTY = Empty.getDefaultInstance();

  private final RedisClient client;
  private final SendBatching batching;
  private final String serversDigest;

  /** The cluster of the last fence that this process has sent, or 0. */
  private volatile long clusterId;

  /** {@code layout} names the servers and their order. */
  RedisCache(RedisClient client, SendBatching batching, String layout) {
    this.client = client;
    this.batching = batching;
    this.serversDigest = Base16.digest(layout.getBytes(UTF_8));
  }

  /** Runs {@code call} on the server that now holds {@code shard}, or fails if none does. */
  abstract <T> CompletableFuture<T> callServer(
      int shard, Function<CacheServer, CompletableFuture<T>> call);

  /** Implements {@link #raiseFence}. */
  abstract CompletableFuture<?> sendFence(int shard, FleetState state);

  final boolean hasSameServers(FleetState state) {
    String expectedDigest = state.getCluster().getCacheServersDigest();
    return expectedDigest.isEmpty() || expectedDigest.equals(serversDigest);
  }

  /** Runs {@code call}, unless the cluster of {@code state} has other servers. */
  final <T> CompletableFuture<T> checkServers(
      FleetState state, Supplier<CompletableFuture<T>> call) {
    return hasSameServers(state)
        ? call.get()
        : CompletableFuture.failedFuture(
            new PhasegateException(
                ErrorCode.CLUSTER_MISMATCH,
                "the secret references in cache.options name other servers, or another order, than the coordinator's"));
  }

  static RedisClient createClient(SendBatching batching) {
    RedisClient client =
        RedisClient.create(
            ClientResources.builder()
                .ioThreadPoolSize(2)
                .computationThreadPoolSize(2)
                .nettyCustomizer(batching)
                .build());
    // Lettuce's own reconnection would send buffered calls to a restarted server with the old run
    // ID.
    client.setOptions(
        ClientOptions.builder()
            .autoReconnect(false)
            .requestQueueSize(MAX_PENDING_COMMAND_COUNT)
            .socketOptions(SocketOptions.builder().connectTimeout(TIMEOUT).keepAlive(true).build())
            .timeoutOptions(TimeoutOptions.enabled(TIMEOUT))
            .build());
    return client;
  }

  @Override
  public List<String> getNodeIds(int shard) {
    return List.of();
  }

  @Override
  public String getServersDigest() {
    return serversDigest;
  }

  @Override
  public void adoptReplicaMap(CacheReplicaMap replicaMap) {
    // Its addresses are those of built-in nodes, and its grants arrive with their state.
  }

  @Override
  public void scheduleSend(int shard, Runnable task) {
    batching.scheduleTask(shard / getReplicaCount(), task);
  }

  @Override
  public CompletableFuture<Empty> checkHealth(int shard) {
    return callServer(shard, server -> server.checkHealth(clusterId));
  }

  @Override
  public CompletableFuture<Empty> checkLink(int shard) {
    return runUnfenced(shard, new FunctionCall("check_link")).thenApply(reply -> EMPTY);
  }

  @Override
  public CompletableFuture<Empty> announceSession(int shard, MemberIdentity identity) {
    return runUnfenced(
            shard,
            new FunctionCall("announce_session")
                .addIdentifier(identity.getSessionId())
                .addMessage(identity))
        .thenApply(reply -> EMPTY);
  }

  @Override
  public CompletableFuture<List<MemberIdentity>> drainAnnouncedSessions(int shard) {
    return runUnfenced(shard, new FunctionCall("drain_sessions"))
        .thenApply(
            reply -> {
              List<MemberIdentity> identities = new ArrayList<>();
              while (reply.hasRemaining()) {
                identities.add(reply.readMessage(MemberIdentity.parser()));
              }
              return identities;
            });
  }

  private CompletableFuture<FunctionReply> runUnfenced(int shard, FunctionCall call) {
    return callServer(shard, server -> server.replica.runUnfenced(call));
  }

  @Override
  public final CompletableFuture<Empty> raiseFence(RaiseFenceRequest request) {
    clusterId = request.getState().getCluster().getId();
    return sendFence(request.getShard(), request.getState()).thenApply(unused -> EMPTY);
  }

  @Override
  public CompletableFuture<Empty> restoreFence(
      int shard, Supplier<CompletableFuture<ReplicaStart>> fenceReader) {
    return callServer(shard, server -> server.restoreFence(fenceReader, clusterId));
  }

  @Override
  public CompletableFuture<VersionCounts> countVersions(CountVersionsRequest request) {
    return callServer(
        request.getShard(),
        server -> EntryScans.countVersions(server.replica, request.getFormat()));
  }

  @Override
  public CompletableFuture<ConfirmProposalResponse> confirmProposal(
      ConfirmProposalRequest request) {
    return callServer(request.getShard(), server -> server.replica.readFence())
        .thenApply(
            fence -> {
              ClusterIdentities.checkStore(fence, request.getProposedState().getCluster().getId());
              return ConfirmProposalResponse.getDefaultInstance();
            });
  }

  @Override
  public CompletableFuture<FleetState> admitProcess(AdmitProcessRequest request) {
    return CompletableFuture.failedFuture(
        new PhasegateException(
            ErrorCode.FAILED_PRECONDITION,
            "a cache server has no durable state in which to record a process"));
  }

  @Override
  public CompletableFuture<SplitRangeResponse> splitRange(SplitRangeRequest request) {
    // A server has one thread, which one worker's pipelined calls already saturate.
    return CompletableFuture.completedFuture(
        SplitRangeResponse.newBuilder().addRanges(request.getRange()).build());
  }

  @Override
  public CompletableFuture<ScanResponse> scanRecords(ScanRequest request) {
    return callServer(
        request.getShard(), server -> EntryScans.scanRecords(server.replica, request));
  }

  @Override
  public CompletableFuture<ConvertResponse> convertRecords(ConvertRequest request) {
    return callServer(request.getShard(), server -> server.convertRecords(request));
  }

  @Override
  public CompletableFuture<InspectRecordResponse> inspectRecord(InspectRecordRequest request) {
    InspectRecordResponse.Builder response =
        InspectRecordResponse.newBuilder().setKey(request.getLocator().toStringUtf8());
    return callServer(
            request.getShard(),
            server ->
                EntryScans.readRecord(server.replica, request.getFormat(), request.getLocator()))
        .thenApply(scanned -> scanned.map(response::setRecord).orElse(response).build());
  }

  @Override
  public CompletableFuture<Empty> repairRecord(RepairRecordRequest request) {
    return callServer(request.getShard(), server -> server.repairRecord(request));
  }

  @Override
  public void close() {
    closeClient(client);
  }

  static void closeClient(RedisClient client) {
    client
        .shutdownAsync()
        .whenComplete(
            (unused, error) ->
                client.getResources().shutdown(0, TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
  }
}
