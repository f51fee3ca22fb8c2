package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.phasegate.core.store.TableStore;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.ListPendingWorkRequest;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.RowWrite;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class InvalidationReplayTest extends AccountFixture {
  private static final int KEY_COUNT = 3_500;

  @Test
  void replaysBacklogInBatchesWhileCacheHasNoMajority() {
    startApplication("web", OLD_BUILD);
    Set<ByteString> receivedKeys = new HashSet<>();
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.request() instanceof EntryBatch batch) {
                batch.getCommandsList().forEach(command -> receivedKeys.add(command.getKey()));
              }
            });
    cluster.getNode("cache-2").getProcess().pause();
    cluster.getNode("cache-3").getProcess().pause();
    CommitRequest.Builder commit =
        CommitRequest.newBuilder()
            .setHeader(
                RequestHeader.newBuilder()
                    .setEpoch(cluster.getStatus().getCommittedState().getEpoch()))
            .addWrites(
                RowWrite.newBuilder()
                    .setFormat(FORMAT)
                    .setKey(findKeyInShard(0))
                    .setDelete(Empty.getDefaultInstance()));
    for (int index = 0; index < KEY_COUNT; index++) {
      commit.addInvalidations(CacheKey.newBuilder().setFormat(FORMAT).setKey("key-" + index));
    }
    TableStore table = cluster.getStores().getTable();
    simulation.awaitResult(table.commit(commit.build()));

    simulation.runFor(Duration.ofSeconds(5));
    assertThat(receivedKeys.size()).isEqualTo(1_000);

    cluster.getNode("cache-2").getProcess().resume();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(receivedKeys.size()).isEqualTo(KEY_COUNT);
    ListPendingWorkRequest listing =
        ListPendingWorkRequest.newBuilder().setMaxInvalidationCount(1).build();
    assertThat(simulation.awaitResult(table.listPendingWork(listing)).getInvalidationsCount())
        .isZero();
  }

  @Test
  void replaysBacklogOfSingleKeysInFewerPollsThanListings() {
    startApplication("web", OLD_BUILD);
    TableStore table = cluster.getStores().getTable();
    CommitRequest.Builder commit = CommitRequest.newBuilder();
    commit.getHeaderBuilder().setEpoch(cluster.getStatus().getCommittedState().getEpoch());
    commit
        .addWritesBuilder()
        .setFormat(FORMAT)
        .setKey(findKeyInShard(0))
        .setDelete(Empty.getDefaultInstance());
    commit.addInvalidationsBuilder().setFormat(FORMAT).setKey("key");
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().pause());
    for (int round = 0; round < 20; round++) {
      Stream.generate(() -> table.commit(commit.build()))
          .limit(500)
          .toList()
          .forEach(simulation::awaitResult);
    }
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().resume());

    simulation.runFor(Duration.ofSeconds(6));

    ListPendingWorkRequest listing =
        ListPendingWorkRequest.newBuilder().setMaxInvalidationCount(1).build();
    assertThat(simulation.awaitResult(table.listPendingWork(listing)).getInvalidationsCount())
        .isZero();
  }
}
