package io.phasegate.internal.consensus;

import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.persistence.RestoredRaftState;
import io.phasegate.internal.consensus.log.GroupLog;
import io.phasegate.internal.consensus.protocol.AppendRequest;
import io.phasegate.internal.consensus.protocol.AppendResponse;
import io.phasegate.internal.consensus.protocol.Entry;
import io.phasegate.internal.consensus.protocol.LogPosition;
import io.phasegate.internal.consensus.protocol.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Converts between MicroRaft's objects and the wire and log formats. */
final class EngineModel {
  private static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

  /** A replica, identified by its slot, so that MicroRaft never counts two holders of one. */
  record Endpoint(int slot) implements RaftEndpoint {
    @Override
    public Object getId() {
      return slot;
    }
  }

  /** Carries commands to {@link EngineStore}, which takes them out of MicroRaft's on-heap log. */
  static final class Operation {
    private Entry contents;

    Operation(Entry contents) {
      this.contents = contents;
    }

    Entry takeContents() {
      Entry taken = contents;
      contents = Entry.getDefaultInstance();
      return taken;
    }
  }

  private EngineModel() {}

  /**
   * Presents {@code group}'s log as an empty snapshot at the commit index, followed by the
   * uncommitted entries. The replica appears to have voted for itself in its current term.
   */
  static RestoredRaftState createRestoredState(GroupContext group) {
    GroupLog log = group.log();
    Endpoint localEndpoint = new Endpoint(group.getMembers().getSlot(group.getNodeId()));
    // A target has an endpoint of its own, because the holder of its future slot may lead.
    int endpointCount = Math.max(group.getMembers().getSlotCount(), localEndpoint.slot() + 1);
    List<RaftEndpoint> endpoints =
        IntStream.range(0, endpointCount).<RaftEndpoint>mapToObj(Endpoint::new).toList();
    RaftGroupMembersView members =
        FACTORY
            .createRaftGroupMembersViewBuilder()
            .setMembers(endpoints)
            .setVotingMembers(endpoints)
            .build();
    return new RestoredRaftState(
        FACTORY
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(localEndpoint)
            .setVoting(true)
            .build(),
        members,
        FACTORY
            .createRaftTermPersistentStateBuilder()
            .setTerm(log.getState().getTerm())
            .setVotedFor(localEndpoint)
            .build(),
        FACTORY
            .createSnapshotEntryBuilder()
            .setIndex(log.getCommitIndex())
            .setTerm(log.getTerm(log.getCommitIndex()))
            .setSnapshotChunks(List.of())
            .setGroupMembersView(members)
            .build(),
        LongStream.rangeClosed(log.getCommitIndex() + 1, log.getLastIndex())
            .mapToObj(
                index -> createLogEntry(index, log.getTerm(index), Entry.getDefaultInstance()))
            .toList());
  }

  /**
   * Encodes any message other than a leader's requests, which {@link FollowerReplicator} builds.
   */
  static PeerMessage.Builder encodeMessage(GroupContext group, String peerId, RaftMessage message) {
    PeerMessage.Builder result = group.createMessage(peerId, message.getTerm());
    if (message instanceof AppendEntriesSuccessResponse response) {
      return result.setAppendResponse(
          AppendResponse.newBuilder()
              .setMatchIndex(response.getLastLogIndex())
              .setReadRound(response.getQuerySequenceNumber())
              .setSequenceNumber(response.getFlowControlSequenceNumber()));
    } else if (message instanceof AppendEntriesFailureResponse response) {
      return result.setAppendResponse(
          AppendResponse.newBuilder()
              .setMatchIndex(group.log().getCommitIndex())
              .setReadRound(response.getQuerySequenceNumber())
              .setSequenceNumber(response.getFlowControlSequenceNumber()));
    } else if (message instanceof PreVoteRequest request) {
      return result.setPreVoteRequest(
          createPosition(request.getLastLogTerm(), request.getLastLogIndex()));
    } else if (message instanceof PreVoteResponse response) {
      return result.setPreVoteGranted(response.isGranted());
    } else if (message instanceof VoteRequest request) {
      return result
          .setVoteRequest(createPosition(request.getLastLogTerm(), request.getLastLogIndex()))
          .setSticky(request.isSticky());
    } else if (message instanceof VoteResponse response) {
      return result.setVoteGranted(response.isGranted());
    } else if (message instanceof TriggerLeaderElectionRequest request) {
      return result.setElectionRequest(
          createPosition(request.getLastLogTerm(), request.getLastLogIndex()));
    }
    throw new IllegalArgumentException("unexpected message=" + message);
  }

