package io.phasegate.internal.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SocketOptions;
import io.lettuce.core.TimeoutOptions;
import io.lettuce.core.codec.Base16;
import io.lettuce.core.resource.ClientResources;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.FenceRules;
import io.phasegate.core.store.ReplicaStart;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.AdmitProcessRequest;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.ConfirmProposalRequest;
import io.phasegate.protocol.ConfirmProposalResponse;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertResponse;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.InspectRecordRequest;
import io.phasegate.protocol.InspectRecordResponse;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RecoveryState;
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
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Replica groups of independent Redis or Valkey servers. */
final class RedisCache implements CacheStore {
  static final Duration TIMEOUT = Duration.ofSeconds(3);

  /**
   * A server also runs the commands that have timed out. With more pending than it runs within the
   * timeout, every retry would time out as well, and it would never catch up.
   */
  private static final int MAX_PENDING_COMMAND_COUNT = 2_048;

  private static final Empty EMPTY = Empty.getDefaultInstance();

  private final RedisClient client;
  private final SendBatching batching;
  private final Environment environment;
  private final int replicaCount;
  private final List<FencedReplica> replicas;
  private final List<EntryCopier> copiers;
  private final List<EntryRepairer> repairers;
  private final List<ContractedEntries> contractedEntries;
  private final List<EntrySweeper> sweepers;
  private final String serversDigest;

  /** That of the cluster's state, or empty. */
  private volatile String expectedServersDigest = "";

  /** The cluster of the last fence that this process has sent, or 0. */
  private volatile long clusterId;

  private RedisCache(
      RedisClient client,
      SendBatching batching,
      Environment environment,
      List<ServerConnection> connections,
      int replicaCount) {
    this.replicaCount = replicaCount;
    List<String> servers = connections.stream().map(ServerConnection::describeDatabase).toList();
    this.serversDigest = Base16.digest((replicaCount + " " + servers).getBytes(UTF_8));
    this.client = client;
    this.batching = batching;
    this.environment = environment;
    this.replicas = connections.stream().map(FencedReplica::new).toList();
    this.sweepers = replicas.stream().map(EntrySweeper::new).toList();
    this.repairers =
        IntStream.range(0, replicas.size())
            .mapToObj(
                shard ->
                    new EntryRepairer(environment, replicas.get(shard), listGroupMembers(shard)))
            .toList();
    this.contractedEntries =
        IntStream.range(0, replicas.size())
            .mapToObj(shard -> new ContractedEntries(replicas.get(shard), listGroupMembers(shard)))
            .toList();
    this.copiers =
        IntStream.range(0, replicas.size())
            .mapToObj(
                shard -> new EntryCopier(environment, replicas.get(shard), listGroupMembers(shard)))
            .toList();
  }

  private List<FencedReplica> listGroupMembers(int shard) {
    int firstShard = shard - shard % replicaCount;
    return replicas.subList(firstShard, firstShard + replicaCount);
  }

