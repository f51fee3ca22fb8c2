package io.phasegate.harness.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.harness.protocol.HostProgress;
import io.phasegate.harness.protocol.RunProgress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ProgressBoardTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final ProgressBoard board = new ProgressBoard(4, nowNanos::get);

  private static HostProgress.Builder createReport(int hostIndex, int reachedCount) {
    return HostProgress.newBuilder().setHostIndex(hostIndex).setReachedCount(reachedCount);
  }

  @Test
  void waitsForHostThatHasNotStartedButNotForLostHost() {
    board.recordReport(createReport(1, 1).build());
    board.recordReport(createReport(2, 0).build());
    assertThat(board.listLateHosts(1)).containsExactly(2, 3);

    nowNanos.addAndGet(ProgressBoard.LOSS_TIMEOUT.toNanos() + 1);
    assertThat(board.listLateHosts(1)).containsExactly(3);

    board.restartLossTimeouts();
    assertThat(board.listLateHosts(1)).containsExactly(2, 3);
  }

  @Test
  void restartedHostIsRecoveredOnlyOnceItSaysSo() {
    board.recordReport(createReport(1, 0).build());
    assertThat(board.isRecovered(1)).isFalse();

    board.recordReport(createReport(1, Integer.MAX_VALUE).setRecovered(true).build());
    assertThat(board.isRecovered(1)).isTrue();
  }

  @Test
  void holdsResponseToCurrentHostUntilProgressChanges() {
    CompletableFuture<RunProgress> response =
        board.recordReport(createReport(1, 1).setKnownRevision(1).build());
    assertThat(response).isNotDone();

    board.releaseBarrier(1);

    assertThat(response).isCompletedWithValueMatching(progress -> progress.getReleasedCount() == 1);
  }
}
