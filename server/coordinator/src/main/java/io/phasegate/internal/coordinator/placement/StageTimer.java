package io.phasegate.internal.coordinator.placement;

import io.phasegate.internal.protocol.ReplicaMove;
import java.time.Duration;

/**
 * Times the stages of one move. Each failed attempt to fence the source doubles both the next one's
 * timeout, which a slow group needs, and the pause before it, in which the group tolerates a fault.
 */
final class StageTimer {
  private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_DOUBLING_COUNT = 4;

  private ReplicaMove.Stage stage = ReplicaMove.Stage.COPYING;
  private long stageStartNanos;
  private int failureCount;

  /** Records the current stage, and returns whether its timeout or pause has passed. */
  boolean hasTimedOut(ReplicaMove.Stage currentStage, long nowNanos) {
    if (currentStage != stage) {
      failureCount += currentStage == ReplicaMove.Stage.COPYING ? 1 : 0;
      stage = currentStage;
      stageStartNanos = nowNanos;
    }
    return (stage == ReplicaMove.Stage.COPYING && failureCount == 0)
        || nowNanos - stageStartNanos
            >= FIRST_TIMEOUT.toNanos() << Math.min(failureCount, MAX_DOUBLING_COUNT);
  }
}
