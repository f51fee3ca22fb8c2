package io.phasegate.internal.client.cache;

/**
 * The priority of a refused write. The oldest write wins on every replica, so contending writes do
 * not preempt each other in turn. The wall clock affects only which write that is.
 */
final class WritePriority {
  private static final int TIME_BITS = 24;
  private static final int MAX_LEVEL = (Integer.MAX_VALUE >> TIME_BITS) - 1;

  /** A holder needs up to three rounds for its write, so after this many it may have stopped. */
  static final int UNCHANGED_ROUNDS_BEFORE_PREEMPTION = 8;

  /** Bounds the wait of a write whose clock is ahead. */
  private static final int ROUNDS_PER_LEVEL = 24;

  /** Within this round trip, a nearer writer finishes enough rounds to preempt. */
  private static final long MIN_DISTANT_ROUND_NANOS = 10_000_000;

  /** Fewer rounds can all be slow by chance. */
  private static final int ROUNDS_BEFORE_DISTANT = 7;

  /** With its backoff, a near writer takes about a second to gain these levels. */
  private static final int DISTANT_LEVEL_COUNT = 6;

  private final long startMillis;
  private long lastRevision;
  private int unchangedRoundCount;
  private int roundCount;

  /** Never cleared, because a write must be able to preempt its own earlier reservation. */
  private boolean distant;

  WritePriority(long startMillis) {
    this.startMillis = startMillis;
  }

  /**
   * Counts a round that has found the entry with {@code revision}. The shortest so far took {@code
   * minRoundNanos}.
   */
  void recordRound(long revision, long minRoundNanos) {
    unchangedRoundCount = revision == lastRevision ? unchangedRoundCount + 1 : 0;
    lastRevision = revision;
    roundCount++;
    distant |= roundCount >= ROUNDS_BEFORE_DISTANT && minRoundNanos >= MIN_DISTANT_ROUND_NANOS;
  }

  /**
   * Returns whether a preemption has not ended the contention, as when a merge outlasts many
   * rounds.
   */
  boolean needsBackoff() {
    return unchangedRoundCount >= 2 * UNCHANGED_ROUNDS_BEFORE_PREEMPTION;
  }

  int getPriority() {
    return computePriority(
        unchangedRoundCount / UNCHANGED_ROUNDS_BEFORE_PREEMPTION
            + roundCount / ROUNDS_PER_LEVEL
            + (distant ? DISTANT_LEVEL_COUNT : 0),
        startMillis);
  }

  /** Returns a priority above those of each lower {@code level}, and of a first attempt. */
  static int computePriority(int level, long startMillis) {
    return (Math.min(MAX_LEVEL, level + 1) << TIME_BITS)
        | (int) (-startMillis & ((1 << TIME_BITS) - 1));
  }
}
