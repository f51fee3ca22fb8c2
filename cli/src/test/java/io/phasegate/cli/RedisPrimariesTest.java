package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.Cache;
import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.harness.servers.RedisServer;
import io.phasegate.harness.servers.ReplicatedRedis;
import io.phasegate.internal.client.cache.CacheQuorum;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.FleetState;
import io.phasegate.rpc.SystemEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster whose cache is one Redis primary with a replica. */
class RedisPrimariesTest {
  record Note(String text) {}

  private static final Format<Note> NOTES = Format.define("note", 1, JsonCodec.of(Note.class));
  private static final Format<Note> LOGINS = Format.define("login", 1, JsonCodec.of(Note.class));

  @TempDir private Path directory;
  private ReplicatedRedis servers;
  private String coordinatorSettings;
  private String tableSettings;

  @BeforeEach
  void startServers() throws Exception {
    ServerAssumptions.assumeServersInstalled();
    servers =
        new ReplicatedRedis(
            directory.resolve("redis"), ProcessBuilder::start, ReplicatedRedis.Discovery.ENDPOINT);
    coordinatorSettings =
        "dataDirectory: data\ncoordinator: {nodes: %s}\n"
            .formatted(TestCluster.formatNodes("coordinator", 1));
    tableSettings =
        "table: {shards: 2, replicas: 1, nodes: %s}\n"
            .formatted(TestCluster.formatNodes("table", 1));
  }

  @AfterEach
  void stopServers() {
    if (servers != null) {
      servers.close();
    }
  }

  @Test
  void continuesWithoutPrimaryAndReturnsNoReplacedValue() throws Exception {
    try (TestCluster cluster = createCluster(servers.getOptions()).startAllNodes();
        Phasegate client = connectClient(cluster)) {
      assertThatThrownBy(() -> client.getCache(NOTES)).hasMessageContaining("formatsAllowedToMiss");
      Cache<Note> logins = client.getCache(LOGINS);
      ReadThroughCache<Note> rows = cacheRow(client, "first");
      logins.set("ann", new Note("first")).getOrThrow();
      servers.attachReplica();

      servers.getPrimary().kill();
      client.getTable(NOTES).put("a", new Note("second")).getOrThrow();
      assertThat(rows.get("a").getOrThrow()).contains(new Note("second"));
      logins.delete("ann").getOrThrow();
      assertThat(logins.get("ann").getOrThrow()).isEmpty();
      TestCluster.waitUntil(
          () ->
              cluster
                  .runSuccessfully("status")
                  .contains("mode=VACANT, and finds no usable primary"));

      servers.promoteReplica();
      logins.set("bob", new Note("second")).getOrThrow();
      assertThat(rows.get("a").getOrThrow()).contains(new Note("second"));
      assertThat(logins.get("ann").getOrThrow()).isEmpty();
      assertThat(logins.get("bob").getOrThrow()).contains(new Note("second"));
    }
  }

  @Test
  void invalidatesAlthoughItsStateShowsEarlierVacancy() throws Exception {
    try (TestCluster cluster = createCluster(servers.getOptions()).startAllNodes();
        Phasegate client = connectClient(cluster);
        SystemEnvironment environment = new SystemEnvironment()) {
      cacheRow(client, "first");
      List<CacheKey> keys =
          List.of(CacheKey.newBuilder().setFormat("note").setKey("row:a").build());

      FleetState firstState = FleetState.newBuilder().setEpoch(1).build();

      cluster.callStores(
          stores -> {
            stores.getCache().adoptState(firstState);
            return new CacheQuorum(environment, stores.getCache())
                .invalidate(firstState, keys)
                .join();
          });

      assertThat(hasCachedRow()).isFalse();
    }
  }

  @Test
  void retiresPrimaryThatReconfigurationRemoves() throws Exception {
    try (TestCluster cluster = createCluster(servers.getOptions()).startAllNodes();
        Phasegate client = connectClient(cluster)) {
      cacheRow(client, "first");
    }
    try (RedisServer other = new RedisServer(directory.resolve("other"));
        TestCluster cluster = createCluster(Map.of("uri", other.getUri()))) {
      cluster.runSuccessfully("cluster reconfigure");
      assertThat(
              servers
                  .getPrimary()
                  .sendCommand(
                      "EVAL \"return redis.call('HGET', 'phasegate:v1:control', 'run_id'):find('retired:')\" 0"))
          .isEqualTo(":1");
      try (Phasegate client = connectClient(cluster.startAllNodes())) {
        client.getTable(NOTES).put("a", new Note("second")).getOrThrow();
      }
    }
    try (TestCluster cluster = createCluster(servers.getOptions())) {
      cluster.runSuccessfully("cluster reconfigure");
      try (Phasegate client = connectClient(cluster.startAllNodes())) {
        client.getCache(LOGINS).set("ann", new Note("waits for the grant")).getOrThrow();
        assertThat(client.getReadThroughCache(NOTES, "row:").get("a").getOrThrow())
            .contains(new Note("second"));
      }
    }
  }

  @Test
  void refusesClusterWithoutStoreThatRenewsLeases() throws Exception {
    tableSettings = "";
    try (TestCluster cluster = createCluster(servers.getOptions())) {
      assertThatThrownBy(() -> connectClient(cluster))
          .hasMessageContaining("needs a table or a queue");
    }
  }

  private ReadThroughCache<Note> cacheRow(Phasegate client, String text) throws Exception {
    client.getTable(NOTES).put("a", new Note(text)).getOrThrow();
    ReadThroughCache<Note> rows = client.getReadThroughCache(NOTES, "row:");
    TestCluster.waitUntil(() -> rows.get("a").getOrThrow().isPresent() && hasCachedRow());
    return rows;
  }

  private boolean hasCachedRow() throws IOException {
    return servers.getPrimary().sendCommand("EXISTS phasegate:v1:entry:note:row:a").equals(":1");
  }

  private TestCluster createCluster(Map<String, ?> primary) throws IOException {
    return new TestCluster(
        Files.writeString(
            directory.resolve("cluster.yaml"),
            "%s%scache: {type: redis, options: {primaries: [%s], formatsAllowedToMiss: [login]}}\n"
                .formatted(
                    coordinatorSettings,
                    tableSettings,
                    new ObjectMapper().writeValueAsString(primary))));
  }

  private static Phasegate connectClient(TestCluster cluster) {
    return Phasegate.builder()
        .clusterFile(cluster.clusterFile)
        .service("shop")
        .buildName("1")
        .cacheBinding(NOTES, NOTES, "row:")
        .format(LOGINS)
        .connect();
  }
}
