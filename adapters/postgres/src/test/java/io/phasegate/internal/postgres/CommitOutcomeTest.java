package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.createState;
import static io.phasegate.store.conformance.TableFixtures.createCommit;
import static io.phasegate.store.conformance.TableFixtures.createDelete;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.SqlSession;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.postgres.store.EpochFence;
import io.phasegate.internal.postgres.table.PostgresTable;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.LoadRowsRequest;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.ReplayDeadLettersRequest;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.Row;
import io.phasegate.protocol.SettleRequest;
import io.phasegate.protocol.Settlement;
import io.phasegate.protocol.StoreKind;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits that a cancellation or a missing synchronous standby leaves in doubt. */
class CommitOutcomeTest extends TableFixture {
  private static final RequestHeader HEADER = RequestHeader.newBuilder().setEpoch(1).build();
  private static final QueuePartition PARTITION =
      QueuePartition.newBuilder().setFormat("cart").setQueue("jobs").build();

  /** The server handles a cancellation during the flush when it logs the statement. */
  private static final String SLOW_FLUSH_OPTIONS =
      "&options=--commit_delay%3D100000%20--commit_siblings%3D0%20--log_min_duration_statement%3D10";

  @BeforeEach
  void raiseFences() {
    raiseFence(1, 1, 1);
    awaitResult(
        POSTGRES.queue.raiseFence(
            RaiseFenceRequest.newBuilder().setState(createState(1, 1, 1)).build()));
  }

  @AfterEach
  void removeSynchronousStandby() throws Exception {
    setStandbyNames("");
  }

  @Test
  void neitherRepeatsNorRefusesCommitThatCancellationFollows() throws Exception {
    String url = POSTGRES.database.server.getUri() + SLOW_FLUSH_OPTIONS;
    try (PostgresTable table =
        (PostgresTable)
            POSTGRES.database.openStore(
                StoreKind.TABLE, JsonNodeFactory.instance.objectNode().put("url", url))) {
      cancelUntilErrorFollowsCommit(
          key ->
              () -> {
                try {
                  CommitResponse response =
                      awaitResult(
                          table.commit(
                              createCommit(
                                      table, 1, createPut(key, OLD_RECORD).setExpectedRevision(0))
                                  .build()));
                  assertThat(response.getOutcome()).isEqualTo(CommitResponse.Outcome.COMMITTED);
                  return false;
                } catch (PhasegateException e) {
                  assertThat(e.isOutcomeUnknown()).isTrue();
                  return true;
                }
              });
    }
  }

  @Test
  void reportsUnknownOutcomeOfApplicationCommitThatCancellationFollows() throws Exception {
    String url = POSTGRES.database.server.getUri() + SLOW_FLUSH_OPTIONS;
    cancelUntilErrorFollowsCommit(
        key ->
            () -> {
              try (Connection connection = DriverManager.getConnection(url)) {
                connection.setAutoCommit(false);
                SqlSession session = getStore().openSqlSession(connection, new TreeMap<>());
                session.writeRows(createCommit(getStore(), 1, createPut(key, OLD_RECORD)).build());
                session.commit(HEADER, createState(1, 1, 1), List.of());
                return false;
              } catch (SQLException e) {
                assertThat(e.getSQLState().equals("08007") || !getRow(1, key).hasEnvelope())
                    .as("%s is of an aborted transaction, or has sqlState=08007", e)
                    .isTrue();
                return true;
              }
            });
  }

  @ParameterizedTest
  @ValueSource(strings = {"NOT DEFERRABLE", "INITIALLY DEFERRED"})
  void refusesTransactionThatIsCancelledBeforeItsCommit(String timing) throws Exception {
    executeSql(
        """
        CREATE TABLE notes (text text);
        CREATE FUNCTION cancel() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN PERFORM pg_cancel_backend(pg_backend_pid()), pg_sleep(60); END';
        CREATE CONSTRAINT TRIGGER cancel AFTER INSERT ON notes %s FOR EACH ROW EXECUTE FUNCTION cancel()
        """
            .formatted(timing));
    try (Connection connection = POSTGRES.database.openConnection()) {
      Pipeline pipeline = new Pipeline(connection, List.of());
      pipeline.addStatement(Sql.of("INSERT INTO notes VALUES ('a')"));

      assertThatThrownBy(pipeline::commit)
          .isInstanceOfSatisfying(
              SQLException.class,
              error -> assertThat(SqlErrors.translateError(error).isOutcomeUnknown()).isFalse());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "load", "replay", "settle", "removeQueue", "edit"})
  void waitsForStandbyAfterWriteThatChangesNothing(String operation) throws Exception {
    awaitResult(sendWrite(1, createPut("present", OLD_RECORD)));
    setStandbyNames("absent");

    Future<?> write = startWrite(operation);
    TestDatabase.waitUntil(() -> write.isDone() || !listWaitingCommits().isEmpty());

    assertThat(write.isDone()).isFalse();
    setStandbyNames("");
    write.get();
  }

