package io.phasegate.internal.store.table;

import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.TableFixtures.createCommit;
import static io.phasegate.store.conformance.TableFixtures.createGet;
import static io.phasegate.store.conformance.TableFixtures.createKeys;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.GetRowRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CongestedShardTest extends SimulatedTableFixture {
  @Test
  void refusesReservationBeforeItRefusesWritesOrReads() {
    table = SimulatedTable.startInMemory(1);
    raiseFence(1, 1, 1);
    GetRowRequest request = createGet(1, "other").build();
    awaitResult(
        table.driver.commit(
            createCommit(table.driver, 1, createPut("other", createEnvelope(1, "x"))).build()));
    table.getReplicas("other").stream()
        .skip(1)
        .forEach(node -> table.cluster.getProcess(node).pause());
    List<CompletableFuture<CommitResponse>> commits =
        createKeys(4000).stream()
            .filter(key -> table.driver.getShard(key) == table.driver.getShard("other"))
            .limit(1000)
            .map(key -> createPut(key, createEnvelope(1, "x".repeat(10_000))))
            .map(put -> table.driver.commit(createCommit(table.driver, 1, put).build()))
            .toList();
    table.simulation.runFor(Duration.ofMillis(100));

    assertThatThrownBy(() -> awaitResult(table.driver.reserveRow(request)))
        .hasMessageContaining("too many pending writes");
    CompletableFuture<?> read = table.driver.getRow(request);

    table.getReplicas("other").stream()
        .skip(1)
        .forEach(node -> table.cluster.getProcess(node).resume());
    awaitResult(read);
    assertThat(commits)
        .extracting(commit -> awaitResult(commit).getOutcome())
        .containsOnly(CommitResponse.Outcome.COMMITTED);
    assertThat(awaitResult(table.driver.reserveRow(request)).hasEnvelope()).isTrue();
  }
}
