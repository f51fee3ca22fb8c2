package io.phasegate.internal.spi;

import io.phasegate.protocol.PrimaryGrant;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The part of a cache whose groups are each one external primary with asynchronous replicas. The
 * servers decide which is the primary, and a {@link PrimaryGrant} decides whether it may answer.
 */
public interface CachePrimaries {
  /**
   * What a server reports about itself.
   *
   * @param replicationId a replica reports that of its primary
   * @param previousReplicationId the history that its data continues with no full resynchronization
   */
  record ServerStatus(
      String address,
      String runId,
      boolean isPrimary,
      String replicationId,
      String previousReplicationId) {}

  /** A group's usable primary, and some of the other servers. */
  record Topology(ServerStatus primary, List<ServerStatus> otherServers) {}

  PrimaryLease getLease();

  /** Throws FAILED_PRECONDITION unless a failover may drop cache-only entries of {@code format}. */
  void checkCacheOnlyFormat(String format);

  /** Fails unless the server of {@code grant} still accepts writes under its replication ID. */
  CompletableFuture<?> checkGrantedServer(int group, PrimaryGrant grant);

  /**
   * Finds the current primary, or fails if there is no usable one. If that continues the history of
   * {@code grant}, the result includes the granted server wherever it answers, unless it may have
   * loaded a snapshot since the grant.
   */
  CompletableFuture<Topology> discoverTopology(int group, PrimaryGrant grant);
}
