package io.phasegate.simulator.cluster;

import io.phasegate.protocol.StoreKind;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RandomRunbookTest {
  private static final String SEEDS = "io.phasegate.simulator.cluster.RandomRecoveryTest#listSeeds";

  @ParameterizedTest
  @MethodSource(SEEDS)
  void proceduresOfTableAndQueueLoseNothing(long seed) {
    new RunbookRun(seed).runProcedures(seed % 2 == 0 ? StoreKind.TABLE : StoreKind.QUEUE);
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void proceduresOfCacheLoseNothing(long seed) {
    new RunbookRun(seed).runProcedures(StoreKind.CACHE);
  }
}
