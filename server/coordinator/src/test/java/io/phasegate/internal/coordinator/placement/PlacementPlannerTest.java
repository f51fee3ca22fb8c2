package io.phasegate.internal.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.ShardPlacement;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlacementPlannerTest {
  @Test
  void growsFivefoldWithTheFewestMovesAndEvenLeaders() {
    StoreModel store = new StoreModel(30, "abc");
    store.addNodes("abc".repeat(4));
    PlacementPlanner.Plan plan = store.planMoves();
    assertThat(plan.startedMoves().size() + plan.deferredMoveCount()).isEqualTo(72);

    assertThat(store.runMoves()).isEqualTo(72);

    assertThat(store.countSlots(3)).containsOnly(6L);
    assertThat(store.countSlots(1)).allSatisfy(count -> assertThat(count).isBetween(1L, 3L));
    assertThat(store.getMinZoneCount()).isEqualTo(3);
  }

  @Test
  void limitsTheConcurrentMovesOfEachNodeAndShard() {
    StoreModel store = new StoreModel(30, "abc");
    store.addNodes("a");
    List<ShardPlacement> moves = store.planMoves().startedMoves();
    assertThat(moves).hasSize(PlacementPlanner.MAX_MOVES_PER_TARGET);

    moves.forEach(shard -> store.shards.set(shard.getShard(), shard));
    assertThat(store.planMoves().startedMoves()).isEmpty();

    store.addNodes("abc".repeat(10));
    assertThat(store.planMoves().startedMoves())
        .hasSize(3 * PlacementPlanner.MAX_MOVES_PER_SOURCE - moves.size())
        .extracting(ShardPlacement::getShard)
        .doesNotHaveDuplicates()
        .doesNotContain(moves.get(0).getShard(), moves.get(1).getShard());
  }

  @Test
  void keepsThreeZonesAtTheCostOfBalance() {
    StoreModel store = new StoreModel(12, "abc");
    store.addNodes("aaa");

    store.runMoves();

    assertThat(store.countSlots(3)).containsExactly(3L, 12L, 12L, 3L, 3L, 3L);
  }

  @Test
  void repairsIntoASharedZoneAndSpreadsAgainLater() {
    StoreModel store = new StoreModel(6, "abc");
    store.addNodes("a");
    store.loseNode("node-3");
    store.runMoves();
    assertThat(store.countSlots(3)).containsExactly(6L, 6L, 0L, 6L);

    store.addNodes("c");
    store.runMoves();

    assertThat(store.getMinZoneCount()).isEqualTo(3);
    assertThat(store.countSlots(3)).containsExactly(3L, 6L, 0L, 3L, 6L);
  }

  @Test
  void drainPrefersNodesThatAreAlreadyPeers() {
    StoreModel store = new StoreModel(4, "abcdefghijkl");
    store.drainingIds.addAll(List.of("node-1"));
    store.shards.set(
        1, store.shards.get(1).toBuilder().setSlots(0, store.shards.get(0).getSlots(1)).build());
    store.drainingIds.add("node-4");

    assertThat(store.planMoves().startedMoves())
        .singleElement()
        .satisfies(shard -> assertThat(shard.getMove().getTargetNodeId()).isIn("node-5", "node-6"));
  }

  @Test
  void placesOnlyWhatTheTargetsDiskHolds() {
    StoreModel store = new StoreModel(6, "abc");
    store.addNodes("a");
    store.drainingIds.add("node-1");
    store.freeBytes.put("node-4", 3 * StoreModel.SHARD_BYTES);

    PlacementPlanner.Plan plan = store.planMoves();

    assertThat(plan.startedMoves()).hasSize(1);
    assertThat(plan.waitReasons()).singleElement().asString().contains("disk space", "node-1");
  }

  @Test
  void movesNothingForANodeThatMayReturn() {
    StoreModel store = new StoreModel(6, "abc");
    store.addNodes("abc");
    store.silentIds.add("node-1");

    PlacementPlanner.Plan plan = store.planMoves();

    assertThat(plan.startedMoves()).isEmpty();
    assertThat(plan.waitReasons()).singleElement().asString().contains("node-1");
  }

  @Test
  void pausesRepairUntilFewerThanAThirdAreSilentOrEvicted() {
    StoreModel store = new StoreModel(6, "abcabc");
    store.loseNode("node-1");
    store.silentIds.add("node-5");
    assertThat(store.runMoves()).isZero();
    assertThat(store.planMoves().waitReasons()).singleElement().asString().contains("2 of 6");

    store.terminatedIds.add("node-1");

    assertThat(store.runMoves()).isEqualTo(3);
  }

  @Test
  void beginsNoMoveInAShardThatHasNoMajorityWithoutTheSource() {
    StoreModel store = new StoreModel(1, "abc");
    store.addNodes("abc");
    store.drainingIds.add("node-1");
    store.silentIds.add("node-2");

    assertThat(store.runMoves()).isZero();
    assertThat(store.planMoves().waitReasons()).first().asString().contains("majority");
  }
}
