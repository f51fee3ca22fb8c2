package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StaleWriterTest extends RecoveryFixture {
  StaleWriterTest() {
    super(/* seed= */ 1);
  }

  @Test
  void storeMaintenanceIsNoStaleWriter() {
    checkMessages(new Worker<>(DUAL_BUILD));

    assertThat(cluster.getStatus().getStaleWritersList()).isEmpty();
  }
}
