package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.Cache;
import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.harness.servers.RedisServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster whose cache is on Redis servers that restart, fill up or are reconfigured. */
class RedisClusterTest {
  record Note(String text) {}

  private static final Format<Note> NOTES = Format.define("note", 1, JsonCodec.of(Note.class));

  @TempDir private Path directory;
  private final List<RedisServer> servers = new ArrayList<>();
  private String nodeSettings;

  @BeforeEach
  void startServers() throws Exception {
    ServerAssumptions.assumeServersInstalled();
    for (int index = 0; index < 3; index++) {
      servers.add(new RedisServer(directory.resolve("redis-" + index)));
    }
    nodeSettings =
        "dataDirectory: data\ncoordinator: {nodes: %s}\ntable: {shards: 1, replicas: 1, nodes: %s}\n"
            .formatted(
                TestCluster.formatNodes("coordinator", 1), TestCluster.formatNodes("table", 1));
  }

  @AfterEach
  void stopServers() {
    servers.forEach(RedisServer::close);
  }

  @Test
  void keepsCacheOnlyEntriesThroughRollingRestart() throws Exception {
    try (TestCluster cluster = createCluster(servers).startAllNodes();
        Phasegate client = cluster.connectClient("shop", NOTES)) {
      Cache<Note> cache = client.getCache(NOTES);
      int entryCount = 600;
      for (int index = 0; index < entryCount; index++) {
        cache.set("key:" + index, new Note("first")).getOrThrow();
      }

      for (int serverIndex = 0; serverIndex < servers.size(); serverIndex++) {
        RedisServer server = servers.get(serverIndex);
        server.restart();
        cache.delete("key:" + serverIndex).getOrThrow();
        cache.set("key:" + (3 + serverIndex), new Note("second")).getOrThrow();
        waitUntilReady(server);
      }

      for (int index = 0; index < entryCount; index++) {
        assertThat(cache.get("key:" + index).getOrThrow().map(Note::text).orElse("deleted"))
            .isEqualTo(index < 3 ? "deleted" : index < 6 ? "second" : "first");
      }
    }
  }

  @Test
  void dividesKeysAmongGroupsWhoseOrderIsPartOfLayout() throws Exception {
    for (int index = 3; index < 6; index++) {
      servers.add(new RedisServer(directory.resolve("redis-" + index)));
    }
    String firstGroup = formatUris(servers.subList(0, 3));
    String secondGroup = formatUris(servers.subList(3, 6));
    int entryCount = 200;
    try (TestCluster cluster =
            createCluster("groups: " + List.of(firstGroup, secondGroup)).startAllNodes();
        Phasegate client = cluster.connectClient("shop", NOTES)) {
      Cache<Note> cache = client.getCache(NOTES);
      for (int index = 0; index < entryCount; index++) {
        cache.set("key:" + index, new Note("note " + index)).getOrThrow();
      }

      for (RedisServer server : servers) {
        server.restart();
        waitUntilReady(server);
      }

      int firstGroupEntryCount = 0;
      for (int index = 0; index < entryCount; index++) {
        assertThat(cache.get("key:" + index).getOrThrow()).contains(new Note("note " + index));
        String query = "EXISTS phasegate:v1:entry:note:key:" + index;
        assertThat(servers.get(0).sendCommand(query))
            .isNotEqualTo(servers.get(3).sendCommand(query));
        firstGroupEntryCount += servers.get(0).sendCommand(query).equals(":1") ? 1 : 0;
      }
      assertThat(firstGroupEntryCount).isBetween(entryCount / 3, entryCount * 2 / 3);

      TestCluster reordered = createCluster("groups: " + List.of(secondGroup, firstGroup));
      assertThatThrownBy(() -> reordered.connectClient("shop", NOTES))
          .hasMessageContaining("cache.options.groups");
    }
  }

