package io.phasegate.internal.node.http;

import io.javalin.Javalin;
import io.javalin.config.JavalinConfig;
import io.javalin.config.RoutesConfig;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.javalin.util.JavalinException;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.NodeService;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;

/** Serves a node's {@code httpPort}. No request changes any state. */
public final class NodeHttpServer implements AutoCloseable {
  private static final int MIN_THREAD_COUNT = 2;
  private static final int MAX_THREAD_COUNT = 8;
  private static final String METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final PrometheusMeterRegistry registry;
  private final NodeConfig node;
  private final NodeService service;
  private final HttpSecurity security;
  private final @Nullable CoordinatorRoutes coordinatorRoutes;
  private final Javalin server;

  private NodeHttpServer(
      NodeContext context, Role role, NodeService service, PrometheusMeterRegistry registry) {
    this.registry = registry;
    this.node = context.node();
    this.service = service;
    security = new HttpSecurity(context.cluster().tlsDirectory(), role);
    coordinatorRoutes =
        role == Role.COORDINATOR ? new CoordinatorRoutes(context, security, registry) : null;
    server = Javalin.create(this::configureServer);
  }

  /** Starts listening, and exports the meters of {@code registry}. */
  public static NodeHttpServer start(
      NodeContext context, Role role, NodeService service, PrometheusMeterRegistry registry) {
    NodeHttpServer http = new NodeHttpServer(context, role, service, registry);
    http.registerProcessMeters(context.getDataDirectory());
    try {
      http.server.start();
      return http;
    } catch (JavalinException e) {
      http.close();
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "nodeId=%s cannot listen on httpPort=%d: %s"
              .formatted(http.node.id(), http.node.httpPort(), e.getCause()));
    }
  }

  private void registerProcessMeters(Path dataDirectory) {
    Gauge.builder("phasegate.node.ready", () -> service.findUnreadyReason().isEmpty() ? 1 : 0)
        .register(registry);
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    if (Files.isDirectory(dataDirectory)) {
      new DiskSpaceMetrics(dataDirectory.toFile()).bindTo(registry);
    }
  }

  private void configureServer(JavalinConfig config) {
    config.startup.showJavalinBanner = false;
    config.startup.showOldJavalinVersionWarning = false;
    config.startup.startupWatcherEnabled = false;
    config.http.prefer405over404 = true;
    config.jetty.threadPool = new QueuedThreadPool(MAX_THREAD_COUNT, MIN_THREAD_COUNT);
    config.jetty.addConnector(
        (jetty, configuration) -> {
          ServerConnector connector =
              new ServerConnector(
                  jetty,
                  /* acceptors= */ 0,
                  /* selectors= */ 1,
                  security.createConnectionFactories(configuration));
          connector.setHost(node.address().host());
          connector.setPort(node.httpPort());
          return connector;
        });
    addRoutes(config.routes);
  }

  private void addRoutes(RoutesConfig routes) {
    routes.before(security::checkHostHeader);
    routes.before(
        request ->
            request
                .header("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
                .header("X-Content-Type-Options", "nosniff")
                .header("Cache-Control", "no-store"));
    routes.exception(PhasegateException.class, NodeHttpServer::sendError);
    routes.get(
        "/metrics", request -> request.contentType(METRICS_CONTENT_TYPE).result(registry.scrape()));
    routes.get("/health", request -> request.result("running\n"));
    routes.get("/ready", this::sendReadiness);
    if (coordinatorRoutes != null) {
      coordinatorRoutes.addRoutes(routes);
    }
  }

  private void sendReadiness(Context request) {
    Optional<String> reason = service.findUnreadyReason();
    request
        .status(reason.isEmpty() ? HttpStatus.OK : HttpStatus.SERVICE_UNAVAILABLE)
        .result(reason.orElse("ready") + "\n");
  }

  private static void sendError(PhasegateException error, Context request) {
    HttpStatus status =
        switch (error.getCode()) {
          case INVALID_ARGUMENT, LIMIT_EXCEEDED -> HttpStatus.BAD_REQUEST;
          case PERMISSION_DENIED -> HttpStatus.FORBIDDEN;
          case UNKNOWN_FORMAT -> HttpStatus.NOT_FOUND;
          default ->
              error.isRetryable()
                  ? HttpStatus.SERVICE_UNAVAILABLE
                  : HttpStatus.INTERNAL_SERVER_ERROR;
        };
    request
        .status(status)
        .contentType(ContentType.APPLICATION_JSON)
        .result(AdminJson.toJson(error).toString());
  }

  @Override
  public void close() {
    server.stop();
    if (coordinatorRoutes != null) {
      coordinatorRoutes.close();
    }
    registry.close();
  }
}
