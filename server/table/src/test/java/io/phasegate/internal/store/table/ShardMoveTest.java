package io.phasegate.internal.store.table;

import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.TableFixtures.createDelete;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.protocol.NodeReport;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.internal.protocol.ReplicaMove;
import io.phasegate.internal.protocol.ReplicaStatus;
import io.phasegate.internal.protocol.ShardPlacement;
import io.phasegate.internal.protocol.SyncPlacementRequest;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.PlacementMethods;
import io.phasegate.internal.store.driver.StoreMethods;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Moves on RocksDB. The test sends the placement maps, as the coordinator would. */
class ShardMoveTest extends SimulatedTableFixture {
  private static final Envelope ROW = createEnvelope(1, "1".repeat(200));
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  @TempDir private Path directory;
  private final List<NodeConfig> runningNodes = new ArrayList<>();
  private final PlacementMap.Builder map = PlacementMap.newBuilder();
  private ShardPlacement.Builder shard;
  private ChannelPool channels;
  private NodeConfig source;
  private NodeConfig target;

  @BeforeEach
  void startNodes() {
    table = SimulatedTable.startOnRocksDb(directory);
    channels = new ChannelPool(table.simulation.startProcess("coordinator").createTransport());
    raiseFence(1, 1, 1);
    IntStream.range(0, 20).forEach(index -> awaitResult(commit(1, createPut("{a}" + index, ROW))));
    runningNodes.addAll(table.getReplicas("a"));
    source = runningNodes.get(2);
    shard = map.addShardsBuilder().setStore(StoreKind.TABLE).setShard(table.driver.getShard("a"));
    runningNodes.forEach(node -> shard.addSlotsBuilder().setNodeId(node.id()));
    target = table.cluster.addNode("added");
    runningNodes.add(target);
    map.addNodesBuilder()
        .setId(target.id())
        .setVersion(1)
        .setStore(StoreKind.TABLE)
        .setAddress(target.address().toString());
  }

  /** The databases must be closed before their directory is deleted. */
  @AfterEach
  void stopNodes() {
    table.close();
  }

  @Test
  void targetHoldsSlotThroughRestartsAndSourceDeletesItsFiles() {
    assertThat(table.cluster.findUnreadyReason(target).orElseThrow()).contains("placement");
    awaitResult(sendMap(target));
    assertThat(table.cluster.findUnreadyReason(target)).isEmpty();

    moveLastSlot(source, target);

    waitUntil(
        () ->
            listDirectories(source).stream()
                .noneMatch(name -> name.startsWith("" + shard.getShard())));
    assertFailure(
        channels
            .getChannel(source.address())
            .call(
                StoreMethods.COUNT_VERSIONS,
                CountVersionsRequest.newBuilder().setShard(shard.getShard()).build(),
                TIMEOUT),
        ErrorCode.NOT_LEADER);
    for (NodeConfig node : runningNodes) {
      table.cluster.stopNode(node);
      table.cluster.startNode(node);
      table.cluster.waitUntilReady();
    }
    assertThat(findStatus(source)).isEmpty();
    assertThat(findStatus(target).orElseThrow().getSizeBytes()).isPositive();
    table.cluster.stopNode(runningNodes.get(1));
    awaitResult(commit(1, createPut("{a}last", ROW)));
    assertThat(countRecords()).isEqualTo(Map.of(1, 21L));
  }

  @Test
  void shardReturnsToItsFormerNodeInAnotherDirectory() {
    moveLastSlot(source, target);
    awaitResult(commit(1, createDelete("{a}0")));

    moveLastSlot(target, source);

    waitUntil(() -> listDirectories(target).isEmpty());
    assertThat(listDirectories(source))
        .contains(shard.getShard() + "-" + shard.getSlots(2).getAssignmentId())
        .doesNotContain("" + shard.getShard());
    table.cluster.stopNode(runningNodes.get(1));
    assertThat(countRecords()).isEqualTo(Map.of(1, 19L));
  }

