package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.Phasegate;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.harness.servers.FreePorts;
import io.phasegate.harness.servers.RedisServer;
import io.phasegate.internal.node.ClusterNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands whose cluster file does not name the cache's present servers. */
class CacheCommandsTest {
  record Note(String text) {}

  private static final Format<Note> NOTE = Format.define("note", 1, JsonCodec.of(Note.class));

  @TempDir private Path directory;

  @Test
  void replacesReplicaWithoutLayoutAndScansTheReplacement() throws Exception {
    String address = allocateAddress();
    try (TestCluster cluster = TestCluster.start(directory);
        Phasegate client = cluster.connectClient("web", NOTE);
        TestCluster moved = startReplacement(cluster, address)) {
      client.getTable(NOTE).put("key", new Note("stored")).getOrThrow();
      Path coordinatorsFile =
          Files.writeString(
              directory.resolve("coordinators.yaml"),
              Files.readString(moved.clusterFile).replaceAll("(?m)^(table|queue|cache):.*$", ""));

      CommandResult.runCommand(
              "cache", "replace", "cache-1", address, "--timeout=2m", "-c", coordinatorsFile)
          .expectExitCode(ExitCode.SUCCESS);
      cluster.stopNode("cache-1");

      cluster.runSuccessfully("residuals list note");
    }
  }

  @Test
  void refusesAnotherSpellingOfTheReplacementsAddress() throws Exception {
    String address = allocateAddress();
    try (TestCluster cluster = TestCluster.start(directory);
        TestCluster unused = startReplacement(cluster, address)) {
      CommandResult result =
          cluster.runCommand("cache replace cache-1 " + address.replace("127.0.0.1", "localhost"));

      assertThat(result.expectExitCode(ExitCode.REFUSED).errors())
          .contains("has address=" + address);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEntriesThroughRollingChangeOfAddressSpelling(boolean hasReplacedNode) throws Exception {
    List<String> nodes = TestCluster.formatNodes("cache", 3);
    String settings =
        "coordinator: {nodes: %s}%ncache: {options: {maxMebibytes: 16}, nodes: %%s}"
            .formatted(TestCluster.formatNodes("coordinator", 1));
    try (TestCluster cluster = openCluster("first", settings.formatted(nodes)).startAllNodes();
        Phasegate client = cluster.connectClient("web", NOTE)) {
      if (hasReplacedNode) {
        nodes.set(0, TestCluster.formatNodes("cache", 1).get(0));
      }
      try (TestCluster moved = openCluster("moved", settings.formatted(nodes));
          TestCluster renamed =
              openCluster(
                  "renamed",
                  settings.formatted(nodes.toString().replace("127.0.0.1", "localhost")))) {
        client.getCache(NOTE).set("key", new Note("stored")).getOrThrow();
        if (hasReplacedNode) {
          moved.startNode("cache-1");
          cluster.runSuccessfully(
              "cache replace cache-1 "
                  + ClusterNode.getNode(moved.config, "cache-1").config().address());
          moved.waitUntilReady("cache-1");
          moved.stopNode("cache-1");
        }

        for (String nodeId : List.of("cache-1", "cache-2", "cache-3")) {
          cluster.stopNode(nodeId);
          renamed.startNode(nodeId);
          renamed.waitUntilReady(nodeId);
        }

        assertThat(client.getCache(NOTE).get("key").getOrThrow()).contains(new Note("stored"));
      }
    }
  }

  private TestCluster openCluster(String name, String settings) throws IOException {
    return new TestCluster(
        Files.writeString(
            Files.createDirectory(directory.resolve(name)).resolve("cluster.yaml"), settings));
  }

  @Test
  void replacesReplicaWhileDatabaseIsDown() throws Exception {
    String address = allocateAddress();
    try (PostgresCluster cluster = new PostgresCluster(directory);
        TestCluster moved = startReplacement(cluster.nodes, address)) {
      cluster.server.close();

      assertThat(moved.runSuccessfully("cache replace cache-1 " + address)).contains(address);
    }
  }

  @Test
  void refusesSqlWithSecretOfAnotherCacheServer() throws Exception {
    ServerAssumptions.assumeServersInstalled();
    Path secretFile = directory.resolve("redis-url");
    try (RedisServer current = startRedis("current");
        RedisServer former = startRedis("former")) {
      Files.writeString(secretFile, current.getUri());
      try (PostgresCluster cluster =
          new PostgresCluster(
              directory,
              /* queueServer= */ null,
              /* coordinatorCount= */ 1,
              "{type: redis, options: {servers: ['${file:%s}']}}".formatted(secretFile))) {
        cluster.executeSql("CREATE TABLE notes (id int PRIMARY KEY)");
        Object[] command = {
          "sql", "INSERT INTO notes VALUES (1)", "--timeout=2m", "-c", cluster.nodes.clusterFile
        };
        CommandResult.runCommand(command).expectExitCode(ExitCode.SUCCESS);
        cluster.executeSql("DELETE FROM notes");
        Files.writeString(secretFile, former.getUri());

        assertThat(CommandResult.runCommand(command).errors()).contains("names other servers");
        assertThat(cluster.executeSql("SELECT id FROM notes")).isEmpty();
      }
    }
  }

  private RedisServer startRedis(String name) throws IOException, InterruptedException {
    return new RedisServer(directory.resolve(name));
  }

  private TestCluster startReplacement(TestCluster cluster, String address) throws IOException {
    TestCluster moved =
        new TestCluster(
            Files.writeString(
                Files.createDirectory(directory.resolve("moved")).resolve("cluster.yaml"),
                Files.readString(cluster.clusterFile)
                    .replaceFirst(
                        "id: cache-1, [^}]*", "id: cache-1, address: '%s'".formatted(address))));
    moved.startNode("cache-1");
    return moved;
  }

  private static String allocateAddress() throws IOException {
    return "127.0.0.1:" + FreePorts.allocatePort();
  }
}
