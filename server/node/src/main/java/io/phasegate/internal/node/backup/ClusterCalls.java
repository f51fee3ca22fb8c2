package io.phasegate.internal.node.backup;

import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.config.Placement;
import io.phasegate.internal.consensus.BackupMethods;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.protocol.GetPlacementRequest;
import io.phasegate.internal.protocol.LeaderProbeRequest;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.LeaderMethods;
import io.phasegate.internal.rpc.PlacementMethods;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Calls single replicas for a backup. A LeaderClient would not do, because the later calls of a
 * pause or an export must reach the node that got the first.
 *
 * @param retryTimeout how long a failed step is repeated
 */
record ClusterCalls(
    Environment environment,
    ChannelPool channels,
    AdminClient admin,
    ClusterConfig cluster,
    Duration retryTimeout) {
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_JITTER_MILLIS = 500;

  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callNode(
      NodeConfig node, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return channels.getChannel(node.address()).call(method, request, timeout);
  }

  /** Returns the coordinator's committed placement of the table and the queue. */
  CompletableFuture<PlacementMap> readPlacement() {
    return Futures.collectResults(
            ReplicaGroup.listDurableStores(cluster).stream()
                .map(kind -> GetPlacementRequest.newBuilder().setStore(kind).setNeedsLeader(true))
                .map(request -> admin.call(PlacementMethods.GET, request.build()))
                .toList())
        .thenApply(
            maps -> {
              PlacementMap.Builder merged = PlacementMap.newBuilder();
              maps.forEach(merged::mergeFrom);
              channels.getPlacement().merge(merged.build());
              return merged.build();
            });
  }

  /** Returns the replicas of {@code group} in the latest placement that was read. */
  List<NodeConfig> listReplicas(ReplicaGroup group) {
    Placement placement = channels.getPlacement().getPlacement(cluster);
    return group.listReplicas(cluster, placement);
  }

  /** Returns the replica that answers a probe. A failure reads the placement for the next call. */
  CompletableFuture<NodeConfig> findLeader(ReplicaGroup group) {
    LeaderProbeRequest probe = LeaderProbeRequest.newBuilder().setGroupId(group.groupId()).build();
    CompletableFuture<NodeConfig> leader = new CompletableFuture<>();
    List<NodeConfig> replicas = listReplicas(group);
    Futures.whenAllComplete(
            replicas.stream()
                .map(
                    node ->
                        callNode(node, LeaderMethods.PROBE, probe, CALL_TIMEOUT)
                            .thenRun(() -> leader.complete(node)))
                .toList())
        .exceptionallyCompose(
            error ->
                leader.isDone() ? CompletableFuture.allOf() : readPlacement().thenRun(() -> {}))
        .whenComplete(
            (unused, error) ->
                leader.completeExceptionally(
                    new PhasegateException(
                        ErrorCode.UNAVAILABLE,
                        "none of nodes=%s answers as the leader"
                            .formatted(replicas.stream().map(NodeConfig::id).toList()))));
    return leader;
  }

  /** Repeats {@code step} after retryable failures, until {@link #retryTimeout} after the first. */
  <T> CompletableFuture<T> runWithRetries(Supplier<CompletableFuture<T>> step) {
    return step.get()
        .exceptionallyCompose(
            error ->
                retryStep(step, error, environment.getMonotonicNanos() + retryTimeout.toNanos()));
  }

  /** The jitter separates the pauses of two concurrent backups. */
  private <T> CompletableFuture<T> retryStep(
      Supplier<CompletableFuture<T>> step, Throwable error, long deadlineNanos) {
    if (!PhasegateException.from(error).isRetryable()
        || environment.getMonotonicNanos() - deadlineNanos >= 0) {
      return CompletableFuture.failedFuture(error);
    }
    Duration delay =
        BackupMethods.MIN_PAUSE_INTERVAL.plusMillis(
            Math.floorMod(environment.nextRandomLong(), MAX_JITTER_MILLIS));
    return Futures.createDelay(environment, delay)
        .thenCompose(unused -> step.get())
        .exceptionallyCompose(nextError -> retryStep(step, nextError, deadlineNanos));
  }
}
