package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.postgres.Heartbeat.Suspension;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeartbeatTest {
  private static final ServerRun FIRST_RUN = new ServerRun("first", "original", "1", true);

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "same server,            first,  original, 1, true,  7, 7, NONE",
    "new leader,             first,  original, 1, true,  7,  , NONE",
    "restart,                second, original, 1, false, 7, 7, NONE",
    "unacknowledged commit,  second, original, 1, false, 8, 7, NONE",
    "restart and new leader, second, original, 1, true,  7,  , DATA_LOSS",
    "file system snapshot,   second, original, 1, true,  6, 7, DATA_LOSS",
    "point-in-time recovery, second, original, 2, true,  6, 7, DATA_LOSS",
    "rows restored in place, first,  original, 1, true,  6, 7, DATA_LOSS",
    "logical cutover,        second, copy,     1, true,  7, 7, DATA_LOSS",
    "asynchronous failover,  second, original, 2, false, 7, 7, DATA_LOSS",
    "synchronous failover,   second, original, 2, true,  7, 7, FAILOVER"
  })
  void classifiesChangeOfServer(
      String description,
      String runId,
      String databaseId,
      String timeline,
      boolean wasSynchronous,
      long storedCount,
      Long previousCount,
      Suspension expected) {
    ServerRun firstRun = new ServerRun("first", "original", "1", wasSynchronous);
    Heartbeat previous =
        previousCount == null ? null : new Heartbeat(previousCount, firstRun, Suspension.NONE, 0);

    Heartbeat next =
        new Heartbeat(storedCount, firstRun, Suspension.NONE, 0)
            .createSuccessor(
                new ServerRun(runId, databaseId, timeline, false),
                /* followsCleanStop= */ true,
                previous,
                5);

    assertThat(next.suspension()).isEqualTo(expected);
    assertThat(next.recoveryId()).isEqualTo(expected == Suspension.NONE ? 0 : 5);
    assertThat(next.count()).isGreaterThan(7);
  }

  @Test
  void takesCrashForSnapshotFromAfterLastHeartbeat() {
    Heartbeat stored = new Heartbeat(7, FIRST_RUN, Suspension.NONE, 0);
    ServerRun secondRun = new ServerRun("second", "original", "1", true);

    assertThat(
            stored
                .createSuccessor(secondRun, /* followsCleanStop= */ false, stored, 5)
                .suspension())
        .isEqualTo(Suspension.DATA_LOSS);
  }

  @Test
  void keepsDataLossThroughLaterFailover() {
    Heartbeat stored = new Heartbeat(7, FIRST_RUN, Suspension.DATA_LOSS, 3);

    assertThat(
            stored.createSuccessor(
                new ServerRun("second", "original", "2", true),
                /* followsCleanStop= */ false,
                stored,
                5))
        .extracting(Heartbeat::suspension, Heartbeat::recoveryId)
        .containsExactly(Suspension.DATA_LOSS, 5L);
  }
}
