package io.phasegate.internal.consensus;

import io.phasegate.internal.consensus.log.GroupLog;
import io.phasegate.internal.consensus.protocol.AppendRequest;
import io.phasegate.internal.consensus.protocol.Entry;
import io.phasegate.internal.consensus.protocol.LogPosition;
import io.phasegate.internal.consensus.protocol.PeerMessage;

/** Checks a leader's request against the follower's committed entries. */
final class AppendValidator {
  /** Matches no entry, because the first term is 1. */
  private static final int UNKNOWN_TERM = 0;

  private AppendValidator() {}

  /**
   * Returns the message for MicroRaft to handle. Throws if the leader contradicts a committed
   * entry, which follows only from trusting an old disk or losing a majority's disks.
   */
  static PeerMessage validateRequest(GroupLog log, PeerMessage message) {
    AppendRequest request = message.getAppendRequest();
    LogPosition previous = request.getPrevious();
    if (previous.getIndex() > request.getBaseIndex()) {
      checkCommittedTerm(log, previous.getIndex(), previous.getTerm());
    }
    for (Entry entry : request.getEntriesList()) {
      checkCommittedTerm(log, entry.getIndex(), entry.getTerm());
    }
    long commitIndex = log.getCommitIndex();
    if (previous.getIndex() == commitIndex && previous.getTerm() != log.getTerm(commitIndex)) {
      // A committed entry always matches; the base term of one of the two logs is inexact.
      return replacePreviousTerm(message, log.getTerm(commitIndex));
    }
    if (previous.getIndex() > commitIndex && previous.getIndex() == request.getBaseIndex()) {
      // The leader's base term may be inexact, so it cannot confirm an uncommitted entry. After the
      // mismatch, the leader compares the entry above its base, or the follower copies a snapshot.
      return replacePreviousTerm(message, UNKNOWN_TERM);
    }
    return message;
  }

  /**
   * Lowers a base term that was taken from an uncommitted entry and exceeds the term of the next
   * entry, which MicroRaft would refuse to append. Returns whether the log changed.
   */
  static boolean lowerBaseTerm(GroupLog log, AppendRequest request) {
    if (request.getPrevious().getIndex() != log.getBaseIndex()
        || request.getEntriesCount() == 0
        || request.getEntries(0).getTerm() >= log.getState().getBaseTerm()) {
      return false;
    }
    log.saveState(log.getState().toBuilder().setBaseTerm(request.getEntries(0).getTerm()));
    return true;
  }

  private static PeerMessage replacePreviousTerm(PeerMessage message, int term) {
    PeerMessage.Builder builder = message.toBuilder();
    builder.getAppendRequestBuilder().getPreviousBuilder().setTerm(term);
    return builder.build();
  }

  private static void checkCommittedTerm(GroupLog log, long index, int leaderTerm) {
    if (index > log.getBaseIndex()
        && index <= log.getCommitIndex()
        && log.getTerm(index) != leaderTerm) {
      throw new IllegalStateException(
          "committed entry at index=%d has term=%d, but term=%d on the leader; empty this node's data directory"
              .formatted(index, log.getTerm(index), leaderTerm));
    }
  }
}
