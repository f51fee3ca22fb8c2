package io.phasegate.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.Phasegate;
import io.phasegate.core.format.SqlTable;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Replaces an indexed NOT NULL price by cents under traffic: with {@code apply}, with tuned SQL and
 * with a reimplementation of pgroll's method, in three alternating runs. Arguments: an empty
 * directory, the row count, and optionally the methods.
 */
public final class ColumnChangeBenchmark {
  private static final int BATCH_ROW_COUNT = 1_000;
  private static final Duration WARM_UP = Duration.ofSeconds(3);
  private static final Duration BASELINE = Duration.ofSeconds(7);
  private static final SqlTable ORIGINAL = SqlTable.of("listings");
  private static final SqlTable CHANGED =
      ORIGINAL.addVersion(
          2,
          columns ->
              columns
                  .addColumn("cents", "bigint", "price * 100")
                  .dropColumn("price", "cents / 100.0"));

  private enum Method {
    UNLIMITED,
    ADAPTIVE,
    // With 1, 2 and 8 connections. Compare ADAPTIVE with the fastest that has no higher p99.
    TUNED_SQL_1,
    TUNED_SQL_2,
    TUNED_SQL_8,
    PGROLL
  }

  private final PostgresCluster cluster;
  private final int rowCount;

  private ColumnChangeBenchmark(PostgresCluster cluster, int rowCount) {
    this.cluster = cluster;
    this.rowCount = rowCount;
  }

  public static void main(String[] arguments) throws Exception {
    List<Method> methods =
        arguments.length > 2
            ? Stream.of(arguments).skip(2).map(Method::valueOf).toList()
            : Collections.nCopies(3, List.of(Method.values())).stream()
                .flatMap(List::stream)
                .toList();
    for (Method method : methods) {
      Path directory = Files.createDirectory(Path.of(arguments[0], UUID.randomUUID().toString()));
      try (PostgresCluster cluster = new PostgresCluster(directory)) {
        new ColumnChangeBenchmark(cluster, Integer.parseInt(arguments[1])).measureMethod(method);
      }
    }
  }