  @Test
  void fenceSparesCommitThatWaitsForStandby() throws Exception {
    try (Connection writer =
            beginTransaction(
                "READ COMMITTED",
                "SET LOCAL phasegate.epoch = 1; INSERT INTO phasegate.rows_cart VALUES ('late', '1')");
        Connection coordinator = POSTGRES.database.openConnection()) {
      setStandbyNames("absent");
      Future<?> commit = startTask(() -> TestDatabase.executeSql(writer, "COMMIT"));
      TestDatabase.waitUntil(() -> !listWaitingCommits().isEmpty());

      // As if the standby had failed just after it confirmed the fence.
      Pipeline pipeline =
          Pipeline.createUnchecked(coordinator)
              .withPreamble(Sql.of("SET LOCAL synchronous_commit = local"));
      EpochFence fence = new EpochFence(StoreKind.TABLE);
      fence.raiseMinimumEpoch(pipeline, 2);
      assertThatThrownBy(() -> fence.drainEarlierEpochs(pipeline, 2))
          .hasMessageContaining("lock timeout");

      setStandbyNames("");
      commit.get();
      assertThat(TestDatabase.executeSql(writer, "SELECT 1")).containsExactly("1");
    }
  }

  private Future<?> startWrite(String operation) {
    return switch (operation) {
      case "delete" -> sendWrite(1, createDelete("absent"));
      case "load" ->
          getStore()
              .loadRows(
                  LoadRowsRequest.newBuilder()
                      .setHeader(HEADER)
                      .setFormat("cart")
                      .addRows(Row.newBuilder().setKey("present").setEnvelope(OLD_RECORD))
                      .build());
      case "replay" ->
          POSTGRES.queue.replayDeadLetters(
              ReplayDeadLettersRequest.newBuilder()
                  .setPartition(PARTITION)
                  .addSequences(1)
                  .build());
      case "settle" ->
          POSTGRES.queue.settleMessages(
              SettleRequest.newBuilder()
                  .setHeader(HEADER)
                  .setPartition(PARTITION)
                  .addSettlements(
                      Settlement.newBuilder()
                          .setSequence(1)
                          .setAction(Settlement.Action.ACKNOWLEDGE))
                  .build());
      case "removeQueue" -> POSTGRES.queue.removeQueue(PARTITION);
      default -> startTask(() -> executeSql("SELECT phasegate.wait_for_invalidation('1')"));
    };
  }

  /** {@code createWrite} inserts the given key, and returns whether that failed. */
  private void cancelUntilErrorFollowsCommit(Function<String, Callable<Boolean>> createWrite)
      throws Exception {
    TestDatabase.waitUntil(
        () -> {
          String key = UUID.randomUUID().toString();
          Future<Boolean> hasFailed = startTask(createWrite.apply(key));
          String cancellation =
              """
              SELECT pg_cancel_backend(pid) FROM pg_stat_activity
              WHERE state = 'active' AND query ~ '^\\s*COMMIT' AND query_start < now() - interval '10 ms'
              """;
          try (Connection watchdog = POSTGRES.database.openConnection()) {
            TestDatabase.waitUntil(
                () ->
                    hasFailed.isDone()
                        || !TestDatabase.executeSql(watchdog, cancellation).isEmpty());
          }
          return hasFailed.get() && getRow(1, key).hasEnvelope();
        });
  }

  private static <T> Future<T> startTask(Callable<T> task) {
    FutureTask<T> result = new FutureTask<>(task);
    new Thread(result).start();
    return result;
  }

  private static List<String> listWaitingCommits() throws SQLException {
    return executeSql("SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
  }

  private static void setStandbyNames(String names) throws Exception {
    executeSql("ALTER SYSTEM SET synchronous_standby_names = '" + names + "'");
    executeSql("SELECT pg_reload_conf()");
    // Commits wait only once the checkpointer has read the setting.
    TestDatabase.waitUntil(() -> executeSql("SHOW synchronous_standby_names").contains(names));
    executeSql("CHECKPOINT");
  }
}
