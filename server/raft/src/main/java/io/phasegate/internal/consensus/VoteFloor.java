package io.phasegate.internal.consensus;

import io.phasegate.internal.consensus.protocol.LogPosition;
import io.phasegate.internal.consensus.protocol.PeerMessage;
import io.phasegate.internal.consensus.protocol.ReplicaReport;
import java.util.Comparator;
import java.util.List;

/**
 * The highest term and log position that a restarted replica may have had. It acts in elections as
 * if it had voted in {@code term} and held a log that ends at {@code position}.
 */
record VoteFloor(int term, LogPosition position) {
  static final Comparator<LogPosition> POSITION_ORDER =
      Comparator.comparingInt(LogPosition::getTerm).thenComparingLong(LogPosition::getIndex);

  static VoteFloor fromReports(List<ReplicaReport> reports) {
    return new VoteFloor(
        reports.stream().mapToInt(ReplicaReport::getTerm).max().orElseThrow(),
        reports.stream().map(ReplicaReport::getPosition).max(POSITION_ORDER).orElseThrow());
  }

  boolean isReachedBy(LogPosition other) {
    return POSITION_ORDER.compare(other, position) >= 0;
  }

  /** Returns false for a vote request, inbound or outbound, from a log below the floor. */
  boolean allowsMessage(PeerMessage message) {
    return switch (message.getBodyCase()) {
      case PRE_VOTE_REQUEST -> isReachedBy(message.getPreVoteRequest());
      case VOTE_REQUEST -> isReachedBy(message.getVoteRequest());
      default -> true;
    };
  }
}
