package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.postgres.table.Revisions;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.InboxMarker;
import io.phasegate.protocol.InboxMarkerId;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.RowWrite;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** The commit with which a named job reads the marker of a row. */
class MarkerReadTest extends TableFixture {
  @Test
  void readsAbsentMarkerWithoutFailedTransaction() {
    raiseFence(1, 1, 1);
    long revision = awaitResult(sendWrite(1, createPut("a", OLD_RECORD))).getRevision();
    RowWrite.Builder read = createPut("a", OLD_RECORD).setExpectedRevision(Long.MAX_VALUE);

    assertThat(commitWithMarker(read).getOutcome()).isEqualTo(CommitResponse.Outcome.CONFLICT);

    // A failed transaction would have used a revision.
    assertThat(commitWithMarker(createPut("a", OLD_RECORD)).getRevision()).isEqualTo(revision + 1);
    assertThat(commitWithMarker(read).getOutcome()).isEqualTo(CommitResponse.Outcome.DUPLICATE);
  }

  @Test
  void readsMarkerOfRowThatApplicationHasLocked() throws SQLException {
    raiseFence(1, 1, 1);
    commitWithMarker(createPut("a", OLD_RECORD));
    String locks =
        "SELECT pg_advisory_xact_lock(%d) FROM phasegate.rows_cart FOR UPDATE"
            .formatted(Revisions.computeKeyLockId("cart", "a"));

    try (Connection unused = beginTransaction("READ COMMITTED", locks)) {
      assertThat(
              commitWithMarker(createPut("a", OLD_RECORD).setExpectedRevision(Long.MAX_VALUE))
                  .getOutcome())
          .isEqualTo(CommitResponse.Outcome.DUPLICATE);
    }
  }

  private CommitResponse commitWithMarker(RowWrite.Builder write) {
    InboxMarkerId.Builder id =
        InboxMarkerId.newBuilder().setSource("job").setSequence(1).setStep("a");
    return awaitResult(
        getStore()
            .commit(
                CommitRequest.newBuilder()
                    .setHeader(RequestHeader.newBuilder().setEpoch(1))
                    .addWrites(write)
                    .setMarker(InboxMarker.newBuilder().setId(id))
                    .build()));
  }
}
