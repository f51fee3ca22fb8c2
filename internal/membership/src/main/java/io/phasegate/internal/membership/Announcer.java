package io.phasegate.internal.membership;

import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.MemberIdentity;
import java.time.Duration;

/**
 * Announces a process to the stores while the leader does not answer it. The process then blocks
 * forward steps even if it is idle or no longer a member. Confined to its session's executor.
 */
final class Announcer {
  static final Duration INTERVAL = Duration.ofMillis(500);

  private final Environment environment;
  private final PeerChecker peerChecker;
  private final MemberIdentity identity;
  private final Duration sessionTimeout;
  private boolean lastCallAnswered;
  private long lastAnsweredCallNanos;
  private long callStartNanos;

  Announcer(
      Environment environment,
      PeerChecker peerChecker,
      MemberIdentity identity,
      Duration sessionTimeout) {
    this.environment = environment;
    this.peerChecker = peerChecker;
    this.identity = identity;
    this.sessionTimeout = sessionTimeout;
  }

  void recordCallStart() {
    callStartNanos = environment.getMonotonicNanos();
  }

  /** Dates the answer by its call, because it may have waited in a socket during a pause. */
  void recordAnswer() {
    lastCallAnswered = true;
    lastAnsweredCallNanos = callStartNanos;
  }

  void recordFailure() {
    lastCallAnswered = false;
  }

  void announceIfDisconnected() {
    if (!lastCallAnswered
        || environment.getMonotonicNanos() - lastAnsweredCallNanos >= sessionTimeout.toNanos()) {
      peerChecker.announceProcess(identity);
    }
  }
}