  @Test
  void nodeWithCorruptMapKeepsItsFilesUntilTheNextMap() throws IOException {
    moveLastSlot(source, target);
    table.cluster.stopNode(target);
    Files.writeString(directory.resolve("added/placement"), "corrupt");

    table.cluster.startNode(target);

    table.simulation.runFor(TIMEOUT);
    assertThat(listDirectories(target)).isNotEmpty();
    waitForStatus(target, status -> status.getState() == ReplicaStatus.State.READY);
  }

  @Test
  void refusesMapWithUnknownNodeAndKeepsItsOwn() {
    shard.setVersion(1).getSlotsBuilder(2).setNodeId("unknown");
    assertFailure(sendMap(runningNodes.get(0)), ErrorCode.INVALID_ARGUMENT);
    shard.getSlotsBuilder(2).setNodeId(source.id());
    shard.setVersion(1).getSlotsBuilder(1).setNodeId("unknown");

    assertFailure(sendMap(source), ErrorCode.INVALID_ARGUMENT);

    map.clear();
    table.cluster.stopNode(target);
    table.cluster.stopNode(source);
    table.cluster.startNode(source);
    table.cluster.waitUntilReady();
    assertThat(awaitResult(sendMap(source)).getRevision()).isZero();
  }

  private void moveLastSlot(NodeConfig from, NodeConfig to) {
    long assignmentId = shard.getVersion() + 1;
    shard
        .setVersion(assignmentId)
        .setMove(
            ReplicaMove.newBuilder()
                .setSlot(2)
                .setSourceNodeId(from.id())
                .setTargetNodeId(to.id())
                .setAssignmentId(assignmentId));
    waitForStatus(to, status -> status.getState() == ReplicaStatus.State.CAUGHT_UP);
    shard.setVersion(shard.getVersion() + 1).getMoveBuilder().setStage(ReplicaMove.Stage.FENCING);
    long joinToken = waitForStatus(to, status -> status.getJoinToken() != 0).getJoinToken();
    shard
        .setVersion(shard.getVersion() + 1)
        .getMoveBuilder()
        .setStage(ReplicaMove.Stage.JOINING)
        .setJoinToken(joinToken);
    shard.getSlotsBuilder(2).setNodeId(to.id()).setAssignmentId(assignmentId);
    waitForStatus(to, status -> status.getState() == ReplicaStatus.State.READY);

    assertThat(findStatus(from)).as("the source's replica before its release").isPresent();
    awaitResult(
        sendMap(from, SyncPlacementRequest.newBuilder().addReleasedShards(shard.getShard())));
  }

  private ReplicaStatus waitForStatus(NodeConfig node, Predicate<ReplicaStatus> condition) {
    runningNodes.forEach(running -> awaitResult(sendMap(running)));
    waitUntil(
        () ->
            findStatus(node)
                .filter(status -> status.getPlacementVersion() == shard.getVersion())
                .filter(condition)
                .isPresent());
    return findStatus(node).orElseThrow();
  }

  private void waitUntil(BooleanSupplier condition) {
    for (int attemptCount = 0; !condition.getAsBoolean(); attemptCount++) {
      assertThat(attemptCount).isLessThan(300);
      table.simulation.runFor(Duration.ofMillis(100));
    }
  }

  private Optional<ReplicaStatus> findStatus(NodeConfig node) {
    return awaitResult(sendMap(node)).getReplicasList().stream()
        .filter(status -> status.getShard() == shard.getShard())
        .findFirst();
  }

  private CompletableFuture<NodeReport> sendMap(NodeConfig node) {
    return sendMap(node, SyncPlacementRequest.newBuilder());
  }

  private CompletableFuture<NodeReport> sendMap(
      NodeConfig node, SyncPlacementRequest.Builder request) {
    return channels
        .getChannel(node.address())
        .call(PlacementMethods.SYNC, request.setMap(map).build(), TIMEOUT);
  }

  private List<String> listDirectories(NodeConfig node) {
    return table.cluster.getDisk(node).listNames(directory.resolve(node.id()).resolve("shards"));
  }
}