  @Test
  void waitsForSlowServerIfAnotherKeyHidesEntry() throws Exception {
    try (TestCluster cluster = createCluster(servers).startAllNodes();
        Phasegate client = cluster.connectClient("shop", NOTES)) {
      for (RedisServer server : servers) {
        waitUntilReady(server);
      }
      Cache<Note> cache = client.getCache(NOTES);
      // The two keys have the same hash code, and so share a slot.
      for (String key : List.of("key", "kfZ")) {
        // A set needs only a majority, and a server that has just started can refuse its order.
        for (RedisServer server : servers) {
          TestCluster.waitUntil(
              () -> {
                cache.set(key, new Note(key)).getOrThrow();
                return server.sendCommand("EXISTS phasegate:v1:entry:note:" + key).equals(":1");
              });
        }
      }
      servers.get(0).sendCommand("DEL phasegate:v1:entry:note:key");

      servers.get(1).sendCommand("CLIENT PAUSE 300 WRITE");

      assertThat(cache.get("key").getOrThrow()).contains(new Note("key"));
    }
  }

  @Test
  void reportsErrorOfEachServerInStatus() throws Exception {
    try (TestCluster cluster = createCluster(servers).startAllNodes()) {
      waitUntilReady(servers.get(0));
      servers.get(0).sendCommand("CONFIG SET maxmemory 1");
      TestCluster.waitUntil(() -> cluster.runSuccessfully("status").contains("OOM"));

      servers.get(0).sendCommand("CONFIG SET maxmemory 0");
      servers.get(1).kill();
      servers.get(2).restart();
      TestCluster.waitUntil(
          () -> cluster.runSuccessfully("status").contains("is copying the entries of its peers"));

      servers.get(1).restart();
      TestCluster.waitUntil(() -> !cluster.runSuccessfully("status").contains("Store errors"));
    }
  }

  @Test
  void dropsEntriesOfServerThatReturnsAfterReconfiguration() throws Exception {
    List<RedisServer> firstServers = servers.subList(0, 1);
    try (TestCluster cluster = createCluster(firstServers).startAllNodes();
        Phasegate client = connectCachingClient(cluster)) {
      client.getTable(NOTES).put("a", new Note("first")).getOrThrow();
      client.getCache(NOTES).set("login", new Note("first")).getOrThrow();
      ReadThroughCache<Note> cache = client.getReadThroughCache(NOTES, "row:");
      TestCluster.waitUntil(
          () ->
              cache.get("a").getOrThrow().isPresent()
                  && servers
                      .get(0)
                      .sendCommand("EXISTS phasegate:v1:entry:note:row:a")
                      .equals(":1"));
    }
    try (TestCluster cluster = reconfigureCluster(servers.subList(1, 2));
        Phasegate client = connectCachingClient(cluster)) {
      client.getTable(NOTES).put("a", new Note("second")).getOrThrow();
      client.getCache(NOTES).delete("login").getOrThrow();
    }

    try (TestCluster cluster = reconfigureCluster(firstServers);
        Phasegate client = connectCachingClient(cluster)) {
      assertThat(client.getReadThroughCache(NOTES, "row:").get("a").getOrThrow())
          .contains(new Note("second"));
      assertThat(client.getCache(NOTES).get("login").getOrThrow()).isEmpty();
    }
  }

  private static void waitUntilReady(RedisServer server) throws Exception {
    TestCluster.waitUntil(
        () -> server.sendCommand("HEXISTS phasegate:v1:control ready_run_id").equals(":1"));
  }

  private TestCluster createCluster(List<RedisServer> cacheServers) throws IOException {
    return createCluster("servers: " + formatUris(cacheServers));
  }

  private TestCluster createCluster(String options) throws IOException {
    return new TestCluster(
        Files.writeString(
            directory.resolve("cluster.yaml"),
            "%scache: {type: redis, options: {%s}}\n".formatted(nodeSettings, options)));
  }

  private static String formatUris(List<RedisServer> cacheServers) {
    return cacheServers.stream().map(server -> "'" + server.getUri() + "'").toList().toString();
  }

  private TestCluster reconfigureCluster(List<RedisServer> cacheServers) throws Exception {
    TestCluster cluster = createCluster(cacheServers);
    cluster.runSuccessfully("cluster reconfigure");
    return cluster.startAllNodes();
  }

  private static Phasegate connectCachingClient(TestCluster cluster) {
    return Phasegate.builder()
        .clusterFile(cluster.clusterFile)
        .service("shop")
        .buildName("1")
        .cacheBinding(NOTES, NOTES, "row:")
        .connect();
  }
}
