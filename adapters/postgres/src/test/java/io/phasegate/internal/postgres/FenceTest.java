package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.createState;
import static io.phasegate.store.conformance.TableFixtures.createGet;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.RaiseFenceRequest;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fence against transactions that stay open, which direct connections imitate. */
class FenceTest extends TableFixture {
  private static final String USE_FIRST_EPOCH = "SET LOCAL phasegate.epoch = 1; ";
  private static final String INSERTION = "INSERT INTO phasegate.rows_cart VALUES ('late', '1')";
  private static final String SELECTION = "SELECT key FROM phasegate.rows_cart";

  @BeforeEach
  void raiseFirstFence() {
    raiseFence(1, 1, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"})
  void refusesWriteOfTransactionWhoseSnapshotPrecedesFence(String isolationLevel)
      throws SQLException {
    try (Connection stale = beginTransaction(isolationLevel, USE_FIRST_EPOCH + SELECTION)) {
      raiseFence(2, 1, 1, 2);

      assertThatThrownBy(() -> TestDatabase.executeSql(stale, INSERTION))
          .hasMessageContaining("STALE_EPOCH: epoch=1 is below minimumEpoch=2");
    }
  }

  /** PostgreSQL 18 reports no value of a sequence to such a role, where earlier releases fail. */
  @Test
  void refusesRoleThatCannotReadFence() throws SQLException {
    raiseFence(2, 1, 1);
    executeSql(
        """
        CREATE ROLE billing; GRANT USAGE ON SCHEMA phasegate TO billing;
        GRANT ALL ON ALL TABLES IN SCHEMA phasegate TO billing; GRANT USAGE ON SEQUENCE phasegate.revisions TO billing
        """);

    assertThat(List.of(USE_FIRST_EPOCH + INSERTION, "SELECT phasegate.check_epoch(1, 0)"))
        .allSatisfy(
            sql ->
                assertThatThrownBy(() -> executeSql("SET ROLE billing; " + sql))
                    .hasMessageContaining("permission denied for sequence table_fence"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT phasegate.check_epoch(NULL, 0)",
        "SELECT phasegate.lock_epoch('phasegate.table_fence', NULL, NULL)",
        "ALTER SEQUENCE phasegate.table_fence RESTART 2; SELECT phasegate.check_epoch(1, 0)",
        "DELETE FROM phasegate.control; SELECT phasegate.start_edit('cart=1')",
        "SELECT phasegate.check_identity('TABLE', NULL, 7, 1)"
      })
  void refusesCheckWithUnknownValue(String sql) {
    assertThatThrownBy(() -> executeSql(sql))
        .hasMessageFindingMatch("STALE_EPOCH|NOT_ADMITTED|has no fence");
  }

  @Test
  void waitsForUncommittedWriteBeforeReportingFence() throws Exception {
    try (Connection writer = beginTransaction("READ COMMITTED", USE_FIRST_EPOCH + INSERTION)) {
      CompletableFuture<Empty> fence =
          getStore()
              .raiseFence(RaiseFenceRequest.newBuilder().setState(createState(2, 1, 1, 2)).build());

      // Commits as soon as the fence waits, and fails if it never does.
      TestDatabase.executeSql(
          writer,
          """
          SET LOCAL statement_timeout = '60s';
          DO $$ BEGIN
            WHILE NOT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted)
            LOOP PERFORM pg_sleep(0.001); END LOOP;
          END $$;
          COMMIT
          """);

      awaitResult(fence);
      assertThat(countRecords()).containsExactly(Map.entry(1, 1L));
    }
  }

  @Test
  void terminatesPausedWriterAndIgnoresPausedReaderWithoutBlockingOthers() throws Exception {
    try (Connection writer = beginTransaction("READ COMMITTED", USE_FIRST_EPOCH + INSERTION);
        Connection reader = beginTransaction("REPEATABLE READ", SELECTION);
        Connection healthy = POSTGRES.database.openConnection()) {
      // Any wait of 100 ms for a lock fails the statement, however loaded the machine is.
      TestDatabase.executeSql(healthy, "SET lock_timeout = '100ms'; SET phasegate.epoch = 2");
      CompletableFuture<Empty> fence =
          getStore()
              .raiseFence(RaiseFenceRequest.newBuilder().setState(createState(2, 1, 1, 2)).build());

      TestDatabase.waitUntil(
          () -> {
            TestDatabase.executeSql(
                healthy, "INSERT INTO phasegate.rows_cart VALUES (gen_random_uuid(), '1')");
            return countVersions(0).getFenceEpoch() == 2;
          });

      assertThatThrownBy(() -> TestDatabase.executeSql(writer, "COMMIT"))
          .isInstanceOf(SQLException.class);
      awaitResult(fence);
      assertThat(executeSql(SELECTION)).isNotEmpty().doesNotContain("late");
      assertThat(TestDatabase.executeSql(reader, SELECTION)).isEmpty();
    }
  }

  @Test
  void terminatesOwnTransactionThatStallsWithRowLock() throws SQLException {
    try (Connection stalled =
        beginTransaction(
            "READ COMMITTED", "SET application_name = phasegate; " + USE_FIRST_EPOCH + INSERTION)) {
      CommitResponse response =
          awaitResult(sendWrite(1, createPut("late", OLD_RECORD).setExpectedRevision(0)));

      assertThat(response.getOutcome()).isEqualTo(CommitResponse.Outcome.COMMITTED);
      assertThat(stalled.isValid(60)).isFalse();
    }
  }

  @Test
  void marksItsTransactionsWhateverApplicationNameConnectionHas() throws SQLException {
    try (Connection connection = POSTGRES.database.openConnection()) {
      TestDatabase.executeSql(connection, "SET application_name = shop");
      String name =
          new Pipeline(connection, List.of())
              .commitTextQuery(Sql.of("SHOW application_name"))
              .get(0);
      assertThat(TestDatabase.executeSql(connection, "SHOW application_name"))
          .containsExactly("shop");
      TestDatabase.executeSql(
          connection,
          "BEGIN; SET application_name = '%s'; ".formatted(name) + USE_FIRST_EPOCH + INSERTION);

      awaitResult(sendWrite(1, createPut("late", OLD_RECORD).setExpectedRevision(0)));

      assertThat(connection.isValid(60)).isFalse();
    }
  }

  @Test
  void givesEachRunningCommitAnOutboxWriterOfItsOwn() throws SQLException {
    String lock = "SELECT phasegate.lock_outbox_writer()";
    try (Connection stalled = beginTransaction("READ COMMITTED", lock)) {
      assertThat(executeSql(lock)).containsExactly("1");
      assertThat(TestDatabase.executeSql(stalled, lock)).containsExactly("0");
    }
  }

  @Test
  void raisesFenceWhileOldEpochLockIsNeverFree() throws Exception {
    int writerCount = 16;
    ExecutorService threads = Executors.newFixedThreadPool(writerCount);
    try {
      List<Future<SQLException>> refusals =
          Stream.generate(() -> threads.submit(FenceTest::writeUntilRefused))
              .limit(writerCount)
              .toList();
      TestDatabase.waitUntil(() -> countRecords().getOrDefault(1, 0L) > 10L * writerCount);

      raiseFence(2, 1, 1, 2);

      Map<Integer, Long> countsAtFence = countRecords();
      for (Future<SQLException> refusal : refusals) {
        assertThat(refusal.get().getMessage()).contains("STALE_EPOCH");
      }
      assertThat(countRecords()).isEqualTo(countsAtFence);
    } finally {
      threads.shutdownNow();
    }
  }

  private static SQLException writeUntilRefused() {
    try (Connection writer = POSTGRES.database.openConnection()) {
      TestDatabase.executeSql(writer, "SET phasegate.epoch = 1; SET synchronous_commit = off");
      while (true) {
        TestDatabase.executeSql(
            writer,
            "INSERT INTO phasegate.rows_cart SELECT gen_random_uuid(), '1' FROM pg_sleep(0.01)");
      }
    } catch (SQLException e) {
      return e;
    }
  }

  @Test
  void refusesStaleDeleteAndReadInServerAfterKill() throws Exception {
    awaitResult(sendWrite(1, createPut("a", OLD_RECORD)));
    raiseFence(2, 1, 1, 2);
    POSTGRES.database.server.restart();

    assertThatThrownBy(() -> executeSql("SET phasegate.epoch = 1; DELETE FROM phasegate.rows_cart"))
        .hasMessageContaining("STALE_EPOCH");
    assertFailure(getStore().getRow(createGet(1, "a").build()), ErrorCode.STALE_EPOCH);
    assertThat(getRow(2, "a").getEnvelope()).isEqualTo(OLD_RECORD);
  }
}
