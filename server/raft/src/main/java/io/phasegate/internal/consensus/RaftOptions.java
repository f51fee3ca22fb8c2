package io.phasegate.internal.consensus;

/**
 * The settings of a {@link RaftHost}.
 *
 * @param segmentBytes the size at which the shared log starts a new segment
 * @param retainedSegmentCount the segments kept for lagging followers; a state machine is flushed
 *     once its unflushed entries span half of them
 */
public record RaftOptions(int segmentBytes, int retainedSegmentCount, RestartRule restartRule) {
  public static final RaftOptions DEFAULT =
      new RaftOptions(32 << 20, 32, new AllPeersRestartRule());

  public RaftOptions {
    if (segmentBytes < 1024 || segmentBytes > 1 << 30 || retainedSegmentCount < 2) {
      throw new IllegalArgumentException(
          "segmentBytes=%d must be from 1 KiB to 1 GiB, and retainedSegmentCount=%d at least 2"
              .formatted(segmentBytes, retainedSegmentCount));
    }
  }
}
