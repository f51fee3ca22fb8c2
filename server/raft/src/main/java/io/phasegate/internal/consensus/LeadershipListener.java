package io.phasegate.internal.consensus;

/** Learns when the local replica starts and stops serving as its group's leader. */
@FunctionalInterface
public interface LeadershipListener {
  /**
   * Called on the group's loop, with alternating values starting at true. Before a call with true,
   * every entry of earlier terms has been applied. A deposed leader may learn of it late, so only
   * {@link RaftGroup#proposeCommand} and {@link RaftGroup#readLinearizable} prove leadership.
   */
  void onLeadershipChange(boolean isLeader);
}
