package io.phasegate.internal.consensus;

/**
 * The high bits of a term are the group's recovery ID. Raft spreads the highest term and stores it
 * in each entry, so every replica sees a recovery at the same index, before any later command.
 */
final class RecoveryTerms {
  private static final int ELECTION_BITS = 20;

  private RecoveryTerms() {}

  static int getRecoveryId(int term) {
    return term >> ELECTION_BITS;
  }

  static int getFirstTerm(int recoveryId) {
    return Math.multiplyExact(recoveryId, 1 << ELECTION_BITS);
  }
}
