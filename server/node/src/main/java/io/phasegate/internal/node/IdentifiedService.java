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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's service with the node's cluster identity. The identity comes from the data directory,
 * and is confirmed or first learned from the coordinator's leader, never from another peer.
 */
final class IdentifiedService implements NodeService {
  private static final Logger LOGGER = LoggerFactory.getLogger(IdentifiedService.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  private final NodeContext context;
  private final NodeService service;
  private final @Nullable IdentityFile file;
  private final ClusterIdentity initialIdentity;
  private final WorkerPool worker;
  private volatile @Nullable String failureReason;
  private @Nullable CompletableFuture<ClusterDescription> discovery;
  private boolean closed;

  private IdentifiedService(NodeContext context, ClusterNode node) {
    this.context = context;
    worker = context.environment().createWorkerPool("identity", 1);
    if (node.kind() == NodeKind.COORDINATOR) {
      StoreConnector.checkStores(context.cluster());
    }
    file = node.kind().isDurable() ? new IdentityFile(context.cluster(), node) : null;
    initialIdentity =
        ClusterIdentities.createIdentity(
            context.cluster(), file == null ? 0 : file.claimDirectory());
    context.transport().setIdentity(new LocalIdentity(initialIdentity, false));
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
    service = node.kind().startService(context);
  }

  /** Starts the service, or throws CLUSTER_MISMATCH before it has opened any data. */
  static NodeService start(NodeContext context, ClusterNode node) {
    IdentifiedService identified = new IdentifiedService(context, node);
    identified.queryLeader();
    return identified;
  }

  @Override
  public Optional<String> findUnreadyReason() {
    return Optional.ofNullable(failureReason).or(service::findUnreadyReason);
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      if (discovery != null) {
        discovery.cancel(false);
      }
    }
    worker.close();
    service.close();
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
    context.transport().setIdentity(new LocalIdentity(identity, true));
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
