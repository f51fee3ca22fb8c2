package io.phasegate.internal.node;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.config.RestoreIdentities;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.node.backup.RestoreFile;
import io.phasegate.internal.node.backup.RestoreSurvey;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.protocol.RestoreIdentity;
import io.phasegate.protocol.RestoreIdentity.State;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Obtains and stores the {@link RestoreIdentity} of a restored or empty node. The hosts of a
 * restore share only the backup, so its coordinators choose what tells it from another restore of
 * that backup. Thread-safe.
 */
final class RestoreResolver implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** An identity stays unknown for as long as a rolling upgrade from release 0.4.0 takes. */
  private static final Duration SLOW_POLL_INTERVAL = Duration.ofSeconds(5);

  private static final int MAX_FAST_POLL_COUNT = 150;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private final NodeContext context;
  private final boolean isCoordinator;
  private final Executor worker;
  private final Runnable resolutionListener;
  private final RestoreFile file;

  /** The directory has data, but no identity. */
  private final boolean isUnrecorded;

  private final AtomicInteger pollCount = new AtomicInteger();
  private final ChannelPool channels;
  private volatile RestoreIdentity identity;
  private volatile String waitReason = "waiting for the restored coordinators";
  private volatile boolean hasLeaderAnswered;
  private volatile boolean closed;

  /** {@code resolutionListener} runs on {@code worker} when the identity has become known. */
  RestoreResolver(
      NodeContext context, boolean isCoordinator, Executor worker, Runnable resolutionListener) {
    this.context = context;
    this.isCoordinator = isCoordinator;
    this.worker = worker;
    this.resolutionListener = resolutionListener;
    file = new RestoreFile(new SystemDisk(), context.getDataDirectory());
    channels = new ChannelPool(context.transport());
    Optional<RestoreIdentity> stored = file.readIdentity();
    isUnrecorded = stored.isEmpty();
    identity = stored.orElse(RestoreIdentities.UNKNOWN);
    context
        .handlers()
        .register(
            RestoreSurvey.GET_IDENTITY,
            (peer, request) -> CompletableFuture.completedFuture(identity));
  }

  RestoreIdentity getIdentity() {
    return identity;
  }

  boolean isPending() {
    return identity.getState() == State.PENDING;
  }

  /** Returns why the node is pending. */
  String getWaitReason() {
    return waitReason;
  }

  /** Surveys the coordinators until the identity is known. */
  void resolveIdentity() {
    if (closed || !(isPending() || identity.getState() == State.UNKNOWN)) {
      return;
    }
    // A leader has heard from every store, so only later surveys are complete.
    boolean maySurveyStores = isCoordinator && hasLeaderAnswered;
    queryNodes(context.cluster().coordinator().nodes())
        .thenCompose(
            survey ->
                isPending()
                    ? CompletableFuture.completedFuture(resolvePending(survey))
                    : resolveUnknown(survey, maySurveyStores))
        .thenAcceptAsync(result -> result.ifPresent(this::adoptIdentity), worker)
        .whenComplete(
            (unused, error) -> {
              if (error != null) {
                waitReason = String.valueOf(PhasegateException.from(error).getMessage());
              }
              boolean isSlow = !isPending() && pollCount.incrementAndGet() > MAX_FAST_POLL_COUNT;
              context
                  .environment()
                  .schedule(isSlow ? SLOW_POLL_INTERVAL : POLL_INTERVAL, this::resolveIdentity);
            });
  }

  /** Ends the restore, so that a later one of the same backup cannot join it. May block. */
  synchronized void recordLeaderAnswer() {
    hasLeaderAnswered = true;
    if (identity.getState() == State.OPEN) {
      storeIdentity(identity);
    }
  }

  private Optional<RestoreIdentity> resolvePending(RestoreSurvey coordinators) {
    waitReason =
        coordinators
            .addAnswer(context.node().id(), identity)
            .describeConflict()
            .orElse(
                "waiting for a majority of the coordinators to start with "
                    + RestoreIdentities.describeData(identity));
    return coordinators.resolvePending(identity, isCoordinator);
  }

  /** Coordinators that are all empty belong to a new cluster, or have lost their disks. */
  private CompletableFuture<Optional<RestoreIdentity>> resolveUnknown(
      RestoreSurvey coordinators, boolean maySurveyStores) {
    if (!coordinators.hasMajority()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    if (!coordinators.areAllUnknown() || !maySurveyStores) {
      return CompletableFuture.completedFuture(coordinators.findCommonIdentity());
    }
    return queryNodes(
            Stream.of(NodeKind.TABLE, NodeKind.QUEUE)
                .flatMap(kind -> kind.getNodes(context.cluster()).stream())
                .toList())
        .thenApply(
            stores ->
                stores.areAllUnknown()
                    ? Optional.of(RestoreFile.UNRESTORED)
                    : stores.findCommonIdentity());
  }

  private CompletableFuture<RestoreSurvey> queryNodes(List<NodeConfig> nodes) {
    return RestoreSurvey.queryNodes(channels, nodes, CALL_TIMEOUT);
  }

  private void adoptIdentity(RestoreIdentity resolved) {
    if (!closed) {
      // Data from before an unfinished restore has missed it.
      storeIdentity(
          isUnrecorded && resolved.getState() == State.OPEN ? RestoreFile.UNRESTORED : resolved);
      channels.close();
      resolutionListener.run();
    }
  }

  private synchronized void storeIdentity(RestoreIdentity resolved) {
    RestoreIdentity next =
        resolved.getState() == State.OPEN && hasLeaderAnswered
            ? resolved.toBuilder().setState(State.CLOSED).build()
            : resolved;
    file.writeIdentity(next);
    identity = next;
  }

  @Override
  public void close() {
    closed = true;
    channels.close();
  }
}
