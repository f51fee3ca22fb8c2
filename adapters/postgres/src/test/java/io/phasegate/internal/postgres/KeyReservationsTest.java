package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.TableFixtures.createCommit;
import static io.phasegate.store.conformance.TableFixtures.createGet;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.postgres.table.KeyReservations;
import io.phasegate.internal.postgres.table.PostgresTable;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.StoreKind;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A writer that keeps losing its conditional write of a row to another process. */
class KeyReservationsTest extends TableFixture {
  @BeforeEach
  void loseConflicts() {
    raiseFence(1, 1, 1);
    awaitResult(sendWrite(1, createPut("a", OLD_RECORD)));
    for (int count = 0; count < KeyReservations.MIN_CONFLICT_COUNT; count++) {
      assertThat(writeConditionally(/* revision= */ 0)).isEqualTo(CommitResponse.Outcome.CONFLICT);
    }
  }

  @Test
  void delaysOtherWriterUntilReservingOneHasCommitted() throws Exception {
    // Without an expiry, the outcome depends on no speed.
    executeSql(
        """
        CREATE OR REPLACE FUNCTION phasegate.is_reservation_valid(start_time timestamptz) RETURNS boolean
        LANGUAGE sql AS 'SELECT isfinite(start_time)'
        """);
    long revision = reserveRow();

    try (PostgresTable other = (PostgresTable) POSTGRES.database.openStore(StoreKind.TABLE)) {
      CompletableFuture<CommitResponse> otherWrite =
          other.commit(createCommit(other, 1, createPut("a", OLD_RECORD)).build());
      TestDatabase.waitUntil(
          () ->
              otherWrite.isDone()
                  || !executeSql("SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
                      .isEmpty());

      assertThat(writeConditionally(revision)).isEqualTo(CommitResponse.Outcome.COMMITTED);
      assertThat(awaitResult(otherWrite).getRevision()).isEqualTo(getRow(1, "a").getRevision());
    }
  }

  @Test
  void unusedReservationExpiresAndIsNotRepeated() throws Exception {
    long revision = reserveRow();

    awaitResult(sendWrite(1, createPut("a", OLD_RECORD)));

    executeSql("DELETE FROM phasegate.key_reservations");
    assertThat(reserveRow()).isGreaterThan(revision);
    assertThat(executeSql("TABLE phasegate.key_reservations")).isEmpty();
    assertThat(writeConditionally(revision)).isEqualTo(CommitResponse.Outcome.CONFLICT);
  }

  private long reserveRow() {
    return awaitResult(getStore().reserveRow(createGet(1, "a").build())).getRevision();
  }

  private CommitResponse.Outcome writeConditionally(long revision) {
    return awaitResult(sendWrite(1, createPut("a", OLD_RECORD).setExpectedRevision(revision)))
        .getOutcome();
  }
}
