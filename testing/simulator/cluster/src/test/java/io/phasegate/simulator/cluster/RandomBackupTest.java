package io.phasegate.simulator.cluster;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RandomBackupTest {
  @ParameterizedTest
  @MethodSource("io.phasegate.simulator.cluster.RandomRecoveryTest#listSeeds")
  void restoresEveryAcknowledgedWriteAndAppliesEachMessageOnce(long seed) {
    new BackupRun(seed).runAndCheck();
  }
}
