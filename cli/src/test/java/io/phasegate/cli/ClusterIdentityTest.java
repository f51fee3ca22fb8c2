package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.harness.servers.FreePorts;
import io.phasegate.harness.servers.RedisServer;
import io.phasegate.internal.node.ClusterInitializer;
import io.phasegate.internal.node.ClusterNode;
import io.phasegate.internal.node.FormerCache;
import io.phasegate.protocol.StoreKind;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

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
                        changed.config,
                        ClusterNode.listNodes(changed.config),
                        FormerCache.UNSPECIFIED))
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
  void refusesInvalidAddedStoreAndLetsValidOneBeWithdrawn() throws Exception {
    try (TestCluster cluster = createClusterWithoutQueue()) {
      cluster.stopNodes();
      String url = "options: {url: 'jdbc:postgresql://127.0.0.1:1/shop'}";

      assertThat(reconfigure(cluster, "queue: {type: postgresql, " + url + "}").errors())
          .contains("no adapter for store type=postgresql");
      assertThat(reconfigure(cluster, "queue: {type: postgres}").errors()).contains("options.url");
      reconfigure(cluster, "queue: {type: postgres, " + url + "}").expectExitCode(ExitCode.SUCCESS);
      reconfigure(cluster, "").expectExitCode(ExitCode.SUCCESS);

      assertThat(readNote(createBuilder().cluster(cluster.startAllNodes().config)))
          .isEqualTo("stored");
    }
  }

  @Test
  void bootstrapsOnlyNodesOfAddedStore() throws Exception {
    try (TestCluster cluster = createClusterWithoutQueue()) {
      cluster.stopNodes();
      Path tableDirectory = directory.resolve("data/table-1");
      Files.move(tableDirectory, directory.resolve("original"));

      reconfigure(cluster, "queue: {nodes: %s}".formatted(TestCluster.formatNodes("queue", 3)))
          .expectExitCode(ExitCode.SUCCESS);

      assertThat(tableDirectory).doesNotExist();
      assertThat(directory.resolve("data/queue-3/raft/log")).isNotEmptyDirectory();
      Files.move(directory.resolve("original"), tableDirectory);
      reconfigure(cluster, "queue: {nodes: %s}".formatted(TestCluster.formatNodes("queue", 3)))
          .expectExitCode(ExitCode.SUCCESS);
      try (TestCluster changed = new TestCluster(directory.resolve("edited.yaml"))) {
        assertThat(readNote(createBuilder().cluster(changed.startAllNodes().config)))
            .isEqualTo("stored");
      }
    }
  }

  @Test
  void storesNoUnconfirmedLayoutBesideExistingData() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory)) {
      writeNote(cluster, "stored");
      cluster.stopNodes();
      Path identityFile = directory.resolve("data/coordinator-1/identity.json");
      Files.delete(identityFile);
      try (TestCluster changed = new TestCluster(editFile(cluster, "shards: 2", "shards: 1"))) {
        changed.startNode("coordinator-1");
      }

      assertThat(readNote(createBuilder().cluster(cluster.startAllNodes().config)))
          .isEqualTo("stored");
      TestCluster.waitUntil(() -> Files.exists(identityFile));
    }
  }

  @Test
  void discoversStoresForCommandWhoseFileHasNone() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory)) {
      writeNote(cluster, "stored");
      OperatorCommand command = new StatusCommand();
      new CommandLine(command)
          .registerConverter(Duration.class, Duration::parse)
          .parseArgs("-c", editFile(cluster, "(table|queue|cache):.*", "").toString());

      int shardCount =
          command.callStores((environment, stores) -> stores.getTable().getShardCount());

      assertThat(shardCount).isEqualTo(2);
    }
  }

  @Test
  void refusesCacheReplacementThatDoesNotAnswerWithItsNodeId() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory)) {
      CommandResult result =
          cluster.runCommand("cache replace cache-1 127.0.0.1:" + FreePorts.allocatePort());

      assertThat(result.errors()).contains("no cache node with nodeId=cache-1 answers");
      assertThat(cluster.runSuccessfully("status --json")).doesNotContain("\"sealed\":true");
    }
  }

  @Test
  void refusesCacheReplacementThatNoMajorityCouldSeal() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory)) {
      String address = "127.0.0.1:" + FreePorts.allocatePort();
      cluster.stopNode("cache-1");
      Path file = editFile(cluster, "(id: cache-1, address: ')[^']*", "$1" + address);
      try (TestCluster moved = new TestCluster(file)) {
        moved.startNode("cache-1");

        assertThat(cluster.runCommand("cache replace cache-1 " + address).errors())
            .contains("needs a majority of each cache group");
      }
    }
  }

  @Test
  void keepsServingBesideCoordinatorOfAnotherCluster() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory);
        Phasegate client = createBuilder().cluster(cluster.config).connect()) {
      client.getTable(NOTE).put("key", new Note("stored")).getOrThrow();
      cluster.stopNode("coordinator-1");
      Files.move(directory.resolve("data/coordinator-1"), directory.resolve("original"));
      Files.delete(directory.resolve("data/.initialized"));
      ClusterInitializer.initializeNodes(
          cluster.config, List.of(ClusterNode.getNode(cluster.config, "coordinator-1")));
      cluster.startNode("coordinator-1");
      cluster.runSuccessfully("status");

      // The session calls the coordinator at least once a second.
      for (int index = 0; index < 40; index++) {
        assertThat(client.getTable(NOTE).get("key").getOrThrow()).contains(new Note("stored"));
        Thread.sleep(100);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "secret"})
  void readsNoFormerCacheWithoutCoordinator(String password) throws Exception {
    checkFormerCacheIsNotRead(password, password);
  }

  @Test
  void readsNoFormerCacheThatHasAnotherPassword() throws Exception {
    checkFormerCacheIsNotRead("former", "current");
  }

  @ParameterizedTest
  @ValueSource(strings = {"stopped", "evicted", "unrecorded"})
  void reconfiguresOnlyAfterFormerCacheIsAccountedFor(String condition) throws Exception {
    ServerAssumptions.assumeServersInstalled();
    try (RedisServer former = new RedisServer(directory.resolve("former"));
        RedisServer current = new RedisServer(directory.resolve("current"));
        TestCluster cluster =
            new TestCluster(writeRedisClusterFile(former, "former")).startAllNodes()) {
      writeNote(cluster, "stored");
      cluster.stopNodes();
      Path formerFile = Files.copy(cluster.clusterFile, directory.resolve("former.yaml"));
      if (condition.equals("unrecorded")) {
        Files.delete(directory.resolve("data/coordinator-1/cache-servers"));
      }
      try (TestCluster changed = new TestCluster(writeRedisClusterFile(current, ""))) {
        changed.runCommand("cluster reconfigure").expectExitCode(ExitCode.REFUSED);
        assertThat(directory.resolve("data/coordinator-1/identity.next.json")).doesNotExist();

        switch (condition) {
          case "stopped" -> former.kill();
          case "evicted" ->
              changed.runSuccessfully(
                  "cluster reconfigure --evict-server " + former.getUri() + "/0");
          default -> changed.runSuccessfully("cluster reconfigure --former-cluster " + formerFile);
        }

        changed.runSuccessfully("cluster reconfigure");
        assertThat(readNote(createBuilder().cluster(changed.startAllNodes().config)))
            .isEqualTo("stored");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft/restored", "raft/origin/record"})
  void leavesCacheOfOriginalClusterToItWhenCopyStarts(String evidenceFile) throws Exception {
    ServerAssumptions.assumeServersInstalled();
    try (RedisServer original = new RedisServer(directory.resolve("original"));
        RedisServer other = new RedisServer(directory.resolve("other"));
        TestCluster cluster = new TestCluster(writeRedisClusterFile(original, "")).startAllNodes();
        Phasegate client = createBuilder().cluster(cluster.config).connect()) {
      client.getCache(NOTE).set("key", new Note("cached")).getOrThrow();
      cluster.stopNodes();
      Files.writeString(directory.resolve("data/coordinator-1").resolve(evidenceFile), "");

      try (TestCluster copy = new TestCluster(writeRedisClusterFile(other, ""))) {
        copy.runSuccessfully("cluster reconfigure");
        copy.startNode("coordinator-1");

        assertThat(client.getCache(NOTE).get("key").getOrThrow()).contains(new Note("cached"));
      }
    }
  }

  private void checkFormerCacheIsNotRead(String formerPassword, String currentPassword)
      throws Exception {
    ServerAssumptions.assumeServersInstalled();
    try (RedisServer former = new RedisServer(directory.resolve("former"));
        RedisServer current = new RedisServer(directory.resolve("current"));
        TestCluster cluster =
            new TestCluster(writeRedisClusterFile(former, formerPassword)).startAllNodes();
        Phasegate missed =
            createBuilder().cacheBinding(NOTE, NOTE, "row:").cluster(cluster.config).connect()) {
      ReadThroughCache<Note> cache = missed.getReadThroughCache(NOTE, "row:");
      missed.getTable(NOTE).put("key", new Note("replaced")).getOrThrow();
      TestCluster.waitUntil(() -> cache.lookUpAsync("key").join().cacheHit());
      cluster.stopNodes();
      Path formerFile = Files.copy(cluster.clusterFile, directory.resolve("former.yaml"));

      // The nodes get other ports, so the running process reaches none of them.
      try (TestCluster changed = new TestCluster(writeRedisClusterFile(current, currentPassword))) {
        if (!formerPassword.equals(currentPassword)) {
          assertThat(
                  changed
                      .runCommand("cluster reconfigure")
                      .expectExitCode(ExitCode.REFUSED)
                      .errors())
              .contains(former.getUri(), "--former-cluster");
          changed.runSuccessfully("cluster reconfigure --former-cluster " + formerFile);
        }
        changed.runSuccessfully("cluster reconfigure");
        writeNote(changed.startAllNodes(), "current");

        assertThat(cache.get("key").toString()).doesNotContain("replaced");
      }
    }
  }

  private Path writeRedisClusterFile(RedisServer server, String password) throws IOException {
    assertThat(server.sendCommand("CONFIG SET requirepass \"" + password + "\"")).isEqualTo("+OK");
    return Files.writeString(
        directory.resolve("cluster.yaml"),
        """
        coordinator: {nodes: %s}
        table: {nodes: %s}
        cache: {type: redis, options: {servers: ["%s"]}}
        """
            .formatted(
                TestCluster.formatNodes("coordinator", 1),
                TestCluster.formatNodes("table", 1),
                server.getUri().replace("//", password.isEmpty() ? "//" : "//:" + password + "@")));
  }

  private TestCluster createClusterWithoutQueue() throws Exception {
    String settings =
        "coordinator: {nodes: %s}%ntable: {nodes: %s}%n"
            .formatted(
                TestCluster.formatNodes("coordinator", 1), TestCluster.formatNodes("table", 1));
    TestCluster cluster =
        new TestCluster(Files.writeString(directory.resolve("cluster.yaml"), settings));
    writeNote(cluster.startAllNodes(), "stored");
    return cluster;
  }

  private CommandResult reconfigure(TestCluster cluster, String addedSection) throws IOException {
    return CommandResult.runCommand(
        "cluster", "reconfigure", "-c", editFile(cluster, "\\z", addedSection));
  }

  @Test
  void isolatesNodeOnDirectoryOfAnotherCluster() throws Exception {
    Path stagingDirectory = Files.createDirectory(directory.resolve("staging"));
    try (TestCluster staging = TestCluster.startReplicated(stagingDirectory)) {
      writeNote(staging, "staging");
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
