package io.phasegate.internal.redis;

import io.lettuce.core.RedisClient;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.ReplicaStart;
import io.phasegate.internal.spi.CachePrimaries;
import io.phasegate.internal.spi.GrantedBatches;
import io.phasegate.internal.spi.PrimaryLease;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.PrimaryGrant;
import io.phasegate.protocol.VersionCounts;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Groups of one primary with asynchronous replicas. Each is one shard, which its grant locates. */
final class PrimaryCache extends RedisCache implements CachePrimaries {
  private final PrimaryLease lease;
  private final List<PrimaryGroup> groups;
  private final Set<String> formatsAllowedToMiss;

  private PrimaryCache(
      RedisClient client,
      SendBatching batching,
      Environment environment,
      List<PrimaryConfig> configs,
      Set<String> formatsAllowedToMiss) {
    super(
        client,
        batching,
        "primaries " + configs.stream().map(PrimaryConfig::describeDatabase).toList());
    this.formatsAllowedToMiss = formatsAllowedToMiss;
    this.lease = new PrimaryLease(environment, this::adoptGrants);
    this.groups =
        IntStream.range(0, configs.size())
            .mapToObj(
                group -> new PrimaryGroup(client, environment, configs.get(group), lease, group))
            .toList();
  }

  /** Connects to no server until it adopts a grant. */
  static PrimaryCache open(
      List<PrimaryConfig> configs, Set<String> formatsAllowedToMiss, Environment environment) {
    SendBatching batching = new SendBatching();
    return new PrimaryCache(
        createClient(batching), batching, environment, configs, formatsAllowedToMiss);
  }

  /** The grants of another layout name servers for which this process has no credentials. */
  private void adoptGrants() {
    if (hasSameServers(lease.getState())) {
      groups.forEach(PrimaryGroup::adoptGrant);
    }
  }

  @Override
  public int getShardCount() {
    return groups.size();
  }

  @Override
  public int getReplicaCount() {
    return 1;
  }

  @Override
  public Optional<CachePrimaries> findPrimaries() {
    return Optional.of(this);
  }

  @Override
  public PrimaryLease getLease() {
    return lease;
  }

  @Override
  public void adoptState(FleetState state) {
    lease.adoptState(state);
  }

  @Override
  public void checkCacheOnlyFormat(String format) {
    if (!formatsAllowedToMiss.contains(format)) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "a failover can drop the cache-only entries of format=%s; add it to cache.options.formatsAllowedToMiss, or store it in the table"
              .formatted(format));
    }
  }

  @Override
  public CompletableFuture<?> checkGrantedServer(int group, PrimaryGrant grant) {
    return groups.get(group).checkGrantedServer(grant);
  }

  @Override
  public CompletableFuture<Topology> discoverTopology(int group, PrimaryGrant grant) {
    return groups.get(group).discoverTopology(grant);
  }

  @Override
  public CompletableFuture<EntryBatchResponse> runBatch(EntryBatch batch) {
    return checkServers(
        lease.getState(), () -> groups.get(batch.getShard()).batches.runBatch(batch));
  }

  /** A group that is not active fails its link checks, which blocks forward steps. */
  @Override
  <T> CompletableFuture<T> callServer(int shard, Function<CacheServer, CompletableFuture<T>> call) {
    return lease
        .loadState()
        .thenCompose(
            state -> {
              PrimaryGrant grant = PrimaryLease.getGrant(state, shard);
              if (grant.getMode() != PrimaryGrant.Mode.ACTIVE) {
                throw GrantedBatches.createRefusal(shard, grant);
              }
              return checkServers(state, () -> groups.get(shard).callServer(grant, call));
            });
  }

  /** A sealed server may have leases, so a step waits for its fence or for the vacancy. */
  @Override
  CompletableFuture<?> sendFence(int shard, FleetState state) {
    lease.adoptState(state);
    PrimaryGrant grant = PrimaryLease.getGrant(state, shard);
    return grant.getMode() == PrimaryGrant.Mode.VACANT
        ? CompletableFuture.allOf()
        : groups.get(shard).callServer(grant, server -> server.replica.raiseFence(state));
  }

  /** Installs a grant only with a fence that has it. */
  @Override
  public CompletableFuture<Empty> restoreFence(
      int shard, Supplier<CompletableFuture<ReplicaStart>> fenceReader) {
    PrimaryGrant grant = groups.get(shard).getGrant();
    Function<ReplicaStart, ReplicaStart> grantCheck =
        start -> {
          PrimaryGrant fenced = PrimaryLease.getGrant(start.fence(), shard);
          if (fenced.getGrantEpoch() != grant.getGrantEpoch()) {
            throw GrantedBatches.createRefusal(shard, fenced);
          }
          return start;
        };
    return groups
        .get(shard)
        .callServer(
            grant,
            server ->
                server.restoreFence(
                    () -> fenceReader.get().thenApply(grantCheck),
                    lease.getState().getCluster().getId()));
  }

  @Override
  public CompletableFuture<Empty> checkHealth(int shard) {
    return groups.get(shard).checkDiscovery().thenCompose(unused -> super.checkHealth(shard));
  }

  /**
   * A vacant group has no entry, and its next grant has a higher fence. Otherwise every page of the
   * scan runs under one grant.
   */
  @Override
  public CompletableFuture<VersionCounts> countVersions(CountVersionsRequest request) {
    return lease
        .loadState()
        .thenCompose(
            state ->
                PrimaryLease.getGrant(state, request.getShard()).getMode()
                        == PrimaryGrant.Mode.VACANT
                    ? CompletableFuture.completedFuture(
                        VersionCounts.newBuilder().setFenceEpoch(state.getEpoch()).build())
                    : super.countVersions(request));
  }
}
