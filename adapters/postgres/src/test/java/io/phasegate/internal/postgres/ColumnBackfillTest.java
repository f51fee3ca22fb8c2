package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.harness.servers.PgBouncer;
import io.phasegate.harness.servers.PostgresServer;
import io.phasegate.internal.postgres.table.PostgresTable;
import io.phasegate.protocol.AdvanceColumnsResponse;
import io.phasegate.protocol.StoreKind;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The backfill and the DDL of a column change, beside other transactions and faults. */
class ColumnBackfillTest extends SqlTableFixture {
  private static final int ROW_COUNT = 30_000;

  private final ExecutorService executor = Executors.newCachedThreadPool();

  @BeforeEach
  void createTable() throws SQLException {
    executeSql(
        """
        CREATE TABLE items (id int PRIMARY KEY, title text UNIQUE, hits int DEFAULT 0, body text)
          WITH (autovacuum_enabled = off);
        INSERT INTO items SELECT id, id, 0, repeat('x', 150) FROM generate_series(1, %d) id
        """
            .formatted(ROW_COUNT));
  }

  @AfterEach
  void stopThreads() {
    executor.shutdownNow();
  }

  private void startBackfill() throws Exception {
    startChange(columns -> columns.renameColumn("title", "name"));
    advanceUntil("converting rows"::equals);
  }

  /** Converts a fraction of the table. */
  private static void convertSomeRows() throws SQLException {
    TestDatabase.awaitResult(
        POSTGRES.table.advanceColumns(createRequest().setMaxRowsPerSecond(10_000).build()));
    assertThat(countUnconvertedRows()).isBetween(1, ROW_COUNT - 1);
  }

  private static int countUnconvertedRows() throws SQLException {
    return Integer.parseInt(
        executeSql("SELECT count(*) FROM items WHERE name IS DISTINCT FROM title").get(0));
  }

  @Test
  void reportsLagOfStandbyBeforeFirstRound() throws Exception {
    try (PostgresServer unused =
        POSTGRES.database.server.startStandby(directory, List.of("recovery_min_apply_delay=1h"))) {
      TestDatabase.waitUntil(
          () -> {
            executeSql("UPDATE items SET hits = hits + 1 WHERE id = 1");
            return executeSql("SELECT replay_lag > '100 ms' FROM pg_stat_replication")
                .contains("t");
          });
      startChange(columns -> columns.renameColumn("title", "name"));

      AdvanceColumnsResponse response = advanceOnce();

      assertThat(response.getBackfilling()).isFalse();
      assertThat(response.getLagMillis()).isPositive();
    }
  }

  @Test
  void convertsMostRowsWithinTheirPages() throws Exception {
    executeSql("CREATE TABLE positions AS SELECT id, (ctid::text::point)[0] page FROM items");
    startBackfill();
    TestDatabase.awaitResult(
        POSTGRES.table.advanceColumns(createRequest().setConcurrency(1).build()));

    assertThat(countUnconvertedRows()).isZero();
    assertThat(
            Integer.parseInt(
                executeSql(
                        "SELECT count(*) FROM items i JOIN positions USING (id) WHERE (i.ctid::text::point)[0] = page")
                    .get(0)))
        .isGreaterThan(ROW_COUNT / 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"CLUSTER items USING descending", "UPDATE items SET hits = 1, body = body || 'y'"})
  void convertsRowsThatMoveToFinishedPages(String movingStatement) throws Exception {
    executeSql("CREATE INDEX descending ON items (id DESC)");
    startBackfill();
    convertSomeRows();
    executeSql("DELETE FROM items WHERE name IS NOT NULL");
    executeSql("VACUUM items");

    executeSql(movingStatement);
    finishChange();
    assertThat(countUnconvertedRows()).isZero();
  }

