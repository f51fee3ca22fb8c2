package io.phasegate.simulator.random;

import io.phasegate.internal.coordinator.state.CoordinatorState;
import io.phasegate.simulator.SimulatedProcess;
import org.jspecify.annotations.Nullable;

/** What is true of one process, whatever the coordinator concludes about it. */
final class Participant {
  final SimulatedProcess process;

  /** Null unless the process is an application. */
  @Nullable Build build;

  /** 0 until the process has asked for admission. */
  long sessionId;

  long lastCoordinatorCallNanos;
  boolean everRegistered;
  boolean everPaused;
  boolean connected;
  boolean closing;

  Participant(SimulatedProcess process) {
    this.process = process;
  }

  boolean isRunning() {
    return !process.isKilled() && !closing;
  }

  /** Returns whether steps must respect this process. Only a pause justifies its eviction. */
  boolean isLive(CoordinatorState state) {
    return isRunning() && (everPaused ? isMember(state) : (everRegistered || connected));
  }

  /** Returns whether the process has run without a pause from {@code sinceNanos} until now. */
  boolean hasRunSince(long sinceNanos) {
    return isRunning() && !process.isPaused() && process.getResumeNanos() < sinceNanos;
  }

  boolean isMember(CoordinatorState state) {
    return state.getMembers().findMember(sessionId).isPresent();
  }

  @Override
  public String toString() {
    return "sessionId=%x host=%s build=%s".formatted(sessionId, process.getHost(), build);
  }
}
