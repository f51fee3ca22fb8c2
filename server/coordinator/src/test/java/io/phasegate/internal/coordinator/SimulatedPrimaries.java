package io.phasegate.internal.coordinator;

import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.ReplicaStart;
import io.phasegate.internal.spi.CachePrimaries;
import io.phasegate.internal.spi.CachePrimaries.ServerStatus;
import io.phasegate.internal.spi.CachePrimaries.Topology;
import io.phasegate.internal.spi.PrimaryLease;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.PrimaryGrant;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.SplitRangeRequest;
import io.phasegate.protocol.SplitRangeResponse;
import io.phasegate.protocol.VersionCounts;
import io.phasegate.simulator.StubStore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One cache group of a primary with replicas, which has a topology and no entries. */
final class SimulatedPrimaries {
  static final ServerStatus FIRST_PRIMARY = new ServerStatus("a:6379", "run-a", true, "term-1", "");

  Topology topology = new Topology(FIRST_PRIMARY, List.of());

  /** The servers answer a check once this completes. */
  CompletableFuture<Void> resumption = CompletableFuture.allOf();

  long installedGrantEpoch;

  FencedStore openCache(Environment environment) {
    return new Cache(new PrimaryLease(environment, () -> {}));
  }

  private final class Cache extends StubStore implements CacheStore, CachePrimaries {
    private final PrimaryLease lease;

    Cache(PrimaryLease lease) {
      this.lease = lease;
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
    public CompletableFuture<?> checkGrantedServer(int group, PrimaryGrant grant) {
      return resumption.copy();
    }

    @Override
    public CompletableFuture<Topology> discoverTopology(int group, PrimaryGrant grant) {
      return resumption.thenApply(unused -> topology);
    }

    @Override
    public CompletableFuture<Empty> restoreFence(
        int shard, Supplier<CompletableFuture<ReplicaStart>> fenceReader) {
      if (installedGrantEpoch == PrimaryLease.getGrant(lease.getState(), shard).getGrantEpoch()) {
        return CompletableFuture.completedFuture(Empty.getDefaultInstance());
      }
      return fenceReader
          .get()
          .thenApply(
              start -> {
                installedGrantEpoch = PrimaryLease.getGrant(start.fence(), shard).getGrantEpoch();
                return Empty.getDefaultInstance();
              });
    }

    @Override
    public CompletableFuture<Empty> raiseFence(RaiseFenceRequest request) {
      return CompletableFuture.completedFuture(Empty.getDefaultInstance());
    }

    @Override
    public int getShardCount() {
      return 1;
    }

    @Override
    public int getReplicaCount() {
      return 1;
    }

    @Override
    public void adoptReplicaMap(CacheReplicaMap replicaMap) {}

    @Override
    public void checkCacheOnlyFormat(String format) {}

    @Override
    public CompletableFuture<EntryBatchResponse> runBatch(EntryBatch batch) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<VersionCounts> countVersions(CountVersionsRequest request) {
      return CompletableFuture.completedFuture(VersionCounts.getDefaultInstance());
    }

    @Override
    public CompletableFuture<SplitRangeResponse> splitRange(SplitRangeRequest request) {
      throw new UnsupportedOperationException();
    }
  }
}
