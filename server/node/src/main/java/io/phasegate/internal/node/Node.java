package io.phasegate.internal.node;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.node.http.NodeHttpServer;
import io.phasegate.internal.rpc.Listener;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.NodeService;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.Transport;
import io.phasegate.rpc.netty.NettyTransport;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node that serves its address from this JVM. */
public final class Node implements AutoCloseable {
  private static final Duration READINESS_POLL_INTERVAL = Duration.ofMillis(50);

  private final Transport transport;
  private final NodeService service;
  private final Listener listener;
  private final @Nullable NodeHttpServer httpServer;
  private final CompletableFuture<PhasegateException> termination;

  private Node(
      Transport transport,
      NodeService service,
      Listener listener,
      @Nullable NodeHttpServer httpServer,
      CompletableFuture<PhasegateException> termination) {
    this.termination = termination;
    this.transport = transport;
    this.service = service;
    this.listener = listener;
    this.httpServer = httpServer;
  }

  /** Starts the service of {@code node} and listens on its address and its HTTP port. */
  public static Node start(ClusterConfig cluster, ClusterNode node, Environment environment) {
    return start(cluster, node, environment, transport -> {});
  }

  /** Starts a node whose transport {@code transportCustomizer} receives before its first use. */
  public static Node start(
      ClusterConfig cluster,
      ClusterNode node,
      Environment environment,
      Consumer<NettyTransport> transportCustomizer) {
    Role role = NodeContext.getRole(cluster, node.config());
    // Fewer threads handle the same messages in larger batches.
    int maxIoThreadCount =
        switch (node.kind()) {
          case TABLE, QUEUE -> 1;
          // The cache also runs its commands on these threads.
          case CACHE -> 8;
          // A step is limited by the leader's writes to every member's socket.
          case COORDINATOR -> 8;
          default -> 4;
        };
    int ioThreadCount = Math.min(maxIoThreadCount, (environment.getProcessorCount() + 1) / 2);
    NettyTransport transport =
        node.kind() == NodeKind.RELAY
            ? NettyTransport.createForRelay(cluster, environment.getProcessorCount())
            : NettyTransport.create(cluster, role, ioThreadCount);
    transportCustomizer.accept(transport);
    NodeService service = null;
    Listener listener = null;
    try {
      PrometheusMeterRegistry meters =
          node.config().httpPort() == 0
              ? null
              : new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
      NodeContext context =
          meters == null
              ? new NodeContext(cluster, node.config(), environment, transport)
              : new NodeContext(
                  cluster,
                  node.config(),
                  environment,
                  transport,
                  new RpcHandlers(),
                  meters,
                  new CompletableFuture<>());
      service = IdentifiedService.start(context, node);
      listener = transport.listen(node.config().address(), context.handlers());
      NodeHttpServer httpServer =
          meters == null ? null : NodeHttpServer.start(context, role, service, meters);
      return new Node(transport, service, listener, httpServer, context.termination());
    } catch (RuntimeException e) {
      if (listener != null) {
        listener.close();
      }
      if (service != null) {
        service.close();
      }
      transport.close();
      throw e;
    }
  }

  /**
   * Blocks until the node can serve requests. {@code reasonListener} gets each new reason why not.
   */
  public void waitUntilReady(Consumer<String> reasonListener) throws InterruptedException {
    Optional<String> previousReason = Optional.empty();
    for (Optional<String> reason = service.findUnreadyReason();
        reason.isPresent();
        reason = service.findUnreadyReason()) {
      if (termination.isDone()) {
        throw termination.join();
      }
      if (!reason.equals(previousReason)) {
        reasonListener.accept(reason.get());
        previousReason = reason;
      }
      Thread.sleep(READINESS_POLL_INTERVAL.toMillis());
    }
  }

  /**
   * Blocks until the node can no longer run in its cluster, and returns the reason. {@code
   * readinessListener} gets each change of the unready reason, which is empty while it is ready.
   */
  public PhasegateException monitorReadiness(Consumer<Optional<String>> readinessListener)
      throws InterruptedException {
    Optional<String> previousReason = Optional.of(PidFile.STARTING);
    while (!termination.isDone()) {
      Optional<String> reason = service.findUnreadyReason();
      if (!reason.equals(previousReason)) {
        readinessListener.accept(reason);
        previousReason = reason;
      }
      Thread.sleep(READINESS_POLL_INTERVAL.toMillis());
    }
    return awaitTermination();
  }

  /** Blocks until the node can no longer run in its cluster, and returns the reason. */
  public PhasegateException awaitTermination() {
    return termination.join();
  }

  @Override
  public void close() {
    if (httpServer != null) {
      httpServer.close();
    }
    listener.close();
    service.close();
    transport.close();
  }
}
