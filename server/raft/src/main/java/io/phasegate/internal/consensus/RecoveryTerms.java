package io.phasegate.internal.consensus;

/**
 * The high bits of a term are the group's recovery ID. Raft spreads the highest term and stores it
 * in each entry, so every replica sees a recovery at the same index, before any later command. The
 * highest of the remaining bits marks the recovery as a restore.
 */
final class RecoveryTerms {
  private static final int ELECTION_BITS = 20;
  private static final int RESTORE_FLAG = 1 << (ELECTION_BITS - 1);

  private RecoveryTerms() {}

  static int getRecoveryId(int term) {
    return term >> ELECTION_BITS;
  }

  static boolean isRestore(int term) {
    return (term & RESTORE_FLAG) != 0;
  }

  static int getFirstRestoreTerm(int recoveryId) {
    return getFirstTerm(recoveryId) | RESTORE_FLAG;
  }

  static int getFirstTerm(int recoveryId) {
    return Math.multiplyExact(recoveryId, 1 << ELECTION_BITS);
  }
}
