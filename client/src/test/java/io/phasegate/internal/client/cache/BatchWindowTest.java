package io.phasegate.internal.client.cache;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchWindowTest {
  @Test
  void shrinksAfterOverloadAndRecovers() {
    BatchWindow window = new BatchWindow();
    assertThat(runRoundTrip(window)).isEqualTo(64);
    assertThat(window.admitsCommand(1_000_000)).isTrue();

    window.recordOverload();
    assertThat(window.admitsCommand(1_000_000)).isFalse();
    assertThat(runRoundTrip(window)).isEqualTo(32);

    for (int index = 0; index < 32; index++) {
      runRoundTrip(window);
    }
    assertThat(runRoundTrip(window)).isEqualTo(64);
    assertThat(window.admitsCommand(1_000_000)).isTrue();
  }

  private static int runRoundTrip(BatchWindow window) {
    int batchCount = 0;
    for (; !window.isFull(); batchCount++) {
      window.addBatch();
    }
    for (int index = 0; index < batchCount; index++) {
      window.removeBatch();
    }
    return batchCount;
  }
}
