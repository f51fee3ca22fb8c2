package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.phasegate.protocol.CommitResponse.Outcome;
import io.phasegate.protocol.Envelope;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A merging put whose row another put has replaced since its read. */
class HiddenFieldDigestsTest extends TableFixture {
  private static final ByteString DIGEST = ByteString.copyFromUtf8("hidden");
  private static final Envelope RECORD =
      OLD_RECORD.toBuilder().setHiddenFieldsDigest(DIGEST).build();

  private long readRevision;

  @BeforeEach
  void replaceRow() {
    raiseFence(1, 1, 1);
    readRevision = awaitResult(sendWrite(1, createPut("a", RECORD))).getRevision();
    awaitResult(sendWrite(1, createPut("a", RECORD)));
  }

  @Test
  void acceptsPutOverRowWithSameHiddenFields() {
    assertThat(sendMergingPut(ByteString.copyFromUtf8("other"))).isEqualTo(Outcome.CONFLICT);
    assertThat(sendMergingPut(DIGEST)).isEqualTo(Outcome.COMMITTED);
    assertThat(getRow(1, "a").getEnvelope()).isEqualTo(OLD_RECORD);
  }

  @Test
  void refusesPutAfterPutWithoutDigest() {
    awaitResult(sendWrite(1, createPut("a", OLD_RECORD)));

    assertThat(sendMergingPut(DIGEST)).isEqualTo(Outcome.CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE phasegate.rows_cart SET payload = '2'",
        "DELETE FROM phasegate.rows_cart",
        "CREATE TRIGGER other BEFORE UPDATE ON phasegate.rows_cart FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()"
      })
  void refusesPutIfSqlCanHaveChangedHiddenFields(String sql) throws Exception {
    executeSql("SET phasegate.epoch = 1; " + sql);

    assertThat(sendMergingPut(DIGEST)).isEqualTo(Outcome.CONFLICT);
  }

  private Outcome sendMergingPut(ByteString digest) {
    return awaitResult(
            sendWrite(
                1,
                createPut("a", RECORD)
                    .setExpectedRevision(readRevision)
                    .setEquivalentDigest(digest)))
        .getOutcome();
  }
}