  /** Decodes {@code message} for a replica whose term is {@code localTerm}. */
  static RaftMessage decodeMessage(PeerMessage message, int senderSlot, int localTerm) {
    Integer groupId = message.getGroupId();
    Endpoint sender = new Endpoint(senderSlot);
    int term = message.getTerm();
    return switch (message.getBodyCase()) {
      case APPEND_REQUEST ->
          decodeAppendRequest(message.getAppendRequest())
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .build();
      // MicroRaft's leader takes a higher term only from a failure response.
      case APPEND_RESPONSE ->
          term > localTerm
              ? FACTORY
                  .createAppendEntriesFailureResponseBuilder()
                  .setGroupId(groupId)
                  .setSender(sender)
                  .setTerm(term)
                  .build()
              : decodeAppendResponse(message.getAppendResponse())
                  .setGroupId(groupId)
                  .setSender(sender)
                  .setTerm(term)
                  .build();
      case PRE_VOTE_REQUEST ->
          FACTORY
              .createPreVoteRequestBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(message.getPreVoteRequest().getTerm())
              .setLastLogIndex(message.getPreVoteRequest().getIndex())
              .build();
      case PRE_VOTE_GRANTED ->
          FACTORY
              .createPreVoteResponseBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setGranted(message.getPreVoteGranted())
              .build();
      case VOTE_REQUEST ->
          FACTORY
              .createVoteRequestBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(message.getVoteRequest().getTerm())
              .setLastLogIndex(message.getVoteRequest().getIndex())
              .setSticky(message.getSticky())
              .build();
      case VOTE_GRANTED ->
          FACTORY
              .createVoteResponseBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setGranted(message.getVoteGranted())
              .build();
      case ELECTION_REQUEST ->
          FACTORY
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(message.getElectionRequest().getTerm())
              .setLastLogIndex(message.getElectionRequest().getIndex())
              .build();
      case BODY_NOT_SET ->
          throw new IllegalArgumentException("message from sender=" + sender + " has no body");
    };
  }

  private static AppendEntriesRequest.AppendEntriesRequestBuilder decodeAppendRequest(
      AppendRequest request) {
    List<LogEntry> entries = new ArrayList<>(request.getEntriesCount());
    for (Entry entry : request.getEntriesList()) {
      entries.add(createLogEntry(entry.getIndex(), entry.getTerm(), entry));
    }
    return FACTORY
        .createAppendEntriesRequestBuilder()
        .setPreviousLogTerm(request.getPrevious().getTerm())
        .setPreviousLogIndex(request.getPrevious().getIndex())
        .setLogEntries(entries)
        .setCommitIndex(request.getCommitIndex())
        .setQuerySequenceNumber(request.getReadRound())
        .setFlowControlSequenceNumber(request.getSequenceNumber());
  }

  private static AppendEntriesSuccessResponse.AppendEntriesSuccessResponseBuilder
      decodeAppendResponse(AppendResponse response) {
    return FACTORY
        .createAppendEntriesSuccessResponseBuilder()
        .setLastLogIndex(response.getMatchIndex())
        .setQuerySequenceNumber(response.getReadRound())
        .setFlowControlSequenceNumber(response.getSequenceNumber());
  }

  private static LogEntry createLogEntry(long index, int term, Entry contents) {
    return FACTORY
        .createLogEntryBuilder()
        .setIndex(index)
        .setTerm(term)
        .setOperation(new Operation(contents))
        .build();
  }

  private static LogPosition createPosition(int term, long index) {
    return LogPosition.newBuilder().setTerm(term).setIndex(index).build();
  }
}
