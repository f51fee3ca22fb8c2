package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createConversion;
import static io.phasegate.store.conformance.StoreFixtures.createScan;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.phasegate.internal.postgres.table.PostgresTable;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.SplitRangeRequest;
import io.phasegate.protocol.VersionCounts;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/**
 * Converts the same table with the adapter, with tuned SQL and with a reimplementation of pgroll's
 * method, in three alternating runs. Arguments: an empty directory, and the row count.
 */
public final class ConversionBenchmark {
  private static final int THREAD_COUNT = 8;
  private static final int BATCH_ROW_COUNT = 1_000;
  private static final int BATCH_BYTES = 512 << 10;

  private final BenchmarkTable table;

  private ConversionBenchmark(BenchmarkTable table) {
    this.table = table;
  }

  public static void main(String[] arguments) throws Exception {
    try (BenchmarkTable table =
        new BenchmarkTable(Path.of(arguments[0]), Integer.parseInt(arguments[1]))) {
      ConversionBenchmark benchmark = new ConversionBenchmark(table);
      for (int run = 0; run < 3; run++) {
        benchmark.measureMethod("phasegate", benchmark::convertWithAdapter);
        benchmark.measureMethod("tuned-sql", benchmark::convertWithTunedSql);
        benchmark.measureMethod("pgroll", benchmark::convertWithTriggers);
      }
    }
  }

  /** Times {@code method}, which returns the column that holds the converted payloads. */
  private void measureMethod(String name, Callable<String> method) throws Exception {
    table.createRows();
    long serverMicros = table.measureServerCpuMicros();
    long clientMicros = BenchmarkTable.getClientCpuMicros();
    long startNanos = System.nanoTime();
    String column = method.call();
    double rowsPerSecond = table.rowCount * 1e9 / (double) (System.nanoTime() - startNanos);
    clientMicros = BenchmarkTable.getClientCpuMicros() - clientMicros;
    serverMicros = table.measureServerCpuMicros() - serverMicros;
    table.checkConverted(column);
    System.out.printf(
        "method=%s rowsPerSecond=%.0f serverMicrosPerRow=%.1f clientMicrosPerRow=%.1f loadAverage=%.0f%n",
        name,
        rowsPerSecond,
        (double) serverMicros / table.rowCount,
        (double) clientMicros / table.rowCount,
        BenchmarkTable.getLoadAverage());
  }

  private String convertWithAdapter() throws Exception {
    try (PostgresTable store = table.openStore()) {
      List<LocatorRange> ranges =
          store
              .splitRange(
                  SplitRangeRequest.newBuilder()
                      .setFormat(FORMAT)
                      .setMaxRangeCount(THREAD_COUNT)
                      .build())
              .join()
              .getRangesList();
      BenchmarkTable.runThreads(ranges.size(), index -> convertRange(store, ranges.get(index)));
      VersionCounts counts =
          store.countVersions(CountVersionsRequest.newBuilder().setFormat(FORMAT).build()).join();
      assertThat(counts.getRecordCountsMap()).containsOnlyKeys(2);
    }
    return "body";
  }

  private static void convertRange(PostgresTable store, LocatorRange range) {
    ScanRequest.Builder scan = createScan(3, 0, 2).setMaxBytes(BATCH_BYTES).setRange(range);
    do {
      ScanResponse page = store.scanRecords(scan.build()).join();
      store
          .convertRecords(
              createConversion(scan.build(), page, ConversionBenchmark::convertEnvelope))
          .join();
      scan.getRangeBuilder().setStart(page.getNextStart());
    } while (!scan.getRange().getStart().isEmpty());
  }

  private static Envelope convertEnvelope(Envelope envelope) {
    return Envelope.newBuilder()
        .setVersion(2)
        .setPayload(
            ByteString.copyFrom(BenchmarkTable.convertPayload(envelope.getPayload().toByteArray())))
        .build();
  }

  private String convertWithTunedSql() throws Exception {
    table.database.executeSql(
        "ALTER TABLE listings ADD version integer NOT NULL DEFAULT 1, ADD revision bigint NOT NULL DEFAULT 1; ANALYZE listings (version, revision)");
    BenchmarkTable.runThreads(
        THREAD_COUNT,
        index ->
            convertKeyRange(
                (long) table.rowCount * index / THREAD_COUNT,
                (long) table.rowCount * (index + 1) / THREAD_COUNT));
    return "body";
  }

  private void convertKeyRange(long afterId, long lastId) throws SQLException {
    try (Connection connection = table.database.openConnection();
        PreparedStatement selection =
            connection.prepareStatement(
                "SELECT id, revision, body FROM listings WHERE id > ? AND id <= ? AND version = 1 ORDER BY id LIMIT "
                    + BATCH_ROW_COUNT);
        PreparedStatement update =
            connection.prepareStatement(
                """
            UPDATE listings t SET body = u.body::jsonb, version = 2
            FROM unnest(?::bigint[], ?::bigint[], ?::text[]) u(id, revision, body)
            WHERE t.id = u.id AND t.revision = u.revision AND t.version = 1
            """)) {
      selection.setLong(1, afterId);
      selection.setLong(2, lastId);
      while (true) {
        List<Long> ids = new ArrayList<>();
        List<Long> revisions = new ArrayList<>();
        List<String> bodies = new ArrayList<>();
        for (ResultSet rows = selection.executeQuery(); rows.next(); ) {
          ids.add(rows.getLong(1));
          revisions.add(rows.getLong(2));
          bodies.add(new String(BenchmarkTable.convertPayload(rows.getBytes(3)), UTF_8));
        }
        if (ids.isEmpty()) {
          return;
        }
        update.setObject(1, ids.toArray(Long[]::new));
        update.setObject(2, revisions.toArray(Long[]::new));
        update.setObject(3, bodies.toArray(String[]::new));
        update.executeUpdate();
        selection.setLong(1, ids.get(ids.size() - 1));
      }
    }
  }

  private String convertWithTriggers() throws SQLException {
    table.database.executeSql(
        """
        ALTER TABLE listings ADD new_body jsonb;
        CREATE FUNCTION convert_up() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF current_setting('search_path') <> 'v2' THEN NEW.new_body := %s; END IF;
          RETURN NEW;
        END $$;
        CREATE FUNCTION convert_down() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF current_setting('search_path') = 'v2' THEN
            NEW.body := (NEW.new_body - 'cents')
              || jsonb_build_object('price', (NEW.new_body->'cents')::bigint / 100);
          END IF;
          RETURN NEW;
        END $$;
        CREATE TRIGGER up BEFORE INSERT OR UPDATE ON listings FOR EACH ROW EXECUTE FUNCTION convert_up();
        CREATE TRIGGER down BEFORE INSERT OR UPDATE ON listings FOR EACH ROW EXECUTE FUNCTION convert_down()
        """
            .formatted(String.format(BenchmarkTable.UP_EXPRESSION, "NEW.body")));
    try (Connection connection = table.database.openConnection();
        PreparedStatement batch =
            connection.prepareStatement(
                """
            WITH batch AS (SELECT id FROM listings WHERE id > ? ORDER BY id LIMIT %d FOR NO KEY UPDATE),
            updated AS (UPDATE listings t SET id = t.id FROM batch WHERE t.id = batch.id RETURNING t.id)
            SELECT max(id) FROM updated
            """
                    .formatted(BATCH_ROW_COUNT))) {
      for (long afterId = 0; afterId < table.rowCount; ) {
        batch.setLong(1, afterId);
        ResultSet result = batch.executeQuery();
        result.next();
        afterId = result.getLong(1);
      }
    }
    return "new_body";
  }
}
