package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.membership.PlacementStatuses;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.protocol.VersionCounts;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every replica of the table moves to another node during a staged change. */
class StagedMoveTest extends StagingFixture {
  private static final List<String> INITIAL_NODE_IDS = List.of("table-1", "table-2", "table-3");
  private static final List<String> ADDED_NODE_IDS = List.of("table-4", "table-5", "table-6");

  private final Map<Integer, ItemV2> expected = createConvertedRows("derived");

  StagedMoveTest() {
    super(ADDED_NODE_IDS.size());
  }

  @Test
  void targetsGetStagedCopyFromSnapshots() {
    Application<ItemV2> canary = new Application<>(DUAL_BUILD, true);
    cluster.startChange(FORMAT, 2);
    assertStagedSoon(ROW_COUNT);
    IntStream.range(0, 200).forEach(count -> updateRow(count % 10));
    assertStagedSoon(ROW_COUNT);
    Set<String> methodNames = new HashSet<>();
    simulation.getNetwork().addCallObserver(call -> methodNames.add(call.method().name()));

    startMoves();
    finishMoves();

    assertThat(methodNames).contains("raft.readChunk");
    assertThat(sumCounts(VersionCounts::getStagedRecordCount)).isEqualTo(ROW_COUNT);
    old.stop();
    finishChange(canary);
    assertThat(countConversionsInPlace()).isZero();
    checkRows();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 900, 2_000})
  void keepsRowsAndCountsWhileStaging(int delayMillis) {
    Application<ItemV2> canary = new Application<>(DUAL_BUILD, true);
    startMoves();
    simulation.runFor(Duration.ofMillis(delayMillis));

    cluster.startChange(FORMAT, 2);
    assertThat(areMovesFinished()).isFalse();
    for (int count = 0; !areMovesFinished(); count++) {
      assertThat(count).isLessThan(5_000);
      updateRow(count % ROW_COUNT);
      assertThat(countRecords(1)).isEqualTo(ROW_COUNT);
    }

    finishMoves();
    assertStagedSoon(ROW_COUNT);
    old.stop();
    finishChange(canary);
    checkRows();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 200, 300, 500, 900, 2_000})
  void keepsRowsAndCountsThroughSealAndSwap(int delayMillis) {
    Application<ItemV2> current = migrateRows();
    startMoves();
    simulation.runFor(Duration.ofMillis(delayMillis));

    cluster.contractChange(FORMAT);
    assertThat(areMovesFinished()).isFalse();
    for (int id = 0; id < 60; id += 2) {
      expected.put(id, new ItemV2(id, "updated"));
      current.putRow(id, expected.get(id));
      expected.remove(id + 1);
      current.deleteRow(id + 1);
      assertThat(
              sumCounts(
                  counts ->
                      counts.getRecordCountsOrDefault(1, 0)
                          + counts.getRecordCountsOrDefault(2, 0)))
          .isEqualTo(expected.size());
    }

    cluster.runUntilPhase(FORMAT, Phase.STABLE);
    finishMoves();
    checkRows();
  }

  private void updateRow(int id) {
    old.putRow(id, new ItemV1(-id, "updated"));
    expected.put(id, new ItemV2(-id, "derived"));
  }

  private void startMoves() {
    cluster.executeCommand(cluster.createAddCommand(ADDED_NODE_IDS));
    cluster.executeCommand(SimulatedCluster.createDrainCommand(INITIAL_NODE_IDS));
  }

  private boolean areMovesFinished() {
    return cluster.getStatus().getPlacementsList().stream().allMatch(PlacementStatuses::isSettled);
  }

  /** Ends the initial nodes, so that only the copies can answer. */
  private void finishMoves() {
    for (int second = 0; !areMovesFinished(); second++) {
      assertThat(second).isLessThan(120);
      simulation.runFor(Duration.ofSeconds(1));
    }
    INITIAL_NODE_IDS.forEach(nodeId -> cluster.getNode(nodeId).getProcess().kill());
  }

  private void checkRows() {
    assertThat(new Application<>(NEW_BUILD, false).readRows()).isEqualTo(expected);
    assertThat(countRecords(1)).isZero();
    assertThat(countRecords(2)).isEqualTo(expected.size());
  }
}
