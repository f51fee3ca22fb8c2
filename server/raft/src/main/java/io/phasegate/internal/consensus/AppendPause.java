package io.phasegate.internal.consensus;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;

/**
 * A leader's pause for a restore point. It expires by the leader's own clock, so no failure of
 * another process extends it. Confined to the group's loop.
 */
final class AppendPause {
  private final Environment environment;
  private boolean active;
  private long pauseId;
  private long startNanos;

  AppendPause(Environment environment) {
    this.environment = environment;
    this.startNanos = environment.getMonotonicNanos() - BackupMethods.MIN_PAUSE_INTERVAL.toNanos();
  }

  boolean isActive() {
    active = active && !hasElapsed(BackupMethods.MAX_PAUSE);
    return active;
  }

  /** Throws UNAVAILABLE soon after another pause, so that no command waits for two. */
  void begin(long requestedId) {
    if (isActive() && requestedId == pauseId) {
      return;
    }
    if (!hasElapsed(BackupMethods.MIN_PAUSE_INTERVAL)) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "another pause began within minInterval=" + BackupMethods.MIN_PAUSE_INTERVAL);
    }
    active = true;
    pauseId = requestedId;
    startNanos = environment.getMonotonicNanos();
  }

  /** Throws UNAVAILABLE unless the pause has lasted until now. */
  void end(long requestedId) {
    if (!isActive() || requestedId != pauseId) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "the leader has changed, or its pause has exceeded maxPause=%dms"
              .formatted(BackupMethods.MAX_PAUSE.toMillis()));
    }
    active = false;
  }

  private boolean hasElapsed(Duration duration) {
    return environment.getMonotonicNanos() - startNanos >= duration.toNanos();
  }
}
