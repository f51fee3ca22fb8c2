package io.phasegate.internal.store.table;

import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.TableFixtures.createCommit;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CompletePendingWorkRequest;
import io.phasegate.protocol.ListPendingWorkRequest;
import io.phasegate.protocol.ListPendingWorkResponse;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CompletionBatchingTest extends SimulatedTableFixture {
  @Test
  void removesTheInvalidationsOfConcurrentRequestsInOneCommand() {
    table = SimulatedTable.startInMemory(1);
    raiseFence(1, 1, 1);
    CommitRequest commit =
        createCommit(table.driver, 1, createPut("row", createEnvelope(1, "x")))
            .addInvalidations(CacheKey.newBuilder().setFormat("cached").setKey("row"))
            .build();
    int shard = commit.getShard();
    List<Long> ids =
        Stream.generate(() -> awaitResult(table.driver.commit(commit)).getRevision())
            .limit(5)
            .toList();
    ListPendingWorkRequest listing =
        ListPendingWorkRequest.newBuilder().setShard(shard).setMaxInvalidationCount(10).build();
    ListPendingWorkResponse before = awaitResult(table.driver.listPendingWork(listing));

    ids.stream()
        .map(id -> CompletePendingWorkRequest.newBuilder().setShard(shard).addInvalidationIds(id))
        .map(request -> table.driver.completePendingWork(request.build()))
        .toList()
        .forEach(this::awaitResult);

    ListPendingWorkResponse after = awaitResult(table.driver.listPendingWork(listing));
    assertThat(before.getInvalidationsCount()).isEqualTo(5);
    assertThat(after.getInvalidationsCount()).isZero();
    assertThat(after.getNextInvalidationId()).isEqualTo(before.getNextInvalidationId() + 1);
  }
}
