package io.phasegate.internal.node.http;

import com.google.protobuf.MessageOrBuilder;
import io.javalin.config.RoutesConfig;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.micrometer.core.instrument.MeterRegistry;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.membership.AdminMethods;
import io.phasegate.internal.node.ClusterNode;
import io.phasegate.internal.protocol.HistoryRequest;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The dashboard and its JSON. Every replica serves them, by querying the leader. */
final class CoordinatorRoutes implements AutoCloseable {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);

  private final ClusterSummary cluster;
  private final HttpSecurity security;
  private final ChannelPool channels;
  private final AdminClient admin;
  private final StatusSamples samples = new StatusSamples();
  private final EventLoop loop;

  /** {@code nodeCounts} maps a node kind to its number of nodes in the cluster file. */
  record ClusterSummary(String name, Map<String, Long> nodeCounts) {}

  CoordinatorRoutes(NodeContext context, HttpSecurity security, MeterRegistry registry) {
    cluster =
        new ClusterSummary(
            context.cluster().name(),
            ClusterNode.listNodes(context.cluster()).stream()
                .collect(
                    Collectors.groupingBy(
                        node -> node.kind().getSectionName(), Collectors.counting())));
    this.security = security;
    channels = new ChannelPool(context.transport());
    admin =
        new AdminClient(
            context.environment(), channels, context.cluster(), context.node().id(), QUERY_TIMEOUT);
    loop = context.environment().createEventLoop("http-status");
    FleetGauges gauges = new FleetGauges(registry, context.node().id());
    new StatusPoller(context.environment(), loop, admin, gauges, samples).pollStatus();
  }

  void addRoutes(RoutesConfig routes) {
    routes.get("/api/cluster", this::sendCluster);
    routes.get("/api/status", this::sendStatus);
    routes.get("/api/history", this::sendHistory);
    routes.get("/api/samples", this::sendSamples);
    addAsset(routes, "/", "index.html", "text/html");
    addAsset(routes, "/dashboard.css", "dashboard.css", "text/css");
    addAsset(routes, "/icon.svg", "icon.svg", "image/svg+xml");
    for (String script :
        List.of("dashboard.js", "views.js", "alerts.js", "chart.js", "elements.js")) {
      addAsset(routes, "/" + script, script, "text/javascript");
    }
  }

  private void addAsset(RoutesConfig routes, String path, String fileName, String contentType) {
    routes.get(
        path,
        request -> {
          security.checkRole(request, AdminMethods.GET_STATUS);
          request
              .contentType(contentType)
              .result(
                  Objects.requireNonNull(CoordinatorRoutes.class.getResourceAsStream(fileName)));
        });
  }

  private void sendCluster(Context request) throws IOException {
    security.checkRole(request, AdminMethods.GET_STATUS);
    request.json(cluster);
  }

  private void sendStatus(Context request) throws IOException {
    security.checkRole(request, AdminMethods.GET_STATUS);
    sendMessage(request, admin.getStatus(getFormat(request)));
  }

  private void sendHistory(Context request) throws IOException {
    security.checkRole(request, AdminMethods.GET_HISTORY);
    int maxEntryCount = (int) Math.min(Integer.MAX_VALUE, parseNumber(request, "limit"));
    sendMessage(
        request,
        admin.getHistory(
            HistoryRequest.newBuilder()
                .setFormat(getFormat(request))
                .setMaxEntryCount(maxEntryCount)
                .build()));
  }

  private void sendSamples(Context request) throws IOException {
    security.checkRole(request, AdminMethods.GET_STATUS);
    request.json(samples.listSamplesAfter(parseNumber(request, "afterMillis")));
  }

  /** Holds no thread while there is no leader, so that health checks are still answered. */
  private void sendMessage(
      Context request, CompletableFuture<? extends MessageOrBuilder> response) {
    request.contentType(ContentType.APPLICATION_JSON);
    request.future(
        () ->
            response.thenAcceptAsync(
                message -> request.result(AdminJson.toJson(message).toString()), loop));
  }

  private static String getFormat(Context request) {
    return Objects.requireNonNullElse(request.queryParam("format"), "");
  }

  /** Returns the value of a query parameter, or 0 if it is absent. */
  private static long parseNumber(Context request, String parameter) {
    String text = Objects.requireNonNullElse(request.queryParam(parameter), "0");
    if (!text.matches("[0-9]{1,18}")) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          parameter + "=" + text + " is not a number of up to 18 digits");
    }
    return Long.parseLong(text);
  }

  @Override
  public void close() {
    loop.close();
    channels.close();
  }
}
