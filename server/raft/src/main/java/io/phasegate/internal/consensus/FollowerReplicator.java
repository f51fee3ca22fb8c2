package io.phasegate.internal.consensus;

import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.phasegate.internal.consensus.log.GroupLog;
import io.phasegate.internal.consensus.protocol.AppendRequest;
import io.phasegate.internal.consensus.protocol.AppendResponse;
import io.phasegate.internal.consensus.protocol.Entry;
import io.phasegate.internal.consensus.protocol.PeerMessage;
import org.jspecify.annotations.Nullable;

/**
 * Sends the leader's log to one follower during one term. MicroRaft decides when to send, and
 * through which index. The feed chooses the first index from the follower's last response, and
 * reads entries from the shared log. So it also repairs a follower that is behind MicroRaft's
 * on-heap log, or whose log went backwards.
 */
final class FollowerReplicator {
  static final int MAX_REQUEST_ENTRIES = 256;
  private static final int TARGET_REQUEST_BYTES = 2 << 20;

  private final GroupContext group;
  private final GroupLog log;
  private final String peerId;
  private final long assignmentId;
  private final int term;

  // From MicroRaft's latest request.
  private long targetIndex;
  private long readRound;
  private long engineSequenceNumber;

  private long sequenceNumber;
  private long lastEntriesSequenceNumber = 1;
  private boolean awaitingResponse;
  private boolean heartbeatDue;
  private boolean expedited;
  private @Nullable AppendResponse lastResponse;
  private long previousIndex;
  private long fencedIndex;
  private int slot;

  /** Creates a feed that first tries to append after {@code previousIndex}. */
  FollowerReplicator(GroupContext group, String peerId, int term, long previousIndex) {
    this.group = group;
    this.log = group.log();
    this.peerId = peerId;
    this.assignmentId = group.getMembers().getAssignmentId(peerId);
    this.term = term;
    this.previousIndex = previousIndex;
  }

  /** Returns the index through which the follower last reported a matching log. */
  long getMatchIndex() {
    return lastResponse == null ? 0 : previousIndex;
  }

  boolean isFollowerRemoved() {
    return group.getMembers().getRole(peerId, assignmentId) == GroupMembers.Role.REMOVED;
  }

  /** Call after creation, and after each placement that still names the follower. */
  void followPlacement() {
    slot = group.getMembers().getSlot(peerId);
    fencedIndex = 0;
  }

  /** Returns the follower's last {@link GroupMembers#getSlot}, also after its removal. */
  int getSlot() {
    return slot;
  }

  /** Sets the value of {@link AppendRequest#getFencedIndex} for the current placement. */
  void setFencedIndex(long fencedIndex) {
    this.fencedIndex = fencedIndex;
  }

  boolean isReady() {
    return lastResponse != null && lastResponse.getReady();
  }

  /** Sends what {@code request} asks for. One that MicroRaft does not wait for is postponed. */
  void forwardRequest(AppendEntriesRequest request) {
    targetIndex = request.getPreviousLogIndex() + request.getLogEntries().size();
    readRound = request.getQuerySequenceNumber();
    engineSequenceNumber = request.getFlowControlSequenceNumber();
    heartbeatDue = true;
    if (engineSequenceNumber != 0 || expedited) {
      sendRequest();
    }
  }

  /** Sends committed entries in place of MicroRaft's empty snapshot. */
  void forwardRequest(InstallSnapshotRequest request) {
    readRound = request.getQuerySequenceNumber();
    engineSequenceNumber = request.getFlowControlSequenceNumber();
    sendRequest();
  }

  /**
   * Takes over the request that MicroRaft has sent to the slot's former holder. It would send no
   * other until that one had timed out.
   */
  void inheritRequest(FollowerReplicator predecessor) {
    targetIndex = predecessor.targetIndex;
    readRound = predecessor.readRound;
    engineSequenceNumber = predecessor.engineSequenceNumber;
  }

  /** Exempts the next request from postponement. */
  void expediteHeartbeat() {
    expedited = true;
  }

  /**
   * Sends the postponed heartbeat or commit index, unless a later request has carried it. A
   * non-voter is always due, because MicroRaft does not know it.
   */
  void sendDueHeartbeat() {
    if (heartbeatDue || !group.getMembers().isVoter(peerId)) {
      sendRequest();
    }
  }

  /**
   * Passes a voter's response of this term to {@code engine}, and continues an unfinished catch-up.
   */
  void handleResponse(PeerMessage message, Engine engine) {
    AppendResponse response = message.getAppendResponse();
    long matchIndex = Math.min(response.getMatchIndex(), getEndIndex());
    boolean current = response.getSequenceNumber() >= lastEntriesSequenceNumber;
    if (current) {
      lastResponse = response;
      previousIndex = matchIndex;
      awaitingResponse = false;
    }
    if (!message.getNonVoting() && group.getMembers().isVoter(peerId)) {
      AppendResponse.Builder engineResponse =
          response.toBuilder()
              .setMatchIndex(matchIndex)
              .setSequenceNumber(current ? engineSequenceNumber : 0);
      engine.handleMessage(message.toBuilder().setAppendResponse(engineResponse).build());
    }
    if (canSendEntries() && previousIndex < getEndIndex()) {
      sendRequest();
    }
  }

  /** MicroRaft flushes only the entries that it has sent, so no others may be sent uncommitted. */
  private long getEndIndex() {
    return Math.max(targetIndex, log.getCommitIndex());
  }

  /** Unanswered entries are sent again only after a later response shows that they were lost. */
  private boolean canSendEntries() {
    return lastResponse != null && !awaitingResponse && previousIndex >= log.getBaseIndex();
  }

  void sendRequest() {
    heartbeatDue = false;
    expedited = false;
    long oldestIndex = Math.min(log.getBaseIndex() + 1, log.getLastIndex());
    AppendRequest.Builder request =
        AppendRequest.newBuilder()
            .setPrevious(
                log.getPosition(previousIndex < log.getBaseIndex() ? oldestIndex : previousIndex))
            .setCommitIndex(log.getCommitIndex())
            .setReadRound(readRound)
            .setSequenceNumber(++sequenceNumber)
            .setBaseIndex(log.getBaseIndex())
            .setFencedIndex(fencedIndex)
            .setSnapshotRequired(lastResponse != null && previousIndex < log.getBaseIndex());
    if (canSendEntries()) {
      long endIndex = Math.min(getEndIndex(), previousIndex + MAX_REQUEST_ENTRIES);
      int byteCount = 0;
      for (long index = previousIndex + 1;
          index <= endIndex && byteCount < TARGET_REQUEST_BYTES;
          index++) {
        Entry entry = log.readEntry(index);
        request.addEntries(entry);
        byteCount += entry.getSerializedSize();
      }
    }
    if (request.getEntriesCount() > 0) {
      awaitingResponse = true;
      lastEntriesSequenceNumber = sequenceNumber;
    }
    group
        .getChannel(peerId)
        .send(
            RaftMethods.DELIVER_MESSAGE,
            group.createMessage(peerId, term).setAppendRequest(request).build());
  }
}
