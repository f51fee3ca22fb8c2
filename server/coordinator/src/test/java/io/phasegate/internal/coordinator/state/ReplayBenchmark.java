package io.phasegate.internal.coordinator.state;

import static io.phasegate.internal.coordinator.TestRequests.createBuild;
import static io.phasegate.internal.coordinator.TestRequests.createStart;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.protocol.AdminResult;
import org.junit.jupiter.api.Test;

/** Times the log of 3,200 consecutive changes of 1,000 formats, which a restart would replay. */
class ReplayBenchmark extends StateFixture {
  private static final int FORMAT_COUNT = 1000;
  private static final int CHANGE_COUNT = 3200;

  private int commandCount;

  @Override
  AdminResult applyCommand(LogCommand.Builder builder) {
    commandCount++;
    return state.applyCommand(
        builder.setEncodingVersion(CoordinatorState.ENCODING_VERSION).build());
  }

  @Test
  void measureReplay() {
    long startNanos = System.nanoTime();
    for (int index = 0; index < CHANGE_COUNT; index++) {
      String format = "format-" + index % FORMAT_COUNT;
      int version = index / FORMAT_COUNT + 1;
      long sessionId = registerSession(createBuild("web", format, version, version + 1));
      executeCommand(createStart(format, version + 1));
      drainVersion(format, version);
      deregisterSession(sessionId);
      assertThat(listLiveVersions(format)).containsExactly(version + 1);
    }
    System.out.printf(
        "commandCount=%d replayMillis=%d snapshotBytes=%d%n",
        commandCount,
        (System.nanoTime() - startNanos) / 1_000_000,
        state.toSnapshot().getSerializedSize());
  }
}
