package io.phasegate.cli;

import static io.phasegate.cli.PostgresCluster.executeSql;
import static io.phasegate.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.SqlCache;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.format.SqlTable;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Transactions that increment a cached counter and enqueue a message, while nodes fail. */
class SqlFaultTest {
  record Counter(int id, long count) {}

  private static final int ROW_COUNT = 3;
  private static final SqlTable COUNTERS = SqlTable.of("counters");
  private static final Format<Counter> COUNTER = defineFormat("counter");

  private final AtomicLongArray acknowledgedCounts = new AtomicLongArray(ROW_COUNT);
  private final AtomicLong commitCount = new AtomicLong();
  private final AtomicLong errorCount = new AtomicLong();
  private final AtomicLong hitCount = new AtomicLong();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> workers = new ArrayList<>();
  private volatile boolean stopped;

  private static Format<Counter> defineFormat(String name) {
    return Format.define(name, 1, JsonCodec.of(Counter.class));
  }

  @Test
  void losesNoCommitReadsNothingStaleAndHandlesEachMessageOnce(@TempDir Path directory)
      throws Exception {
    try (PostgresCluster cluster =
            new PostgresCluster(
                directory,
                /* queueServer= */ null,
                /* coordinatorCount= */ 1,
                "{nodes: %s}".formatted(TestCluster.formatNodes("cache", 3)),
                /* acceptsDataLoss= */ false);
        HikariDataSource pool = new HikariDataSource()) {
      cluster.executeSql(
          """
          CREATE TABLE counters (id integer PRIMARY KEY, count bigint DEFAULT 0);
          CREATE TABLE handled (id integer, count bigint);
          INSERT INTO counters SELECT generate_series(0, %d)
          """
              .formatted(ROW_COUNT - 1));
      cluster.nodes.runSuccessfully("enforce counters");
      pool.setJdbcUrl(cluster.server.getUri());
      try (Phasegate client =
              cluster
                  .createBuilder("1")
                  .dataSource(pool)
                  .cacheBinding(COUNTERS, COUNTER, "counter:")
                  .connect();
          QueueConsumer unused =
              client
                  .getQueue(COUNTER, "increments")
                  .consume(
                      ConsumerOptions.DEFAULT.withConcurrency(4),
                      message -> {
                        try (Connection connection = startTransaction(client)) {
                          if (message.claimOnce()) {
                            executeSql(
                                connection,
                                "INSERT INTO handled VALUES (%d, %d)"
                                    .formatted(
                                        message.getValue().id(), message.getValue().count()));
                          }
                          connection.commit();
                        }
                      })) {
        for (int index = 0; index < 2 * ROW_COUNT; index++) {
          int id = index % ROW_COUNT;
          workers.add(threads.submit(() -> runWorker(client, id)));
        }
        injectFaults(cluster);
        stopped = true;
        for (Future<?> worker : workers) {
          worker.get();
        }
        waitUntil(
            () ->
                cluster
                    .executeSql(
                        "SELECT queue FROM phasegate.outbox UNION SELECT queue FROM phasegate.messages")
                    .isEmpty());
      } finally {
        stopped = true;
        threads.shutdown();
      }

      List<String> increments =
          cluster.executeSql(
              "SELECT (id, number) FROM counters, generate_series(1, count) number ORDER BY 1");
      assertThat((long) increments.size())
          .isBetween(commitCount.get(), commitCount.get() + errorCount.get());
      assertThat(cluster.executeSql("SELECT (id, count) FROM handled ORDER BY 1"))
          .isEqualTo(increments);
    }
  }

  private void injectFaults(PostgresCluster cluster) throws Exception {
    for (String nodeId : List.of("cache-1", "coordinator-1", "cache-2")) {
      cluster.nodes.connectClient(nodeId, defineFormat("before-" + nodeId)).close();
      waitForProgress();
      if (nodeId.equals("cache-2")) {
        // Until the restarted replica has recovered, a second stop would leave no majority.
        cluster.nodes.waitUntilReady("cache-1");
      }
      cluster.nodes.stopNode(nodeId);
      waitForProgress();
      cluster.nodes.startNode(nodeId);
      waitForProgress();
    }
    assertThat(errorCount).hasValue(0);
    cluster.server.restart();
    waitForProgress();
  }

  private void waitForProgress() throws Exception {
    long minCommitCount = commitCount.get() + 100;
    long minHitCount = hitCount.get() + 100;
    waitUntil(
        () ->
            workers.stream().anyMatch(Future::isDone)
                || (commitCount.get() >= minCommitCount && hitCount.get() >= minHitCount));
  }

  private void runWorker(Phasegate client, int id) {
    SqlCache<Counter> cache = client.getSqlCache(COUNTERS, COUNTER, "counter:");
    while (!stopped) {
      try {
        incrementCounter(client, id);
        for (int readCount = 0; readCount < 10; readCount++) {
          checkCachedCounter(client, cache, readCount % ROW_COUNT);
        }
      } catch (SQLException | PhasegateException e) {
        System.err.println("failed call: " + e);
        errorCount.incrementAndGet();
      }
    }
  }

  private void incrementCounter(Phasegate client, int id) throws SQLException {
    try (Connection connection = startTransaction(client)) {
      long count =
          Long.parseLong(
              executeSql(
                      connection,
                      "UPDATE counters SET count = count + 1 WHERE id = " + id + " RETURNING count")
                  .get(0));
      client.getQueue(COUNTER, "increments").enqueue(new Counter(id, count)).getOrThrow();
      connection.commit();
      acknowledgedCounts.accumulateAndGet(id, count, Math::max);
      commitCount.incrementAndGet();
    }
  }

  private void checkCachedCounter(Phasegate client, SqlCache<Counter> cache, int id)
      throws SQLException {
    long minCount = acknowledgedCounts.get(id);
    SqlCache.Lookup<Counter> lookup = cache.lookUp(Integer.toString(id));
    if (lookup.value().isPresent()) {
      assertThat(lookup.value().get().count()).isGreaterThanOrEqualTo(minCount);
      hitCount.incrementAndGet();
    } else {
      try (Connection connection = client.getDataSource().getConnection()) {
        lookup
            .filler()
            .accept(
                new Counter(
                    id,
                    Long.parseLong(
                        executeSql(connection, "SELECT count FROM counters WHERE id = " + id)
                            .get(0))));
      }
    }
  }

  private static Connection startTransaction(Phasegate client) throws SQLException {
    Connection connection = client.getDataSource().getConnection();
    connection.setAutoCommit(false);
    client.joinTransaction(connection);
    return connection;
  }
}
