package io.phasegate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import io.phasegate.client.Phasegate;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.format.SqlTable;
import io.phasegate.harness.servers.PgBouncer;
import io.phasegate.harness.servers.RedisServer;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The latency of a SELECT, an UPDATE and a COMMIT of a cached row, with and without Phasegate. The
 * baseline invalidates with one DEL. docs/benchmarks.md has the command.
 */
class SqlLatencyBenchmark {
  private static final int ROW_COUNT = 100_000;
  private static final int TRANSACTION_COUNT = 1_000;
  private static final int RUN_COUNT = 3;

  record Stock(long count) {}

  /** A table, the pool that reaches it, and the stock that each of its rows must have. */
  private record Variant(
      String table, DataSource pool, boolean sendsDelete, Map<Integer, Long> expectedStock) {
    Variant(String table, DataSource pool, boolean sendsDelete) {
      this(table, pool, sendsDelete, new HashMap<>());
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 500", "true, 500", "false, 0", "true, 0"})
  void measureLatency(boolean usesPgBouncer, long delayMicros, @TempDir Path directory)
      throws Exception {
    try (RedisServer redis = new RedisServer(directory);
        DelayProxy redisProxy = new DelayProxy(URI.create(redis.getUri()).getPort(), delayMicros);
        PostgresCluster cluster =
            new PostgresCluster(
                directory,
                /* queueServer= */ null,
                /* coordinatorCount= */ 1,
                "{type: redis, options: {servers: ['redis://127.0.0.1:%d']}}"
                    .formatted(redisProxy.getPort()));
        PgBouncer pooler = new PgBouncer(directory, cluster.server);
        HikariDataSource pool = new HikariDataSource();
        Socket cache = new Socket(InetAddress.getLoopbackAddress(), redisProxy.getPort())) {
      cache.setTcpNoDelay(true);
      pool.setJdbcUrl(
          (usesPgBouncer ? pooler.getUri() : cluster.server.getUri())
              + ObservedSocketFactory.URL_PARAMETER);
      ObservedSocketFactory.OBSERVER.set(request -> DelayProxy.spinFor(delayMicros));
      for (String table : List.of("baseline", "cached", "baseline_uncached", "uncached")) {
        cluster.executeSql(
            """
            CREATE TABLE %1$s (id integer PRIMARY KEY, stock bigint DEFAULT 0, title text DEFAULT repeat('x', 180));
            INSERT INTO %1$s SELECT generate_series(1, %2$d); ANALYZE %1$s
            """
                .formatted(table, ROW_COUNT));
      }
      cluster.nodes.runSuccessfully("enforce cached");
      cluster.nodes.runSuccessfully("enforce uncached");
      try (Phasegate client =
          cluster
              .createBuilder("1")
              .dataSource(pool)
              .sqlTable(SqlTable.of("uncached"))
              .cacheBinding(
                  SqlTable.of("cached"),
                  Format.define("stock", 1, JsonCodec.of(Stock.class)),
                  "stock:")
              .connect()) {
        List<Variant> variants =
            List.of(
                new Variant("baseline", pool, /* sendsDelete= */ true),
                new Variant("cached", client.getDataSource(), /* sendsDelete= */ false),
                new Variant("baseline_uncached", pool, /* sendsDelete= */ false),
                new Variant("uncached", client.getDataSource(), /* sendsDelete= */ false));
        String unusedWarmUp = runVariants(variants, cache);
        for (int run = 1; run <= RUN_COUNT; run++) {
          System.out.printf(
              "pgBouncer=%s delayMicros=%d %s%n",
              usesPgBouncer, delayMicros, runVariants(variants, cache));
        }
      }
    }
  }

  /** Alternates after each transaction, so that the machine's load affects all variants alike. */
  private static String runVariants(List<Variant> variants, Socket cache) throws Exception {
    long[][] latencies = new long[variants.size()][TRANSACTION_COUNT];
    for (int index = 0; index < TRANSACTION_COUNT; index++) {
      for (int variant = 0; variant < variants.size(); variant++) {
        int zipfId = (int) Math.pow(ROW_COUNT, ThreadLocalRandom.current().nextDouble());
        long startNanos = System.nanoTime();
        runTransaction(variants.get(variant), zipfId, cache);
        latencies[variant][index] = (System.nanoTime() - startNanos) / 1000;
      }
    }
    Stream.of(latencies).forEach(Arrays::sort);
    return "cached=%s uncached=%s"
        .formatted(
            formatComparison(latencies[0], latencies[1]),
            formatComparison(latencies[2], latencies[3]));
  }

  /** Formats the medians of two sorted series in microseconds, and the increase. */
  private static String formatComparison(long[] baseline, long[] wrapped) {
    long baselineMedian = baseline[TRANSACTION_COUNT / 2];
    long wrappedMedian = wrapped[TRANSACTION_COUNT / 2];
    return "%d/%dus(%+d%%)"
        .formatted(wrappedMedian, baselineMedian, 100 * wrappedMedian / baselineMedian - 100);
  }

  private static void runTransaction(Variant variant, int id, Socket cache) throws Exception {
    try (Connection connection = variant.pool().getConnection()) {
      connection.setAutoCommit(false);
      try (PreparedStatement query =
              connection.prepareStatement(
                  "SELECT stock FROM " + variant.table() + " WHERE id = ?");
          PreparedStatement update =
              connection.prepareStatement(
                  "UPDATE " + variant.table() + " SET stock = stock + 1 WHERE id = ?")) {
        query.setInt(1, id);
        ResultSet row = query.executeQuery();
        assertThat(row.next() ? row.getLong(1) + 1 : 0)
            .isEqualTo(variant.expectedStock().merge(id, 1L, Long::sum));
        update.setInt(1, id);
        update.executeUpdate();
      }
      connection.commit();
    }
    if (variant.sendsDelete()) {
      cache.getOutputStream().write(("DEL stock:" + id + "\r\n").getBytes(UTF_8));
      assertThat(cache.getInputStream().readNBytes(4)).asString(UTF_8).isEqualTo(":0\r\n");
    }
  }
}
