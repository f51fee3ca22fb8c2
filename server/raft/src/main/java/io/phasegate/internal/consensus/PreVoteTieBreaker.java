package io.phasegate.internal.consensus;

import io.phasegate.internal.consensus.log.GroupLog;
import io.phasegate.internal.consensus.protocol.PeerMessage;
import java.util.HashMap;
import java.util.Map;

/**
 * Prevents most split votes. Followers lose their leader at the same instant, so their pre-vote
 * requests cross, and each would grant the other's and then vote for itself. Instead, the one with
 * the lower slot drops the other's request, unless its own log is older. So does one that is
 * already a candidate in the requested term. Confined to the group's loop.
 */
final class PreVoteTieBreaker {
  private final GroupContext group;

  /**
   * The peers that have not answered the latest request for a vote or pre-vote, with the tick of
   * that request.
   */
  private final Map<String, Long> requestTicksByPeerId = new HashMap<>();

  private long tickCount;

  PreVoteTieBreaker(GroupContext group) {
    this.group = group;
  }

  void handleTick() {
    tickCount++;
  }

  void recordSentMessage(String peerId, PeerMessage message) {
    if (message.hasPreVoteRequest() || message.hasVoteRequest()) {
      requestTicksByPeerId.put(peerId, tickCount);
    }
  }

  /**
   * Drops at most one request of a peer for each recent request to it, which may have been lost.
   */
  boolean dropsMessage(PeerMessage message) {
    if (!message.hasPreVoteRequest() && !message.hasPreVoteGranted()) {
      return false;
    }
    Long requestTick = requestTicksByPeerId.remove(message.getSenderId());
    if (!message.hasPreVoteRequest() || requestTick == null || tickCount - requestTick > 1) {
      return false;
    }
    int term = group.log().getState().getTerm();
    return message.getTerm() == term || (message.getTerm() == term + 1 && winsTie(message));
  }

  private boolean winsTie(PeerMessage message) {
    GroupMembers members = group.getMembers();
    GroupLog log = group.log();
    return members.getSlot(group.getNodeId()) < members.getSlot(message.getSenderId())
        && VoteFloor.POSITION_ORDER.compare(
                log.getPosition(log.getLastIndex()), message.getPreVoteRequest())
            >= 0;
  }
}
