package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.Phasegate;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.node.ClusterInitializer;
import io.phasegate.internal.node.ClusterNode;
import io.phasegate.protocol.StoreKind;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterIdentityTest {
  record Note(String text) {}

  private static final Format<Note> NOTE = Format.define("note", 1, JsonCodec.of(Note.class));

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "shards: 2,shards: 1,table.shards=1 instead of 2",
    "id: queue-1,id: queue-2,queue.nodes=[queue-2] instead of [queue-1]"
  })
  void refusesLayoutThatHidesData(String setting, String replacement, String expectedMessage)
      throws Exception {
    try (TestCluster cluster = TestCluster.start(directory)) {
      writeNote(cluster, "stored");
      cluster.stopNodes();
      try (TestCluster changed = new TestCluster(editFile(cluster, setting, replacement))) {
        assertThatThrownBy(() -> changed.startNode("table-1"))
            .hasMessageContaining(expectedMessage);
        assertThatThrownBy(
                () ->
                    ClusterInitializer.reconfigureNodes(
                        changed.config, ClusterNode.listNodes(changed.config)))
            .hasMessageContaining(expectedMessage);
      }
      assertThat(readNote(createBuilder().cluster(cluster.startAllNodes().config)))
          .isEqualTo("stored");
    }
  }

  @Test
  void refusesReorderedNodes() throws Exception {
    try (TestCluster cluster = TestCluster.startReplicated(directory)) {
      cluster.stopNode("table-3");
      Path file = editFile(cluster, "(\\{id: table-1.*?}), (\\{id: table-2.*?})", "$2, $1");
      try (TestCluster changed = new TestCluster(file)) {
        assertThatThrownBy(() -> changed.startNode("table-3"))
            .hasMessageContaining("table.nodes=[table-2, table-1, table-3]");
      }
    }
  }

  @Test
  void comparesShardsOfDirectoryWithoutIdentityFile() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory)) {
      cluster.stopNodes();
      Files.delete(directory.resolve("data/table-1/identity.json"));
      try (TestCluster changed = new TestCluster(editFile(cluster, "shards: 2", "shards: 1"))) {
        assertThatThrownBy(() -> changed.startNode("table-1"))
            .hasMessageContaining("holds shards=[0, 1], but table.shards");
      }
    }
  }

  @Test
  void refusesClientWhoseFileLacksCache() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory)) {
      writeNote(cluster, "stored");
      Path file = editFile(cluster, "cache:.*", "");
      assertThatThrownBy(() -> createBuilder().clusterFile(file).connect())
          .hasMessageContaining("CLUSTER_MISMATCH")
          .hasMessageContaining("cache.nodes=(absent) instead of [cache-1]");
    }
  }

  @Test
  void refusesClientWhoseFileHasAnotherLayout() throws Exception {
    try (TestCluster cluster = TestCluster.startReplicated(directory)) {
      writeNote(cluster, "stored");

      assertClientRefused(
          editFile(cluster, "(\\{id: table-1.*?}), (\\{id: table-2.*?})", "$2, $1"),
          "table.nodes=[table-2, table-1, table-3]");
      assertClientRefused(editFile(cluster, "queue: \\{", "$0shards: 5, "), "queue.shards=5");
      assertClientRefused(
          editFile(cluster, ", \\{id: cache-[23].*?}", ""), "cache.nodes=[cache-1] instead of");
    }
  }

  @Test
  void changesCacheOnlyAfterReconfiguration() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory)) {
      writeNote(cluster, "stored");
      cluster.stopNodes();
      try (TestCluster changed = new TestCluster(editFile(cluster, "id: cache-1", "id: cache-2"))) {
        assertThatThrownBy(changed::startAllNodes).hasMessageContaining("cluster reconfigure");
        assertThat(changed.runSuccessfully("cluster reconfigure"))
            .contains("Stored the new layout");
        changed.startAllNodes();
        assertThat(readNote(createBuilder().cluster(changed.config))).isEqualTo("stored");
        assertThatThrownBy(() -> writeNote(cluster, "stale file"))
            .hasMessageContaining("cache.nodes=[cache-1] instead of [cache-2]");
      }
    }
  }

  @Test
  void isolatesNodeOnDirectoryOfAnotherCluster() throws Exception {
    Path stagingDirectory = Files.createDirectory(directory.resolve("staging"));
    try (TestCluster staging = TestCluster.startReplicated(stagingDirectory)) {
      writeNote(staging, "staging");
      waitUntilClusterIdIsStored(stagingDirectory);
    }
    try (TestCluster production = TestCluster.startReplicated(directory)) {
      writeNote(production, "production");
      production.stopNode("table-1");
      Files.move(directory.resolve("data/table-1"), directory.resolve("original"));
      Files.move(stagingDirectory.resolve("data/table-1"), directory.resolve("data/table-1"));
      production.startNode("table-1");

      HttpClient http = HttpClient.newHttpClient();
      HttpRequest request =
          HttpRequest.newBuilder(production.getHttpUri("table-1", "/ready")).build();
      TestCluster.waitUntil(
          () ->
              http.send(request, HttpResponse.BodyHandlers.ofString())
                  .body()
                  .contains("it has clusterId="));
      assertThat(readNote(createBuilder().cluster(production.config))).isEqualTo("production");
      for (String nodeId : List.of("table-2", "table-3")) {
        HttpRequest peerRequest =
            HttpRequest.newBuilder(production.getHttpUri(nodeId, "/ready")).build();
        TestCluster.waitUntil(
            () -> http.send(peerRequest, HttpResponse.BodyHandlers.ofString()).statusCode() == 200);
      }
    }
  }

  @Test
  void servesNoRowOfAnotherClusterFromOnlyReplicaWhileCoordinatorIsDown() throws Exception {
    Path stagingDirectory = Files.createDirectory(directory.resolve("staging"));
    try (TestCluster staging = TestCluster.start(stagingDirectory)) {
      writeNote(staging, "staging");
      waitUntilClusterIdIsStored(stagingDirectory);
    }
    try (TestCluster production = TestCluster.start(directory);
        Phasegate client = createBuilder().cluster(production.config).connect()) {
      client.getTable(NOTE).put("key", new Note("production")).getOrThrow();
      production.stopNodes();
      Files.move(directory.resolve("data/table-1"), directory.resolve("original"));
      Files.move(stagingDirectory.resolve("data/table-1"), directory.resolve("data/table-1"));
      production.startNode("table-1");

      CompletableFuture<WriteResult> write = client.getTable(NOTE).putAsync("other", new Note(""));
      assertThatThrownBy(() -> client.getTable(NOTE).get("key").getOrThrow())
          .hasMessageContaining("clusterId=");
      assertThat(write.join()).isNotInstanceOf(WriteResult.Acknowledged.class);
    }
  }

  @Test
  void refusesDirectoryOfAnotherNode() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory)) {
      cluster.stopNodes();
      Files.move(directory.resolve("data/table-1"), directory.resolve("original"));
      Files.move(directory.resolve("data/queue-1"), directory.resolve("data/table-1"));
      assertThatThrownBy(() -> cluster.startNode("table-1"))
          .hasMessageContaining("belongs to nodeId=queue-1");
    }
  }

  @Test
  void connectsWithOnlyCoordinatorAddressesAndCredentials() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, "tlsDirectory: tls").startAllNodes()) {
      writeNote(cluster, "stored");
      String[] addresses =
          cluster.config.coordinator().nodes().stream()
              .map(node -> node.address().toString())
              .toArray(String[]::new);
      assertThat(
              readNote(
                  createBuilder().coordinators(addresses).tlsDirectory(directory.resolve("tls"))))
          .isEqualTo("stored");
      assertThat(
              readNote(
                  createBuilder().clusterFile(editFile(cluster, "(table|queue|cache):.*", ""))))
          .isEqualTo("stored");
    }
  }

  @Test
  void findsAdaptersWithoutContextClassLoader() {
    Thread thread = Thread.currentThread();
    ClassLoader originalLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(ClassLoader.getPlatformClassLoader());
    try {
      assertThatThrownBy(
              () -> {
                try (TestCluster cluster = new TestCluster(directory, 1, "")) {
                  createBuilder()
                      .cluster(cluster.config)
                      .externalStore(StoreKind.TABLE, "unknown", Map.of())
                      .connect();
                }
              })
          .hasMessageContaining("available types")
          .hasMessageContaining("postgres");
    } finally {
      thread.setContextClassLoader(originalLoader);
    }
  }

  private static void waitUntilClusterIdIsStored(Path clusterDirectory) throws Exception {
    Path identityFile = clusterDirectory.resolve("data/table-1/identity.json");
    TestCluster.waitUntil(() -> !Files.readString(identityFile).contains("0".repeat(16)));
  }

  private static void assertClientRefused(Path clusterFile, String expectedSetting) {
    assertThatThrownBy(() -> createBuilder().clusterFile(clusterFile).connect())
        .hasMessageContainingAll("CLUSTER_MISMATCH", expectedSetting);
  }

  private Path editFile(TestCluster cluster, String pattern, String replacement)
      throws IOException {
    return Files.writeString(
        directory.resolve("edited.yaml"),
        Files.readString(cluster.clusterFile).replaceAll(pattern, replacement));
  }

  private static Phasegate.Builder createBuilder() {
    return Phasegate.builder().service("web").buildName("1").format(NOTE);
  }

  private static void writeNote(TestCluster cluster, String text) {
    try (Phasegate client = createBuilder().cluster(cluster.config).connect()) {
      client.getTable(NOTE).put("key", new Note(text)).getOrThrow();
    }
  }

  private static String readNote(Phasegate.Builder builder) {
    try (Phasegate client = builder.connect()) {
      return client.getTable(NOTE).get("key").getOrThrow().orElseThrow().text();
    }
  }
}
