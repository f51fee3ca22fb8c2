package io.phasegate.internal.store.table;

import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.TableFixtures.createCommit;
import static io.phasegate.store.conformance.TableFixtures.createGet;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.GetRowResponse;
import io.phasegate.protocol.RowWrite;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The followers are paused, so that a blind put stays in progress during a merging put's read. */
class RowPredictionTest extends SimulatedTableFixture {
  private static final String KEY = "hot";

  private GetRowResponse prediction;

  @BeforeEach
  void readDuringBlindPut() {
    table = SimulatedTable.startInMemory(1);
    raiseFence(1, 1, 1);
    awaitResult(submitWrite(createRowPut("first")));
    table.getReplicas(KEY).stream().skip(1).forEach(node -> table.cluster.getProcess(node).pause());
    submitWrite(createRowPut("pending"));
    prediction =
        awaitResult(table.driver.reserveRow(createGet(1, KEY).setSharedReservation(true).build()));
  }

  @Test
  void commitsAPutThatWasComputedFromTheWriteInProgress() {
    assertThat(prediction.getEnvelope()).isEqualTo(createEnvelope(1, "pending"));

    assertThat(commitMergingPut()).isEqualTo(CommitResponse.Outcome.COMMITTED);
    assertThat(readRow()).isEqualTo("merged");
  }

  @Test
  void refusesThatPutIfAnotherWriteIntervenes() {
    // The reservation's holder is too slow, so this put does not wait for it.
    submitWrite(createRowPut("intervening"), /* sessionId= */ 99);
    table.simulation.runFor(Duration.ofMillis(10));

    assertThat(commitMergingPut()).isEqualTo(CommitResponse.Outcome.CONFLICT);
    assertThat(readRow()).isEqualTo("intervening");
  }

  private CommitResponse.Outcome commitMergingPut() {
    CompletableFuture<CommitResponse> response =
        submitWrite(
            createRowPut("merged")
                .setExpectedRevision(prediction.getRevision())
                .setPredictedDigest(prediction.getPredictedDigest()));
    table.getReplicas(KEY).stream()
        .skip(1)
        .forEach(node -> table.cluster.getProcess(node).resume());
    return awaitResult(response).getOutcome();
  }

  private String readRow() {
    return awaitResult(table.driver.getRow(createGet(1, KEY).build()))
        .getEnvelope()
        .getPayload()
        .toStringUtf8();
  }

  private RowWrite.Builder createRowPut(String payload) {
    return createPut(KEY, createEnvelope(1, payload));
  }

  private CompletableFuture<CommitResponse> submitWrite(RowWrite.Builder write) {
    return submitWrite(write, createGet(1, KEY).getHeader().getSessionId());
  }

  private CompletableFuture<CommitResponse> submitWrite(RowWrite.Builder write, long sessionId) {
    var request = createCommit(table.driver, 1, write);
    request.getHeaderBuilder().setSessionId(sessionId);
    CompletableFuture<CommitResponse> response = table.driver.commit(request.build());
    table.simulation.runFor(Duration.ofMillis(2));
    return response;
  }
}
