package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.Cache;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.harness.servers.ReplicatedRedis;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The application's own work takes every connection of its pool. */
class BusyPoolTest {
  record OldNote(String text) {}

  record Note(String body) {}

  private static final int POOL_SIZE = 3;
  private static final Format<Note> NOTES =
      Format.define("note", 1, JsonCodec.of(OldNote.class))
          .addVersion(
              2,
              JsonCodec.of(Note.class),
              old -> new Note(old.text()),
              note -> new OldNote(note.body()));

  @TempDir private Path directory;
  private final ExecutorService threads = Executors.newCachedThreadPool();

  @AfterEach
  void stopThreads() {
    threads.shutdownNow();
  }

  @Test
  void changeAdvancesWhileEachQueryWaitsLongerThanTheDetectionWindow() throws Exception {
    AtomicBoolean isRunning = new AtomicBoolean(true);
    try (PostgresCluster cluster = new PostgresCluster(directory);
        HikariDataSource pool = createPool(cluster);
        Phasegate client = connectClient(cluster, pool)) {
      List<Future<?>> workers =
          startThreads(
              4 * POOL_SIZE,
              () -> {
                while (isRunning.get()) {
                  try (Connection connection = client.getDataSource().getConnection()) {
                    PostgresCluster.executeSql(connection, "SELECT pg_sleep(1)");
                  }
                }
                return null;
              });
      TestCluster.waitUntil(
          () -> pool.getHikariPoolMXBean().getThreadsAwaitingConnection() >= 2 * POOL_SIZE);

      cluster.nodes.runSuccessfully("start note --to 2");
      TestCluster.waitUntil(
          () -> client.getState().getFormatsOrThrow("note").getWriteVersion() == 2);

      isRunning.set(false);
      for (Future<?> worker : workers) {
        worker.get();
      }
      TestCluster.waitUntil(() -> pool.getHikariPoolMXBean().getActiveConnections() == 0);
    }
  }

  @Test
  void holdersOfAllConnectionsUseCacheThatNeedsLease() throws Exception {
    ServerAssumptions.assumeServersInstalled();
    try (ReplicatedRedis redis =
            new ReplicatedRedis(
                directory.resolve("redis"),
                ProcessBuilder::start,
                ReplicatedRedis.Discovery.ENDPOINT);
        PostgresCluster cluster =
            new PostgresCluster(
                directory,
                /* queueServer= */ null,
                /* coordinatorCount= */ 1,
                "{type: redis, options: {primaries: [%s], formatsAllowedToMiss: [note]}}"
                    .formatted(new ObjectMapper().writeValueAsString(redis.getOptions())));
        HikariDataSource pool = createPool(cluster)) {
      try (Phasegate client = connectClient(cluster, pool)) {
        Cache<Note> cache = client.getCache(NOTES);
        AtomicBoolean isExhausted = new AtomicBoolean();
        List<Future<?>> workers =
            startThreads(
                2 * POOL_SIZE,
                () -> {
                  try (Connection unused = client.getDataSource().getConnection()) {
                    TestCluster.waitUntil(isExhausted::get);
                    return cache.get("absent").getOrThrow();
                  }
                });
        TestCluster.waitUntil(
            () ->
                pool.getHikariPoolMXBean().getThreadsAwaitingConnection() >= POOL_SIZE
                    && pool.getHikariPoolMXBean().getActiveConnections() == POOL_SIZE);

        isExhausted.set(true);

        for (Future<?> worker : workers) {
          assertThat(worker.get()).isEqualTo(Optional.empty());
        }
      }
      TestCluster.waitUntil(() -> pool.getHikariPoolMXBean().getActiveConnections() == 0);
    }
  }

  private List<Future<?>> startThreads(int threadCount, Callable<?> task) {
    return Stream.<Future<?>>generate(() -> threads.submit(task)).limit(threadCount).toList();
  }

  private static HikariDataSource createPool(PostgresCluster cluster) {
    HikariConfig config = new HikariConfig();
    config.setJdbcUrl(cluster.server.getUri());
    config.setMaximumPoolSize(POOL_SIZE);
    // HikariCP lets a thread take back the connection that it has just returned.
    config.setConnectionTimeout(0);
    return new HikariDataSource(config);
  }

  private static Phasegate connectClient(PostgresCluster cluster, HikariDataSource pool) {
    return cluster.createBuilder("1").backfill(false).format(NOTES).dataSource(pool).connect();
  }
}
