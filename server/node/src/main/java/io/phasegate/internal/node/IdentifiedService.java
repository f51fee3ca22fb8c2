package io.phasegate.internal.node;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.membership.ClusterDiscovery;
import io.phasegate.internal.protocol.ClusterDescription;
import io.phasegate.internal.rpc.LocalIdentity;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.NodeService;
import io.phasegate.protocol.ClusterIdentity;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.store.driver.StoreConnector;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's service with the node's cluster identity. The identity comes from the data directory,
 * and is confirmed or first learned from the coordinator's leader, never from another peer. A
 * restored node starts its service once it has the identity of the restore.
 */
final class IdentifiedService implements NodeService {
  private static final Logger LOGGER = LoggerFactory.getLogger(IdentifiedService.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  private final NodeContext context;
  private final NodeKind kind;
  private final @Nullable RestoreResolver restore;
  private final @Nullable IdentityFile file;
  private final ClusterIdentity initialIdentity;
  private final WorkerPool worker;
  private volatile @Nullable NodeService service;
  private volatile @Nullable String failureReason;
  private @Nullable ClusterIdentity confirmedIdentity;
  private @Nullable CompletableFuture<ClusterDescription> discovery;
  private boolean closed;

  private IdentifiedService(NodeContext context, ClusterNode node) {
    this.context = context;
    this.kind = node.kind();
    worker = context.environment().createWorkerPool("identity", 1);
    if (node.kind() == NodeKind.COORDINATOR) {
      StoreConnector.checkStores(context.cluster());
    }
    file = node.kind().isDurable() ? new IdentityFile(context.cluster(), node) : null;
    initialIdentity =
        ClusterIdentities.createIdentity(
            context.cluster(), file == null ? 0 : file.claimDirectory());
    restore =
        file == null
            ? null
            : new RestoreResolver(
                context, kind == NodeKind.COORDINATOR, worker, this::handleResolution);
    publishIdentity();
    if (node.kind().isDurable()) {
      if (CopyDetector.predatesDetection(context.getDataDirectory())) {
        StoreConnector.checkUpgrade(context.cluster());
      }
      CopyDetector.markIfCopied(
          context.getDataDirectory(),
          task -> context.environment().schedule(RETRY_DELAY, () -> worker.execute(task)));
    }
    if (node.kind() == NodeKind.COORDINATOR) {
      CacheServersFile.replaceServers(context, initialIdentity.getId());
    }
  }

  /** Starts the service, or throws CLUSTER_MISMATCH before it has opened any data. */
  static NodeService start(NodeContext context, ClusterNode node) {
    IdentifiedService identified = new IdentifiedService(context, node);
    RestoreResolver restore = identified.restore;
    if (restore == null || !restore.isPending()) {
      identified.startService();
    }
    if (restore != null) {
      restore.resolveIdentity();
    }
    return identified;
  }

  private synchronized void startService() {
    service = kind.startService(context);
    publishIdentity();
    queryLeader();
  }

  private synchronized void handleResolution() {
    publishIdentity();
    try {
      if (service == null && !closed) {
        startService();
      }
    } catch (RuntimeException e) {
      context.termination().complete(PhasegateException.from(e));
    }
  }

  private synchronized void publishIdentity() {
    ClusterIdentity.Builder identity =
        Objects.requireNonNullElse(confirmedIdentity, initialIdentity).toBuilder();
    if (restore != null) {
      identity.setRestore(restore.getIdentity());
    }
    String waitReason =
        service == null
            ? "nodeId=%s waits for the coordinators of its restore".formatted(context.node().id())
            : null;
    context
        .transport()
        .setIdentity(new LocalIdentity(identity.build(), confirmedIdentity != null, waitReason));
  }

  @Override
  public Optional<String> findUnreadyReason() {
    NodeService started = service;
    return started == null
        ? Optional.of(Objects.requireNonNull(restore).getWaitReason())
        : Optional.ofNullable(failureReason).or(started::findUnreadyReason);
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      if (discovery != null) {
        discovery.cancel(false);
      }
    }
    if (restore != null) {
      restore.close();
    }
    worker.close();
    NodeService started = service;
    if (started != null) {
      started.close();
    }
  }

  private synchronized void queryLeader() {
    if (!closed) {
      discovery =
          ClusterDiscovery.start(
                  context.environment(),
                  context.transport(),
                  context.cluster().coordinator().nodes())
              .getResult();
      discovery
          .thenAcceptAsync(this::confirmIdentity, worker)
          .whenComplete(
              (unused, error) -> {
                if (error != null) {
                  handleFailure(PhasegateException.from(error));
                }
              });
    }
  }

  private synchronized void confirmIdentity(ClusterDescription description) {
    ClusterIdentity identity = description.getIdentity();
    Optional<String> mismatch = ClusterIdentities.findMismatch(identity, initialIdentity);
    if (mismatch.isPresent()) {
      throw new PhasegateException(ErrorCode.CLUSTER_MISMATCH, "it has " + mismatch.get());
    }
    if (file != null && !closed) {
      if (description.getLayoutProvisional()) {
        context.environment().schedule(RETRY_DELAY, this::queryLeader);
      } else {
        file.confirmIdentity(identity.getId());
      }
    }
    if (restore != null && !closed) {
      restore.recordLeaderAnswer();
    }
    confirmedIdentity = identity;
    publishIdentity();
    failureReason = null;
  }

  private synchronized void handleFailure(PhasegateException failure) {
    if (closed) {
      return;
    }
    String reason =
        "the coordinator has not accepted the data directory and cluster file of nodeId=%s: %s"
            .formatted(context.node().id(), failure.getMessage());
    if (!reason.equals(failureReason)) {
      LOGGER.error("{}", reason);
    }
    failureReason = reason;
    context.environment().schedule(RETRY_DELAY, this::queryLeader);
  }
}
