package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.ReplicaStart;
import io.phasegate.harness.servers.PostgresServer;
import io.phasegate.harness.servers.RedisServer;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.postgres.PostgresProvider;
import io.phasegate.internal.postgres.table.TableMapping;
import io.phasegate.internal.redis.RedisProvider;
import io.phasegate.internal.rpc.config.YamlFiles;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.config.ClusterFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Baseline and enforce on real servers, beside a writer without the library. */
class BaselineCommandsTest {
  private static final FleetState STATE =
      FleetState.newBuilder()
          .setEpoch(1)
          .putFormats(
              "cart", FormatState.newBuilder().addLiveVersions(1).setWriteVersion(1).build())
          .addCacheBindings(CacheBinding.newBuilder().setTableFormat("cart").setCacheFormat("cart"))
          .build();

  @TempDir private Path directory;

  @Test
  void acceptsWriterWithoutLibraryUntilEnforce() throws Exception {
    ServerAssumptions.assumeServersInstalled();
    try (PostgresServer postgres =
            PostgresServer.start(directory, ProcessBuilder::start, List.of());
        RedisServer redis = new RedisServer(directory.resolve("redis"));
        ServerSocket unusedCoordinator = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Connection connection = DriverManager.getConnection(postgres.getUri());
        Statement writer = connection.createStatement()) {
      Path clusterFile =
          Files.writeString(
              directory.resolve("cluster.yaml"),
              """
          name: shop
          coordinator: {nodes: [{id: coordinator-1, address: "127.0.0.1:%d"}]}
          table: {type: postgres, options: {url: "%s"}}
          cache: {type: redis, options: {servers: ["%s"]}}
          """
                  .formatted(unusedCoordinator.getLocalPort(), postgres.getUri(), redis.getUri()));
      Path mappingFile =
          Files.writeString(
              directory.resolve("cart.yaml"),
              "{format: cart, table: carts, keyColumns: [id], baselineVersion: 1, payloadColumn: body}");
      writer.execute("CREATE TABLE carts (id bigint PRIMARY KEY, body jsonb)");
      writer.execute("INSERT INTO carts SELECT generate_series(1, 5000), '{}'");

      CommandResult.runCommand("baseline", mappingFile, "-c", clusterFile)
          .expectExitCode(ExitCode.SUCCESS);
      registerFormat(ClusterFile.load(clusterFile));
      assertThat(writer.executeUpdate("UPDATE carts SET body = '[]'")).isEqualTo(5000);
      String output =
          CommandResult.runCommand("enforce", "cart", "-c", clusterFile)
              .expectExitCode(ExitCode.SUCCESS)
              .output();

      assertThat(output).contains("format=cart is enforced");
      assertThatThrownBy(() -> writer.execute("DELETE FROM carts"))
          .hasMessageContaining("STALE_EPOCH");

      raiseFenceWithLayout(ClusterFile.load(clusterFile));
      Files.writeString(
          clusterFile,
          Files.readString(clusterFile).replace(redis.getUri(), redis.getUri() + "/1"));
      assertThat(CommandResult.runCommand("sql", "DELETE FROM carts", "-c", clusterFile).errors())
          .contains("cache.options.servers=");
    }
  }

  @Test
  void namesMissingSettingOfMapping() throws IOException {
    Path mappingFile =
        Files.writeString(
            directory.resolve("cart.yaml"),
            "{format: cart, table: carts, keyColumns: [id], baselineVersion: 1}");

    assertThatThrownBy(() -> YamlFiles.readFile(mappingFile, TableMapping.class))
        .hasMessageContaining("exactly one of payloadColumn and versions");
  }

  private static void registerFormat(ClusterConfig cluster) {
    try (SystemEnvironment environment = new SystemEnvironment();
        FencedStore table =
            new PostgresProvider()
                .openStore(StoreKind.TABLE, cluster.getStore(StoreKind.TABLE), environment);
        CacheStore cache =
            new RedisProvider()
                .openStore(StoreKind.CACHE, cluster.getStore(StoreKind.CACHE), environment)) {
      cache
          .restoreFence(0, () -> CompletableFuture.completedFuture(new ReplicaStart(STATE, 1)))
          .join();
      table.raiseFence(RaiseFenceRequest.newBuilder().setState(STATE).build()).join();
    }
  }

  private static void raiseFenceWithLayout(ClusterConfig cluster) {
    FleetState fence =
        STATE.toBuilder()
            .setEpoch(2)
            .setCluster(ClusterIdentities.createIdentity(cluster, 0))
            .build();
    try (SystemEnvironment environment = new SystemEnvironment();
        FencedStore table =
            new PostgresProvider()
                .openStore(StoreKind.TABLE, cluster.getStore(StoreKind.TABLE), environment)) {
      table.raiseFence(RaiseFenceRequest.newBuilder().setState(fence).build()).join();
    }
  }
}
