package io.phasegate.harness.deployment;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.harness.process.Supervisor;
import io.phasegate.harness.servers.PgBouncer;
import io.phasegate.harness.servers.PostgresInstallation;
import io.phasegate.harness.servers.PostgresServer;
import io.phasegate.harness.servers.RedisServer;
import io.phasegate.harness.servers.ReplicatedRedis;
import io.phasegate.harness.servers.StoreServer;
import io.phasegate.harness.setup.ExternalServers;
import io.phasegate.protocol.StoreKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The PostgreSQL and Redis servers of one run. */
public final class ExternalStores implements AutoCloseable {
  private final Map<String, StoreServer> servers = new LinkedHashMap<>();
  private final Map<StoreKind, StoreConfig> configs = new EnumMap<>(StoreKind.class);
  private final Set<String> killedNames = ConcurrentHashMap.newKeySet();
  private final List<ReplicatedRedis> replicatedGroups = new ArrayList<>();
  private final ExternalServers setup;
  private final Supervisor supervisor;
  private @Nullable PgBouncer pooler;

  /**
   * Keeps the servers' data in {@code workDirectory}, or in the system's temporary directory if
   * PostgreSQL's user cannot reach that.
   */
  public ExternalStores(ExternalServers setup, Path workDirectory) throws IOException {
    this.setup = setup;
    supervisor =
        new Supervisor(
            PostgresInstallation.isTraversable(workDirectory)
                ? workDirectory
                : Path.of(System.getProperty("java.io.tmpdir")));
  }

  /** Starts the servers, and returns the configuration of the stores that they provide. */
  Map<StoreKind, StoreConfig> startServers() throws IOException, InterruptedException {
    ExternalServers.Postgres postgres = setup.postgres();
    if (postgres != null) {
      PostgresServer server =
          PostgresServer.start(
              supervisor.getDirectory(), supervisor::startProcess, postgres.settings());
      servers.put(ExternalServers.POSTGRES_NAME, server);
      String url = server.getUri();
      if (postgres.pgbouncer() != null) {
        pooler =
            new PgBouncer(
                supervisor.getDirectory(), server, supervisor::startProcess, postgres.pgbouncer());
        url = pooler.getUri();
      }
      StoreConfig config =
          new StoreConfig(
              "postgres", 1, 1, List.of(), postgres.options().deepCopy().put("url", url));
      configs.put(StoreKind.TABLE, config);
      configs.put(StoreKind.QUEUE, config);
    }
    ObjectNode redisOptions = JsonNodeFactory.instance.objectNode();
    for (List<String> group : setup.listRedisGroups()) {
      ArrayNode uris = redisOptions.withArrayProperty("groups").addArray();
      for (String name : group) {
        StoreServer server =
            new RedisServer(
                supervisor.getDirectory().resolve(name), supervisor::startProcess, List.of());
        servers.put(name, server);
        uris.add(server.getUri());
      }
    }
    ExternalServers.RedisPrimaries primaries = setup.redisPrimaries();
    if (primaries != null) {
      for (ReplicatedRedis.Discovery discovery : primaries.groups()) {
        replicatedGroups.add(
            new ReplicatedRedis(
                supervisor.getDirectory().resolve("redis-group-" + (replicatedGroups.size() + 1)),
                supervisor::startProcess,
                discovery));
      }
      redisOptions =
          new ObjectMapper()
              .valueToTree(
                  Map.of(
                      "primaries",
                      replicatedGroups.stream().map(ReplicatedRedis::getOptions).toList(),
                      "formatsAllowedToMiss",
                      primaries.formatsAllowedToMiss()));
    }
    if (!redisOptions.isEmpty()) {
      configs.put(StoreKind.CACHE, new StoreConfig("redis", 1, 1, List.of(), redisOptions));
    }
    return configs;
  }

  ReplicatedRedis getReplicatedGroup(int index) {
    return replicatedGroups.get(index);
  }

  StoreServer getServer(String name) {
    return requireNonNull(servers.get(name));
  }

  /** Returns whether the kill can lose cache entries, which needs a majority of a Redis group. */
  boolean recordKill(String name) {
    killedNames.add(name);
    return setup.listRedisGroups().stream()
        .anyMatch(group -> group.contains(name) && containsMajority(killedNames, group));
  }

  private static boolean containsMajority(Collection<String> names, List<String> group) {
    return group.stream().filter(names::contains).count() > group.size() / 2;
  }

  /** Returns whether every external store serves without the servers in {@code downNames}. */
  boolean hasAllQuorums(Collection<String> downNames) {
    return !downNames.contains(ExternalServers.POSTGRES_NAME)
        && setup.listRedisGroups().stream().noneMatch(group -> containsMajority(downNames, group));
  }

  @Override
  public void close() {
    try (supervisor) {
      if (pooler != null) {
        pooler.close();
      }
      servers.values().forEach(StoreServer::close);
      replicatedGroups.forEach(ReplicatedRedis::close);
    }
  }
}
