package io.phasegate.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The runs of {@link RandomRunTest}, with nodes that are added, drained and repaired meanwhile. */
@Tag("slow")
class RandomMoveRunTest {
  private static final int SEED_COUNT = 100;
  private static final int THREAD_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());

  @Test
  void everySeedKeepsThePromisesAndFinishesItsMoves() {
    List<RunResult> results =
        SeedSearch.runSeeds(0, SEED_COUNT, THREAD_COUNT, RandomRun::runSeedWithMoves);

    assertThat(results.stream().filter(result -> result.violation().isPresent()))
        .map(result -> "seed=" + result.seed() + " " + result.violation().orElseThrow())
        .isEmpty();
    assertThat(results.stream().flatMap(result -> result.coverage().keySet().stream()).distinct())
        .contains(
            "moves.JOINING.afterFENCING",
            "moves.COPYING.afterFENCING",
            "moves.ended.afterCOPYING",
            "moves.ended.afterJOINING",
            "nodes.REMOVED");
  }
}