  @Test
  void changesColumnsThroughPoolerAsOrdinaryRole() throws Exception {
    assumeTrue(
        PgBouncer.findExecutable().isPresent() || "true".equals(System.getenv("CI")),
        PgBouncer.INSTALL_HINT);
    executeSql(
        """
    CREATE ROLE shop;
    GRANT CREATE ON DATABASE postgres TO shop;
    GRANT ALL ON SCHEMA public TO shop;
    ALTER TABLE items OWNER TO shop;
    ALTER ROLE phasegate SET role = shop
    """);
    try (PgBouncer pooler = new PgBouncer(directory, POSTGRES.database.server)) {
      POSTGRES.table.close();
      POSTGRES.table =
          (PostgresTable)
              POSTGRES.database.openStore(
                  StoreKind.TABLE,
                  JsonNodeFactory.instance.objectNode().put("url", pooler.getUri()));
      applyChange(
          columns ->
              columns
                  .renameColumn("title", "name")
                  .addColumn("size", "int NOT NULL", "length(title)"));
      executeAs(2, "INSERT INTO items (id, name, size) VALUES (0, 'a', 1)");
      assertThat(countUnconvertedRows()).isZero();
      contractOldestVersion();
      assertThat(
              executeSql(
                  "SELECT DISTINCT tableowner FROM pg_tables WHERE schemaname = 'phasegate'"))
          .containsExactly("shop");
    } finally {
      executeSql("SET ROLE NONE; ALTER ROLE phasegate RESET role");
    }
  }

  @Test
  void resumesAfterServerCrash() throws Exception {
    startBackfill();
    convertSomeRows();
    POSTGRES.database.server.restart();
    finishChange();
    assertThat(countUnconvertedRows()).isZero();
  }

  @Test
  void convertsOtherRowsWhileOneIsLockedAndWaitsForIt() throws Exception {
    startBackfill();
    try (Connection unused =
        POSTGRES.database.beginTransaction(
            "READ COMMITTED", "SELECT FROM items WHERE id = 1 FOR UPDATE")) {
      TestDatabase.waitUntil(() -> advanceOnce().getBackfilling() && countUnconvertedRows() == 1);
      assertThat(advanceOnce().getActivity()).isEqualTo("converting rows, 99%");
    }
    finishChange();
    assertThat(countUnconvertedRows()).isZero();
  }

  @Test
  void releasesWritersWhileDdlWaitsForLongTransaction() throws Exception {
    startChange(columns -> columns.renameColumn("title", "name"));
    advanceUntil("adding columns"::equals);
    try (Connection unused =
        POSTGRES.database.beginTransaction("READ COMMITTED", "SELECT FROM items LIMIT 1")) {
      CompletableFuture<?> attempt = POSTGRES.table.advanceColumns(createRequest().build());
      do {
        executeSql("SET lock_timeout = '20s'; UPDATE items SET hits = hits + 1 WHERE id = 1");
      } while (!attempt.isDone());
      assertThatThrownBy(attempt::join).hasMessageContaining(" timeout");
    }
    finishChange();
  }

  @Test
  void finishesWhenSeveralLeadersAdvanceAtOnce() throws Exception {
    executeSql("ALTER TABLE items ALTER title SET NOT NULL");
    startChange(columns -> columns.renameColumn("title", "name"));
    runConcurrently(3, index -> advanceUntilIdle());
    finishChange();
    assertThat(countUnconvertedRows()).isZero();
    contractOldestVersion();
    assertThat(describeTable())
        .contains("name text NOT NULL", "items_title_key UNIQUE (name)")
        .hasSize(6);
  }

