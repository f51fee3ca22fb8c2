package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.phasegate.client.Phasegate;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.node.ClusterNode;
import io.phasegate.internal.rpc.tls.CertificateAuthority;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpInterfaceTest {
  private static final String COORDINATOR = "coordinator-1";
  private static final Pattern METRIC_NAME = Pattern.compile("\\b[a-z]+(_[a-z0-9]+)+\\b");

  @TempDir private Path directory;
  @AutoClose private TestCluster cluster;
  private HttpClient client = HttpClient.newHttpClient();

  @Test
  void servesSameJsonAsCommandLine() throws Exception {
    cluster = TestCluster.start(directory);
    try (Phasegate oldBuild = cluster.connectClient("web", Ratings.OLD_FORMAT)) {
      cluster.runSuccessfully("start rating --to 2");

      JsonNode status =
          new ObjectMapper().readTree(readBody(COORDINATOR, "/api/status?format=rating", 200));
      assertThat(status.at("/changes/0/change"))
          .isNotEmpty()
          .isEqualTo(cluster.runCommand("status --json").parseJson().at("/changes/0/change"));
      assertThat(readBody(COORDINATOR, "/api/history?format=rating&limit=1", 200))
          .isEqualTo(cluster.runSuccessfully("history rating --limit 1 --json").strip());
      String sessionId = status.at("/changes/0/blockers/0/sessionIds/0").asText();
      assertThat(sessionId).isEqualTo(Long.toHexString(oldBuild.getSessionId()));
      assertThat(cluster.runSuccessfully("members --json"))
          .contains("\"sessionId\":\"" + sessionId);
      assertThat(cluster.runSuccessfully("evict --session " + sessionId)).startsWith("evicted");
    }
  }

  @Test
  void rejectsInvalidRequests() throws Exception {
    cluster = TestCluster.start(directory);
    assertThat(readBody(COORDINATOR, "/api/history?limit=-1", 400)).contains("limit=-1");
    assertThat(readBody(COORDINATOR, "/api/status?format=absent", 404)).contains("UNKNOWN_FORMAT");
    readBody("table-1", "/api/status", 404);
    try (Socket socket =
        new Socket(
            InetAddress.getLoopbackAddress(), cluster.getHttpUri(COORDINATOR, "/").getPort())) {
      socket
          .getOutputStream()
          .write(
              "GET /api/status HTTP/1.0\r\nHost: other.example\r\n\r\n"
                  .getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream())
          .asString(StandardCharsets.UTF_8)
          .contains("403", "host=other.example");
    }
  }

  @Test
  void isHealthyButNotReadyUntilQuorumExists() throws Exception {
    cluster = new TestCluster(directory, 3, "");
    cluster.startNode(COORDINATOR);
    readBody(COORDINATOR, "/health", 200);
    readBody(COORDINATOR, "/ready", 503);
    readBody(COORDINATOR, "/api/status", 503);
    waitForBody(COORDINATOR, "/metrics", "phasegate_coordinator_available 0");

    cluster.startNode("coordinator-2");
    cluster.startNode("coordinator-3");

    for (NodeConfig node : cluster.config.coordinator().nodes()) {
      waitForBody(node.id(), "/ready", "ready");
      waitForBody(node.id(), "/api/status", "\"leaderNodeId\":\"coordinator-");
      waitForBody(node.id(), "/metrics", "phasegate_coordinator_available 1");
    }
  }

  @Test
  void exportsEveryMetricOfAlertRules() throws Exception {
    Set<String> metricNames = new TreeSet<>();
    for (String expression :
        new YAMLMapper()
            .readTree(new File("../examples/monitoring/alerts.yaml"))
            .findValuesAsText("expr")) {
      METRIC_NAME.matcher(expression).results().map(MatchResult::group).forEach(metricNames::add);
    }
    assertThat(metricNames).contains("phasegate_node_ready");
    cluster = TestCluster.start(directory);
    Ratings.writeOldRows(cluster, "3", "four");
    try (Phasegate unused = cluster.connectClient("web", Ratings.NEW_FORMAT)) {
      cluster.runSuccessfully("start rating --to 2");
      waitForBody(
          COORDINATOR,
          "/metrics",
          "phasegate_backfill_quarantined_records{format=\"rating\",target_version=\"2\"} 1");
      cluster.sendStaleWrite("rating", 1);
      // A gauge whose object is only weakly referenced reads NaN after a collection.
      System.gc();
      StringBuilder metrics = new StringBuilder();
      for (ClusterNode node : ClusterNode.listNodes(cluster.config)) {
        metrics.append(readBody(node.getId(), "/metrics", 200));
      }

      assertThat(metricNames)
          .allSatisfy(name -> assertThat(metrics).contains("# TYPE " + name + " "));
      assertThat(metrics)
          .contains("phasegate_store_stale_writes_total 1", "phasegate_store_leader_shards 2")
          .containsPattern("phasegate_cache_used_bytes \\d");

      cluster.runSuccessfully("rollback rating");
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(readBody(COORDINATOR, "/metrics", 200))
                      .contains("phasegate_coordinator_available 1")
                      .doesNotContain("phasegate_change_phase"));
    }
  }

  @Test
  void requiresCertificateAndRoleWithTls() throws Exception {
    cluster = new TestCluster(directory, 1, "tlsDirectory: tls").startAllNodes();
    Path tlsDirectory = cluster.config.tlsDirectory();
    useCertificate(tlsDirectory, "operator");
    waitForBody(COORDINATOR, "/api/status", COORDINATOR);
    readBody(COORDINATOR, "/", 200);

    useCertificate(tlsDirectory, "application");
    readBody("table-1", "/metrics", 200);
    for (String path : List.of("/", "/api/status", "/api/history", "/api/samples")) {
      assertThat(readBody(COORDINATOR, path, 403)).contains("role=APPLICATION");
    }

    useCertificate(cluster.config.tlsDirectory(), "monitor");
    readBody("table-1", "/metrics", 200);
    assertThat(readBody(COORDINATOR, "/api/status", 403)).contains("names no role");

    CertificateAuthority.createCertificates(directory.resolve("other-cluster"));
    useCertificate(directory.resolve("other-cluster"), "operator");
    assertThatThrownBy(() -> readBody(COORDINATOR, "/health", 200)).isInstanceOf(IOException.class);
    useTls(SslContextBuilder.forClient());
    assertThatThrownBy(() -> readBody(COORDINATOR, "/health", 200)).isInstanceOf(IOException.class);
  }

  private void useCertificate(Path tlsDirectory, String role) throws IOException {
    useTls(
        SslContextBuilder.forClient()
            .keyManager(
                tlsDirectory.resolve(role + ".crt").toFile(),
                tlsDirectory.resolve(role + ".key").toFile()));
  }

  private void useTls(SslContextBuilder builder) throws IOException {
    builder
        .sslProvider(SslProvider.JDK)
        .trustManager(cluster.config.tlsDirectory().resolve("ca.crt").toFile());
    client =
        HttpClient.newBuilder().sslContext(((JdkSslContext) builder.build()).context()).build();
  }

  private void waitForBody(String nodeId, String path, String expectedText) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() -> assertThat(readBody(nodeId, path, 200)).contains(expectedText));
  }

  private String readBody(String nodeId, String path, int expectedStatus)
      throws IOException, InterruptedException {
    HttpResponse<String> response =
        client.send(
            HttpRequest.newBuilder(cluster.getHttpUri(nodeId, path))
                .timeout(TestCluster.TIMEOUT)
                .build(),
            HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as("%s: %s", path, response.body()).isEqualTo(expectedStatus);
    return response.body();
  }
}
