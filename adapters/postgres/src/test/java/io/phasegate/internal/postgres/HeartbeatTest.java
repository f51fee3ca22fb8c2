package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.postgres.recovery.Heartbeat;
import io.phasegate.internal.postgres.recovery.Heartbeat.FormerServer;
import io.phasegate.internal.postgres.recovery.Heartbeat.Succession;
import io.phasegate.internal.postgres.recovery.Heartbeat.Suspension;
import io.phasegate.internal.postgres.recovery.ServerRun;
import io.phasegate.protocol.ReplacedServer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeartbeatTest {
  private static final ServerRun FIRST_RUN = new ServerRun("first", "original", "1", "kept");
  private static final ServerRun RUN_AFTER_CRASH =
      new ServerRun("second", "original", "1", "reset");
  private static final Succession INITIAL = new Succession(0, 0, false, false, 0, List.of());
  private static final List<ReplacedServer> REPLACED_SERVERS =
      List.of(
          ReplacedServer.newBuilder()
              .setHeartbeatCount(7)
              .setGeneration(1)
              .setRecoveryId(5)
              .build());

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "same server,            first,  original, 1, kept,  7, 7, NONE",
    "new leader,             first,  original, 1, kept,  7,  , NONE",
    "restart,                second, original, 1, kept,  7, 7, NONE",
    "unacknowledged commit,  second, original, 1, kept,  8, 7, NONE",
    "crash or late snapshot, second, original, 1, reset, 7, 7, DATA_LOSS",
    "restart and new leader, second, original, 1, kept,  7,  , DATA_LOSS",
    "file system snapshot,   second, original, 1, kept,  6, 7, DATA_LOSS",
    "point-in-time recovery, second, original, 2, kept,  6, 7, DATA_LOSS",
    "rows restored in place, first,  original, 1, kept,  6, 7, DATA_LOSS",
    "logical cutover,        second, copy,     1, kept,  7, 7, DATA_LOSS",
    "failover,               second, original, 2, kept,  7, 7, DATA_LOSS"
  })
  void classifiesChangeOfServer(
      String description,
      String runId,
      String databaseId,
      String timeline,
      String statisticsResetTime,
      long storedCount,
      Long previousCount,
      Suspension expected) {
    Heartbeat previous = previousCount == null ? null : createServing(previousCount);

    Heartbeat next =
        createServing(storedCount)
            .createSuccessor(
                new ServerRun(runId, databaseId, timeline, statisticsResetTime),
                previous,
                0,
                5,
                FormerServer.UNKNOWN);

    assertThat(next.suspension()).isEqualTo(expected);
    assertThat(next.recoveryId()).isEqualTo(expected == Suspension.NONE ? 0 : 5);
    assertThat(next.count()).isGreaterThan(7);
    assertThat(next.succession().replacedCount()).isEqualTo(expected == Suspension.NONE ? 0 : 7);
    assertThat(next.succession().formerServerMayRun())
        .isEqualTo(next.succession().formerServerMayServe())
        .isEqualTo(
            timeline.equals("2")
                || databaseId.equals("copy")
                || (runId.equals("second") && storedCount < 7));
  }

  @Test
  void keepsDataLossThroughLaterFailover() {
    Heartbeat stored = new Heartbeat(7, FIRST_RUN, Suspension.DATA_LOSS, 3, INITIAL);

    assertThat(
            stored.createSuccessor(
                new ServerRun("second", "original", "2", "kept"),
                stored,
                0,
                5,
                FormerServer.UNKNOWN))
        .extracting(Heartbeat::suspension, Heartbeat::recoveryId)
        .containsExactly(Suspension.DATA_LOSS, 5L);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "restarted former primary,     7, 1, 0, 0, true",
    "one with later heartbeats,    9, 1, 0, 0, true",
    "backup,                       6, 1, 0, 0, false",
    "newly promoted standby,       7, 2, 0, 0, false",
    "successor before a heartbeat, 8, 1, 5, 0, false",
    "successor after a heartbeat,  9, 1, 6, 1, false"
  })
  void recognizesListedServer(
      String description,
      long count,
      String timeline,
      long recoveryId,
      long checkedGeneration,
      boolean expected) {
    Heartbeat stored =
        new Heartbeat(
            count,
            FIRST_RUN,
            Suspension.NONE,
            recoveryId,
            new Succession(checkedGeneration, 0, false, false, 0, List.of()));

    assertThat(
            stored.isOfListedServer(
                new ServerRun("second", "original", timeline, "reset"), null, REPLACED_SERVERS))
        .isEqualTo(expected);
  }

  @Test
  void keepsCheckedGenerationThroughPollOfCoordinatorWithoutState() {
    Heartbeat stored =
        new Heartbeat(
            9, FIRST_RUN, Suspension.NONE, 6, new Succession(2, 0, false, false, 0, List.of()));

    Heartbeat next =
        stored.createSuccessor(FIRST_RUN, null, /* generation= */ 0, 7, FormerServer.UNKNOWN);

    assertThat(next.isOfListedServer(FIRST_RUN, null, REPLACED_SERVERS)).isFalse();
  }

  @Test
  void acceptsSuccessorThatCrashedWhileItsGenerationWasLogged() {
    Heartbeat stored = new Heartbeat(9, RUN_AFTER_CRASH, Suspension.DATA_LOSS, 6, INITIAL);

    assertThat(stored.isOfListedServer(RUN_AFTER_CRASH, stored, REPLACED_SERVERS)).isFalse();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "no departure,                 KNEW_THIS_STANDBY, KNEW_THIS_STANDBY, 0, false",
    "earlier departure,            KNEW_THIS_STANDBY, KNEW_THIS_STANDBY, 7, false",
    "departure from first server,  KNEW_THIS_STANDBY, KNEW_THIS_STANDBY, 8, true",
    "unknown to the first server,  UNKNOWN,           KNEW_THIS_STANDBY, 0, true",
    "unknown to the second server, KNEW_THIS_STANDBY, UNKNOWN,           0, true"
  })
  void needsBothLeasesAfterTwoPromotions(
      String description,
      FormerServer first,
      FormerServer second,
      long loggedDepartureCount,
      boolean expected) {
    Heartbeat stored =
        createServing(7)
            .createSuccessor(new ServerRun("second", "original", "2", "kept"), null, 0, 5, first);

    Heartbeat next =
        stored.createSuccessor(
            new ServerRun("third", "original", "3", "kept"), stored, 0, 6, second);

    assertThat(next.succession().isFormerServerUnrestricted(loggedDepartureCount))
        .isEqualTo(expected);
  }

  private static Heartbeat createServing(long count) {
    return new Heartbeat(count, FIRST_RUN, Suspension.NONE, 0, INITIAL);
  }
}
