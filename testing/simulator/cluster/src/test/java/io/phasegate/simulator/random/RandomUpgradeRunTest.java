package io.phasegate.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The runs of {@link RandomRunTest}, while Phasegate is upgraded, downgraded and finalized. */
@Tag("slow")
class RandomUpgradeRunTest {
  private static final int SEED_COUNT = 30;
  private static final int THREAD_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());

  @Test
  void everySeedKeepsThePromisesAndFinalizes() {
    List<RunResult> results =
        SeedSearch.runSeeds(0, SEED_COUNT, THREAD_COUNT, RandomRun::runSeedWithUpgrade);

    assertThat(results.stream().filter(result -> result.violation().isPresent()))
        .map(result -> "seed=" + result.seed() + " " + result.violation().orElseThrow())
        .isEmpty();
    assertThat(results.stream().flatMap(result -> result.coverage().keySet().stream()).distinct())
        .contains("upgrade.refused", "upgrade.committed", "upgrade.outdatedApplications");
  }
}