  private void measureMethod(Method method) throws Exception {
    createTable();
    try (Phasegate client = cluster.connectSqlBuild(ORIGINAL);
        PriceTraffic traffic = new PriceTraffic(client.getDataSource(), rowCount)) {
      Thread.sleep(WARM_UP.toMillis());
      traffic.drainLatencyMillis();
      Thread.sleep(BASELINE.toMillis());
      double[] baseline = traffic.drainLatencyMillis();
      String startPosition = queryText("SELECT pg_current_wal_insert_lsn()");
      long startNanos = System.nanoTime();
      long backfillNanos =
          switch (method) {
            case UNLIMITED, ADAPTIVE -> convertWithApply(method);
            case TUNED_SQL_1 -> convertWithTunedSql(1);
            case TUNED_SQL_2 -> convertWithTunedSql(2);
            case TUNED_SQL_8 -> convertWithTunedSql(8);
            case PGROLL -> convertWithPgrollMethod();
          };
      long totalNanos = System.nanoTime() - startNanos;
      double[] latencies = traffic.drainLatencyMillis();
      System.out.printf(
          "method=%s backfillRowsPerSecond=%.0f totalSeconds=%.1f walBytesPerRow=%s heapMegabytes=%s baselineP99Millis=%.1f p99Millis=%.1f maxMillis=%.0f loadAverage=%.0f%n",
          method,
          rowCount * 1e9 / backfillNanos,
          totalNanos / 1e9,
          queryText(
              "SELECT round((pg_current_wal_insert_lsn() - '%s') / %d)"
                  .formatted(startPosition, rowCount)),
          queryText("SELECT pg_relation_size('listings') / 1000000"),
          baseline[baseline.length * 99 / 100],
          latencies[latencies.length * 99 / 100],
          latencies[latencies.length - 1],
          ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
      assertThat(queryText("SELECT count(*) FROM listings WHERE cents = price * 100"))
          .isEqualTo(Integer.toString(rowCount));
    }
  }

  private void createTable() throws SQLException {
    cluster.executeSql(
        """
        CREATE TABLE listings (id bigint, seller_id bigint, sku text, price numeric(10,2) NOT NULL,
          body text, updated_at timestamptz);
        INSERT INTO listings SELECT id, random() * 50000, md5(id::text), random() * 1000,
          repeat('x', 100 + (random() * 100)::integer), now() FROM generate_series(1, %d) id;
        ALTER TABLE listings ADD PRIMARY KEY (id), ADD UNIQUE (sku);
        CREATE INDEX ON listings (seller_id);
        CREATE INDEX ON listings (price)
        """
            .formatted(rowCount));
    cluster.executeSql("VACUUM (FREEZE, ANALYZE) listings");
    cluster.executeSql("CHECKPOINT");
    cluster.nodes.runSuccessfully("enforce listings");
  }

  /** Like the other methods, returns the duration of the backfill in nanoseconds. */
  private long convertWithApply(Method method) throws Exception {
    Path manifest = cluster.writeManifest(CHANGED);
    CompletableFuture<String> application =
        CompletableFuture.supplyAsync(
            () -> cluster.nodes.runSuccessfully("apply --timeout 1h " + manifest));
    Map<String, Long> stageStartNanos = new HashMap<>();
    try (Connection connection = openConnection()) {
      while (!application.isDone()) {
        for (String stage :
            PostgresCluster.executeSql(connection, "SELECT stage FROM phasegate.column_changes")) {
          if (stageStartNanos.isEmpty() && method == Method.UNLIMITED) {
            cluster.nodes.runSuccessfully("throttle listings --unlimited");
          }
          stageStartNanos.putIfAbsent(stage, System.nanoTime());
        }
        Thread.sleep(10);
      }
    }
    application.join();
    return requireNonNull(stageStartNanos.get("BUILD_INDEXES"))
        - requireNonNull(stageStartNanos.get("BACKFILL"));
  }

  /** The trigger keeps concurrent writes correct, and does not fire for the backfill. */
  private long convertWithTunedSql(int threadCount) throws SQLException {
    cluster.executeSql(
        """
        ALTER TABLE listings ADD cents bigint;
        CREATE FUNCTION convert_up() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN NEW.cents := NEW.price * 100; RETURN NEW; END';
        CREATE TRIGGER convert_up BEFORE INSERT OR UPDATE OF price ON listings
          FOR EACH ROW EXECUTE FUNCTION convert_up()
        """);
    long startNanos = System.nanoTime();
    PriceTraffic.startThreads(
            threadCount,
            index ->
                convertKeyRange(
                    (long) rowCount * index / threadCount,
                    (long) rowCount * (index + 1) / threadCount))
        .join();
    return finishChange(startNanos);
  }

  private void convertKeyRange(long startKey, long endKey) throws SQLException {
    try (Connection connection = openConnection();
        PreparedStatement select =
            connection.prepareStatement("SELECT id, price FROM listings WHERE id > ? AND id <= ?");
        PreparedStatement update =
            connection.prepareStatement(
                "UPDATE listings l SET cents = u.cents FROM unnest(?::bigint[], ?::bigint[]) u(id, cents) WHERE l.id = u.id AND l.cents IS NULL")) {
      for (long key = startKey; key < endKey; key += BATCH_ROW_COUNT) {
        select.setLong(1, key);
        select.setLong(2, Math.min(endKey, key + BATCH_ROW_COUNT));
        long[] ids = new long[BATCH_ROW_COUNT];
        long[] cents = new long[BATCH_ROW_COUNT];
        ResultSet rows = select.executeQuery();
        for (int index = 0; rows.next(); index++) {
          ids[index] = rows.getLong(1);
          cents[index] = rows.getBigDecimal(2).movePointRight(2).longValueExact();
        }
        update.setObject(1, ids);
        update.setObject(2, cents);
        update.executeUpdate();
      }
    }
  }

  private long convertWithPgrollMethod() throws SQLException {
    String trigger =
        """
        CREATE FUNCTION %1$s() RETURNS trigger LANGUAGE plpgsql AS $$
          DECLARE id bigint := NEW.id; seller_id bigint := NEW.seller_id; sku text := NEW.sku;
            price numeric := NEW.price; body text := NEW.body; updated_at timestamptz := NEW.updated_at;
            path text;
          BEGIN
            SELECT current_setting INTO path FROM current_setting('search_path');
            IF path %2$s 'v2' THEN %3$s; NEW.needs_backfill := false; END IF;
            RETURN NEW;
          END $$;
        CREATE TRIGGER %1$s BEFORE INSERT OR UPDATE ON listings FOR EACH ROW EXECUTE FUNCTION %1$s();
        """;
    cluster.executeSql(
        "ALTER TABLE listings ADD cents bigint, ADD needs_backfill boolean DEFAULT true;"
            + trigger.formatted("convert_up", "<>", "NEW.cents := price * 100")
            + trigger.formatted("convert_down", "=", "NEW.price := NEW.cents / 100.0"));
    long startNanos = System.nanoTime();
    try (Connection connection = openConnection()) {
      for (String key = "0"; key != null; ) {
        key =
            PostgresCluster.executeSql(
                    connection,
                    """
            WITH batch AS (SELECT id FROM listings WHERE needs_backfill AND id > %s
                ORDER BY id LIMIT %d FOR NO KEY UPDATE),
              changed AS (UPDATE listings l SET id = l.id FROM batch WHERE l.id = batch.id RETURNING l.id)
            SELECT max(id) FROM changed
            """
                        .formatted(key, BATCH_ROW_COUNT))
                .get(0);
      }
    }
    return finishChange(startNanos);
  }

  /** Carries the index and NOT NULL over, after a backfill that began at {@code startNanos}. */
  private long finishChange(long startNanos) throws SQLException {
    long backfillNanos = System.nanoTime() - startNanos;
    for (String statement :
        List.of(
            "CREATE INDEX CONCURRENTLY ON listings (cents)",
            "ALTER TABLE listings ADD CONSTRAINT filled CHECK (cents IS NOT NULL) NOT VALID",
            "ALTER TABLE listings VALIDATE CONSTRAINT filled; ANALYZE listings (cents)",
            "ALTER TABLE listings ALTER cents SET NOT NULL")) {
      cluster.executeSql(statement);
    }
    return backfillNanos;
  }

  /**
   * Every method's backfill skips the fence's triggers, and uses the primary key whatever the
   * statistics say.
   */
  private Connection openConnection() throws SQLException {
    Connection connection = DriverManager.getConnection(cluster.server.getUri());
    PostgresCluster.executeSql(
        connection, "SET phasegate.converting = on; SET enable_seqscan = off");
    return connection;
  }

  private String queryText(String sql) throws SQLException {
    return cluster.executeSql(sql).get(0);
  }
}