  @Test
  void retriesValidationOfConstraintThatAnotherLeaderHasDropped() throws Exception {
    executeSql("ALTER TABLE items ALTER title SET NOT NULL");
    startBackfill();
    advanceUntil("validating constraints"::equals);
    try (Connection other =
        POSTGRES.database.beginTransaction(
            "READ COMMITTED", "LOCK items IN SHARE UPDATE EXCLUSIVE MODE")) {
      CompletableFuture<?> attempt = POSTGRES.table.advanceColumns(createRequest().build());
      TestDatabase.waitUntil(
          () ->
              attempt.isDone()
                  || !executeSql("SELECT pid FROM pg_locks WHERE NOT granted").isEmpty());

      TestDatabase.executeSql(
          other,
          "ALTER TABLE items DROP CONSTRAINT name_not_null_phasegate_v2; UPDATE phasegate.column_changes SET stage = 'READY'; COMMIT");

      assertThatThrownBy(attempt::join).hasMessageContaining("UNAVAILABLE");
    }
  }

  @Test
  void rebuildsIndexWhoseBuildWasInterrupted() throws Exception {
    startBackfill();
    advanceUntil("building indexes"::equals);
    try (Connection unused = POSTGRES.database.beginTransaction("REPEATABLE READ", "SELECT 1")) {
      CompletableFuture<?> build = POSTGRES.table.advanceColumns(createRequest().build());
      TestDatabase.waitUntil(
          () ->
              !executeSql(
                      "SELECT pg_terminate_backend(pid) FROM pg_stat_progress_create_index WHERE phase = 'waiting for old snapshots'")
                  .isEmpty());
      assertThatThrownBy(build::join).hasMessageContaining("UNAVAILABLE");
    }
    assertThat(describeTable()).anyMatch(line -> line.endsWith("INVALID"));
    finishChange();
    assertThat(describeTable())
        .noneMatch(line -> line.endsWith("INVALID"))
        .contains("items_title_key_phasegate_v2 UNIQUE (name)");
  }

  @Test
  void leavesNoIndexThatRefusesOldWritersAfterFailedUniqueBuild() throws Exception {
    assertThatThrownBy(
            () ->
                applyChange(
                    columns ->
                        columns
                            .addColumn("name", "text", "left(title, 2)")
                            .dropColumnAcceptingLoss("title", "name")))
        .hasMessageContaining("could not create unique index \"items_title_key_phasegate_v2\"");
    assertThat(describeTable()).noneMatch(line -> line.contains("phasegate_v2"));
  }

  @Test
  void appliesContendedUpsertsOfBothVersionsOnReplacedUniqueColumn() throws Exception {
    int valueCount = 400;
    int writerCount = 4;
    executeSql("CREATE SEQUENCE ids START 100000");
    applyChange(columns -> columns.renameColumn("title", "name"));
    CyclicBarrier barrier = new CyclicBarrier(writerCount);

    runConcurrently(
        writerCount,
        index -> {
          try (Connection connection = POSTGRES.database.openConnection()) {
            for (int value = 0; value < valueCount; value++) {
              barrier.await(30, TimeUnit.SECONDS);
              TestDatabase.executeSql(
                  connection,
                  tagStatement(
                      1 + index % 2,
                      "INSERT INTO items (id, %1$s, hits) SELECT nextval('ids'), '%2$d-' || n, 1 FROM generate_series(1, 5) n ON CONFLICT (%1$s) DO UPDATE SET hits = items.hits + 1"
                          .formatted(index % 2 == 0 ? "title" : "name", value)));
            }
          }
        });
    executeAs(
        2,
        "INSERT INTO items (id, name) SELECT nextval('ids'), 'bulk' || n FROM generate_series(1, 50000) n ON CONFLICT (name) DO NOTHING");

    assertThat(executeSql("SELECT sum(hits) FROM items"))
        .containsExactly(Integer.toString(5 * valueCount * writerCount));
  }

  private interface IndexedTask {
    void runTask(int index) throws Exception;
  }

  private void runConcurrently(int threadCount, IndexedTask task) throws Exception {
    List<Callable<Integer>> calls =
        IntStream.range(0, threadCount)
            .<Callable<Integer>>mapToObj(
                index ->
                    () -> {
                      task.runTask(index);
                      return index;
                    })
            .toList();
    for (Future<Integer> result : executor.invokeAll(calls)) {
      result.get();
    }
  }
}
