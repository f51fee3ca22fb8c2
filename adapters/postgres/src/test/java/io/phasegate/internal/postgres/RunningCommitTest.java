package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.createState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.RaiseFenceRequest;
import java.sql.Connection;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

/** The fence against a transaction of the older epoch whose client is healthy. */
class RunningCommitTest extends TableFixture {
  @Test
  void waitsForCommitThatServerIsExecuting() throws Exception {
    commitAfterSecondWaitOfFence("NULL");
  }

  @Test
  @ExpectedToFail(
      value = "a wait can last as long as another client's pause",
      withExceptions = AssertionError.class)
  void waitsForCommitThatItselfWaits() throws Exception {
    commitAfterSecondWaitOfFence("PERFORM pg_sleep(5)");
  }

  @Test
  void enforcesEpochsDuringCommitAndEndsSupersededFence() throws Exception {
    raiseFence(1, 1, 1);
    try (Connection writer = POSTGRES.database.openConnection()) {
      CompletableFuture<?> statement = startBusyStatement(writer);
      try {
        CompletableFuture<Empty> earlier = startFence(2);
        TestDatabase.waitUntil(() -> getStore().getEnforcedEpoch() == 2);
        assertThatThrownBy(() -> executeSql("SELECT phasegate.check_epoch(1, 0)"))
            .hasMessageContaining("STALE_EPOCH");

        CompletableFuture<Empty> later = startFence(3);

        assertFailure(earlier, ErrorCode.CONFLICT);
        assertThat(getStore().getEnforcedEpoch()).isEqualTo(3);
        assertThat(statement).isNotDone();
        assertThat(later).isNotCompleted();
      } finally {
        writer.unwrap(PGConnection.class).cancelQuery();
      }
      raiseFence(3, 1, 1);
    }
  }

  private CompletableFuture<Empty> startFence(long epoch) {
    return getStore()
        .raiseFence(RaiseFenceRequest.newBuilder().setState(createState(epoch, 1, 1)).build());
  }

  /** Holds the lock of epoch 1 in a statement that runs until its cancellation. */
  private CompletableFuture<?> startBusyStatement(Connection writer) throws Exception {
    TestDatabase.executeSql(
        writer, "BEGIN; SELECT phasegate.lock_epoch('phasegate.table_fence', 1, 1)");
    CompletableFuture<?> statement =
        CompletableFuture.runAsync(
            () ->
                assertThatThrownBy(
                    () ->
                        TestDatabase.executeSql(
                            writer, "DO $$ BEGIN LOOP PERFORM 1; END LOOP; END $$")),
            task -> new Thread(task).start());
    TestDatabase.waitUntil(
        () ->
            !executeSql(
                    "SELECT pid FROM pg_stat_activity WHERE query LIKE 'DO %' AND state = 'active'")
                .isEmpty());
    return statement;
  }

  /** Repeats {@code loopStatement} until the fence has had a lock timeout, and waits again. */
  private void commitAfterSecondWaitOfFence(String loopStatement) throws Exception {
    raiseFence(1, 1, 1);
    try (Connection writer = POSTGRES.database.openConnection()) {
      TestDatabase.executeSql(
          writer,
          "BEGIN; SET LOCAL phasegate.epoch = 1; INSERT INTO phasegate.rows_cart VALUES ('late', '1')");
      CompletableFuture<Empty> fence =
          CompletableFuture.supplyAsync(
              this::raiseFenceBesideLoop, task -> new Thread(task).start());

      assertThatCode(
              () ->
                  TestDatabase.executeSql(
                      writer,
                      """
                      SET LOCAL statement_timeout = '60s';
                      DO $$ DECLARE waiters text[] := '{}'; BEGIN
                        WHILE cardinality(waiters) < 2 LOOP
                          waiters := ARRAY(SELECT unnest(waiters) UNION SELECT virtualtransaction
                            FROM pg_locks WHERE locktype = 'advisory' AND NOT granted);
                          %s;
                        END LOOP;
                      END $$;
                      COMMIT
                      """
                          .formatted(loopStatement)))
          .doesNotThrowAnyException();

      awaitResult(fence);
      assertThat(executeSql("SELECT key FROM phasegate.rows_cart")).containsExactly("late");
    }
  }

  private Empty raiseFenceBesideLoop() {
    try {
      TestDatabase.waitUntil(
          () ->
              !executeSql(
                      "SELECT pid FROM pg_stat_activity WHERE query LIKE '%waiters text%' AND pid <> pg_backend_pid()")
                  .isEmpty());
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
    return awaitResult(
        getStore()
            .raiseFence(RaiseFenceRequest.newBuilder().setState(createState(2, 1, 1, 2)).build()));
  }
}
