package io.phasegate.marketplace;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.client.Phasegate;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.harness.checker.Checker;
import io.phasegate.harness.checker.HostReport;
import io.phasegate.harness.checker.Promise;
import io.phasegate.harness.checker.Report;
import io.phasegate.harness.history.HarnessClock;
import io.phasegate.harness.history.HarnessJson;
import io.phasegate.harness.servers.FreePorts;
import io.phasegate.harness.spec.ApplicationSpec;
import io.phasegate.harness.spec.DataSpec;
import io.phasegate.harness.spec.KeySlice;
import io.phasegate.harness.spec.ProcessProtocol;
import io.phasegate.harness.spec.Task;
import io.phasegate.internal.node.ClusterInitializer;
import io.phasegate.internal.node.ClusterNode;
import io.phasegate.internal.node.Node;
import io.phasegate.marketplace.release.ReleaseV1;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.config.ClusterFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the programs and the workload against one node of each kind in this JVM. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class MarketplaceTest {
  @TempDir Path directory;
  private final SystemEnvironment environment = new SystemEnvironment();
  private final List<Node> nodes = new ArrayList<>();
  private final HarnessClock clock = HarnessClock.create();
  private final HttpClient http = HttpClient.newHttpClient();
  private Path clusterFile;
  private Phasegate client;
  private int processCount;

  @BeforeEach
  void startCluster() throws IOException, InterruptedException {
    clusterFile = directory.resolve("cluster.yaml");
    ClusterFile.save(clusterFile, createCluster());
    ClusterConfig cluster = ClusterFile.load(clusterFile);
    ClusterInitializer.initializeNodes(cluster, ClusterNode.listNodes(cluster));
    ClusterNode.listNodes(cluster)
        .forEach(node -> nodes.add(Node.start(cluster, node, environment)));
    for (Node node : nodes) {
      node.waitUntilReady(reason -> {});
    }
    client = Marketplace.connectClient(clusterFile, "web", "v1", ReleaseV1.FORMATS);
  }

  @AfterEach
  void stopCluster() {
    client.close();
    Collections.reverse(nodes);
    nodes.forEach(Node::close);
    environment.close();
  }

  @Test
  void servesListingAndChargesOrder() throws IOException, InterruptedException {
    Marketplace.startWorker(client, ReleaseV1.FORMATS.order());
    try (WebServer server = new WebServer(client, ReleaseV1.FORMATS, 0)) {
      assertThat(sendRequest(server, "GET", "/listings/7", "").statusCode()).isEqualTo(404);
      assertThat(sendRequest(server, "PUT", "/listings/7", "{").statusCode()).isEqualTo(400);
      sendRequest(server, "PUT", "/listings/7", "{\"title\": \"Oak chair\"}");
      assertThat(sendRequest(server, "GET", "/listings/7", "").body()).contains("Oak chair");

      sendRequest(
          server, "PUT", "/orders/1", "{\"id\": 1, \"quantity\": 2, \"unitPriceCents\": 1999}");
      while (sendRequest(server, "GET", "/orders/1", "").statusCode() == 404) {
        Thread.sleep(20);
      }
      assertThat(sendRequest(server, "GET", "/orders/1", "").body())
          .contains("\"chargedCents\":3998");
    }
  }

  @Test
  void findsExactlyTheDamagedRecordsInTwoKeySlices() throws IOException, InterruptedException {
    List<KeySlice> slices = List.of(new KeySlice(0, 2), new KeySlice(1, 2));
    for (Task task : List.of(new Task.Load(2, 3, 0, 4, 100, false), new Task.Drain(16, true))) {
      for (KeySlice slice : slices) {
        runProcess(slice, task);
      }
    }
    client.getTable(ReleaseV1.FORMATS.listing()).delete("1-0000000003").getOrThrow();
    client.getCache(ReleaseV1.FORMATS.login()).delete("0-0000000004").getOrThrow();
    client
        .getTable(Receipt.FORMAT)
        .update("8", receipt -> receipt.orElseThrow().addCharge(1))
        .getOrThrow();

    List<HostReport> hosts = new ArrayList<>();
    for (KeySlice slice : slices) {
      runProcess(slice, new Task.Verify(2, 1, /* checksums= */ true));
      hosts.add(
          Checker.checkHost(
              getHistoryDirectory(slice), slice, CoordinatorConfig.DEFAULT_SESSION_TIMEOUT));
    }
    Report report = Checker.mergeReports(hosts);
    assertThat(report.counters())
        .containsEntry("TABLE_READ", 101L)
        .containsEntry("EFFECT_READ", 51L);
    assertThat(report.violationExamples()).containsOnlyKeys(Promise.P2, Promise.P3);
    assertThat(hosts.get(0).findings().violationCounts())
        .containsEntry(Promise.P2, 1L)
        .containsEntry(Promise.P3, 1L);
    assertThat(hosts.get(1).findings().violationCounts())
        .containsEntry(Promise.P2, 1L)
        .containsEntry(Promise.P3, 0L);

    // The range checksums find the missing row and the repeated effect a second time.
    assertThat(report.violationCounts())
        .containsEntry(Promise.P2, 3L)
        .containsEntry(Promise.P3, 2L);
    assertThat(report.counters())
        .containsEntry("checksummed.listings", 51L)
        .containsEntry("checksummed.orders", 25L);
  }

  private void runProcess(KeySlice slice, Task task) throws IOException, InterruptedException {
    String name = "process-" + ++processCount;
    Path specFile = directory.resolve(name + ".json");
    DataSpec data =
        new DataSpec(
            Map.of("listings", 101L, "logins", 20L, "orders", 51L), slice, 1.1, 200, 65_536);
    HarnessJson.writeFile(
        specFile,
        new ApplicationSpec(
            name,
            processCount,
            clusterFile,
            getHistoryDirectory(slice),
            clock.offsetNanos(),
            1,
            Path.of("target/releases/v1.jar"),
            Map.of(),
            "web",
            data,
            task));
    String java = ProcessHandle.current().info().command().orElseThrow();
    Process process =
        new ProcessBuilder(
                java,
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                ProcessProtocol.MAIN_CLASS,
                specFile.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  private Path getHistoryDirectory(KeySlice slice) {
    return directory.resolve("history-" + slice.index());
  }

  private HttpResponse<String> sendRequest(
      WebServer server, String method, String path, String body)
      throws IOException, InterruptedException {
    URI uri = URI.create("http://localhost:" + server.getPort() + path);
    return http.send(
        HttpRequest.newBuilder(uri)
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private ClusterConfig createCluster() throws IOException {
    Map<StoreKind, StoreConfig> stores = new EnumMap<>(StoreKind.class);
    for (StoreKind kind : List.of(StoreKind.TABLE, StoreKind.QUEUE, StoreKind.CACHE)) {
      stores.put(
          kind,
          new StoreConfig(
              StoreConfig.BUILT_IN,
              1,
              1,
              createNodes(kind.name().toLowerCase(Locale.ROOT)),
              JsonNodeFactory.instance.objectNode()));
    }
    CoordinatorConfig coordinator =
        new CoordinatorConfig(
            createNodes("coordinator"), CoordinatorConfig.DEFAULT_SESSION_TIMEOUT);
    return new ClusterConfig("marketplace", directory.resolve("data"), null, coordinator, stores);
  }

  private static List<NodeConfig> createNodes(String nodeId) throws IOException {
    return List.of(new NodeConfig(nodeId, new Address("127.0.0.1", FreePorts.allocatePort()), 0));
  }
}