  /**
   * Connects, and throws FAILED_PRECONDITION if a server that answers is unsafe or listed twice.
   */
  static RedisCache open(List<List<RedisURI>> groups, Environment environment) {
    SendBatching batching = new SendBatching();
    RedisClient client = createClient(batching);
    ServerRegistry registry = new ServerRegistry();
    List<ServerConnection> connections =
        groups.stream()
            .flatMap(List::stream)
            .map(
                uri ->
                    new ServerConnection(
                        client,
                        RedisURI.builder(uri).withTimeout(TIMEOUT).build(),
                        environment,
                        registry))
            .toList();
    RedisCache cache =
        new RedisCache(client, batching, environment, connections, groups.get(0).size());
    try {
      checkServers(connections);
    } catch (PhasegateException e) {
      cache.close();
      throw e;
    }
    return cache;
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

  private static void checkServers(List<ServerConnection> connections) {

    for (ServerConnection connection : connections) {
      try {
        connection.getRunId().join();
      } catch (CompletionException e) {
        // An unreachable server is checked when it connects.
        if (PhasegateException.from(e).getCode() == ErrorCode.FAILED_PRECONDITION) {
          throw PhasegateException.from(e);
        }
      }
    }
  }

  @Override
  public int getShardCount() {
    return replicas.size();
  }

  @Override
  public int getReplicaCount() {
    return replicaCount;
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
  public void adoptState(FleetState state) {
    expectedServersDigest = state.getCluster().getCacheServersDigest();
  }

  @Override
  public void adoptReplicaMap(CacheReplicaMap replicaMap) {
    // The servers are fixed; a replica map names only built-in nodes.
  }

  @Override
  public void scheduleSend(int shard, Runnable task) {
    batching.scheduleTask(shard / replicaCount, task);
  }

  @Override
  public CompletableFuture<EntryBatchResponse> runBatch(EntryBatch batch) {
    String expectedDigest = expectedServersDigest;
    if (!expectedDigest.isEmpty() && !expectedDigest.equals(serversDigest)) {
      return CompletableFuture.failedFuture(
          new PhasegateException(
              ErrorCode.CLUSTER_MISMATCH,
              "the secret references in cache.options name other servers, or another order, than the coordinator's"));
    }
    return new EntryCommands(
            replicas.get(batch.getShard()), contractedEntries.get(batch.getShard()), batch)
        .runCommands();
  }

  @Override
  public CompletableFuture<Empty> checkHealth(int shard) {
    FencedReplica replica = replicas.get(shard);
    return replica
        .loadState()
        .thenCompose(
            state -> {
              ClusterIdentities.checkStore(state.fence(), clusterId);
              if (state.copying()) {
                throw new PhasegateException(
                    ErrorCode.UNAVAILABLE, copiers.get(shard).describeProgress());
              }
              return replica.runUnfenced(new FunctionCall("check_memory"));
            })
        .thenApply(reply -> EMPTY);
  }

  @Override
  public CompletableFuture<Empty> checkLink(int shard) {
    return replicas
        .get(shard)
        .runUnfenced(new FunctionCall("check_link"))
        .thenApply(reply -> EMPTY);
  }

  @Override
  public CompletableFuture<Empty> announceSession(int shard, MemberIdentity identity) {
    return replicas
        .get(shard)
        .runUnfenced(
            new FunctionCall("announce_session")
                .addIdentifier(identity.getSessionId())
                .addMessage(identity))
        .thenApply(reply -> EMPTY);
  }

  @Override
  public CompletableFuture<List<MemberIdentity>> drainAnnouncedSessions(int shard) {
    return replicas
        .get(shard)
        .runUnfenced(new FunctionCall("drain_sessions"))
        .thenApply(
            reply -> {
              List<MemberIdentity> identities = new ArrayList<>();
              while (reply.hasRemaining()) {
                identities.add(reply.readMessage(MemberIdentity.parser()));
              }
              return identities;
            });
  }

  @Override
  public CompletableFuture<Empty> raiseFence(RaiseFenceRequest request) {
    clusterId = request.getState().getCluster().getId();
    return replicas
        .get(request.getShard())
        .raiseFence(request.getState())
        .thenApply(fence -> EMPTY);
  }

  @Override
  public CompletableFuture<RecoveryState> getRecoveryState(int shard) {
    return replicas
        .get(shard)
        .findFence()
        .thenApply(fence -> RecoveryState.newBuilder().setFence(fence).build());
  }

  @Override
  public CompletableFuture<Empty> restoreFence(
      int shard, Supplier<CompletableFuture<ReplicaStart>> fenceReader) {
    return replicas
        .get(shard)
        .restoreFence(fenceReader, environment.nextRandomLong() | 1)
        .thenApply(
            state -> {
              ClusterIdentities.checkStore(state.fence(), clusterId);
              copiers.get(shard).resumeCopying(state);
              repairers.get(shard).resumeRepair(state);
              sweepers.get(shard).resumeSweeps(state.fence());
              return EMPTY;
            });
  }

  @Override
  public CompletableFuture<VersionCounts> countVersions(CountVersionsRequest request) {
    return EntryScans.countVersions(replicas.get(request.getShard()), request.getFormat());
  }

  @Override
  public CompletableFuture<ConfirmProposalResponse> confirmProposal(
      ConfirmProposalRequest request) {
    return replicas
        .get(request.getShard())
        .readFence()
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
    return EntryScans.scanRecords(replicas.get(request.getShard()), request);
  }

  @Override
  public CompletableFuture<ConvertResponse> convertRecords(ConvertRequest request) {
    return Futures.collectResults(
            replicas
                .get(request.getShard())
                .runOperations(
                    request.getRecordsList().stream()
                        .map(converted -> createConversion(request, converted))
                        .toList()))
        .thenApply(
            replies ->
                ConvertResponse.newBuilder()
                    .setConvertedCount(
                        (int) replies.stream().filter(FunctionReply::readFlag).count())
                    .build());
  }

  private static FencedCall createConversion(ConvertRequest request, ConvertedRecord converted) {
    FunctionCall call =
        FunctionCall.createConversion(
            request.getFormat(),
            converted.getLocator(),
            converted.getExpectedRevision(),
            converted.getExpectedVersion());
    return FencedCall.createWrite(
        call, request.getHeader(), request.getFormat(), converted.getEnvelope());
  }

  @Override
  public CompletableFuture<InspectRecordResponse> inspectRecord(InspectRecordRequest request) {
    InspectRecordResponse.Builder response =
        InspectRecordResponse.newBuilder().setKey(request.getLocator().toStringUtf8());
    return EntryScans.readRecord(
            replicas.get(request.getShard()), request.getFormat(), request.getLocator())
        .thenApply(scanned -> scanned.map(response::setRecord).orElse(response).build());
  }

  @Override
  public CompletableFuture<Empty> repairRecord(RepairRecordRequest request) {
    String key = request.getLocator().toStringUtf8();
    FunctionCall call =
        new FunctionCall("repair_entry")
            .addKey(request.getFormat(), key)
            .addIdentifier(request.getExpectedRevision());
    return (request.hasReplacement()
            ? replicas
                .get(request.getShard())
                .storeEnvelope(
                    call, request.getHeader(), request.getFormat(), request.getReplacement())
            : replicas
                .get(request.getShard())
                .runOperation(call, fence -> FenceRules.checkEpoch(fence, request.getHeader())))
        .thenApply(
            reply -> {
              if (!reply.readFlag()) {
                throw new PhasegateException(
                    ErrorCode.CONFLICT,
                    "key="
                        + key
                        + " does not have expectedRevision="
                        + request.getExpectedRevision());
              }
              return EMPTY;
            });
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
