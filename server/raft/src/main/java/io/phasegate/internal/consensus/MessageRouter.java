package io.phasegate.internal.consensus;

import static java.util.Objects.requireNonNull;

import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import io.phasegate.internal.consensus.log.GroupLog;
import io.phasegate.internal.consensus.protocol.AppendRequest;
import io.phasegate.internal.consensus.protocol.GroupPlacement;
import io.phasegate.internal.consensus.protocol.PeerMessage;
import io.phasegate.internal.rpc.RpcChannel;
import org.jspecify.annotations.Nullable;

/**
 * Passes a replica's Raft messages between its peers and its {@link Engine} or {@link Leader}.
 * Confined to the group's loop.
 */
final class MessageRouter {
  /** After start-up, the preferred leader alone seeks votes for this long. */
  private static final int PREFERRED_ELECTION_TICKS = 4;

  /** The replica. */
  interface Owner {
    /** Returns whether the replica may send or handle {@code message} at present. */
    boolean allowsMessage(PeerMessage message);

    boolean isReady();

    void setCaughtUp(boolean caughtUp);

    void restartEngine(int minimumTerm);

    void adoptPlacement(GroupPlacement placement);

    /** Notes that the log has an entry that was committed without the current fenced source. */
    void recordSourceFenced();
  }

  private final GroupContext group;
  private final GroupLog log;
  private final ReplicaRole<?> role;
  private final SnapshotInstaller installer;
  private final @Nullable GroupAttachments attachments;
  private final Owner owner;
  private final PreVoteTieBreaker tieBreaker;
  private long engineTickCount;

  MessageRouter(
      GroupContext group,
      ReplicaRole<?> role,
      SnapshotInstaller installer,
      @Nullable GroupAttachments attachments,
      Owner owner) {
    this.group = group;
    this.log = group.log();
    this.role = role;
    this.installer = installer;
    this.attachments = attachments;
    this.owner = owner;
    this.tieBreaker = new PreVoteTieBreaker(group);
  }

  void handleTick() {
    tieBreaker.handleTick();
    if (role.findEngine() != null) {
      engineTickCount++;
    }
  }

  void handleMessage(PeerMessage message) {
    if (!synchronizePlacement(message) || !isPermittedByRoles(message)) {
      return;
    }
    // A target that has kept running says nothing about the disks of the holders.
    if (message.getStartConfirmed() && !message.getNonVoting() && !group.isStartConfirmed()) {
      group.confirmStart();
    }
    Engine engine = role.findEngine();
    if (engine == null || !owner.allowsMessage(message) || tieBreaker.dropsMessage(message)) {
      return;
    }
    if (message.hasAppendResponse() && message.getTerm() <= engine.getTerm()) {
      Leader<?> leader = role.findLeader();
      if (leader != null && message.getTerm() == leader.getTerm()) {
        leader.handleResponse(message);
      }
    } else if (message.hasAppendRequest() && message.getTerm() >= engine.getTerm()) {
      handleAppendRequest(message);
    } else if (message.hasPreVoteGranted() && message.getTerm() > engine.getTerm() + 1) {
      // MicroRaft ignores the term of a refused pre-vote. If only this replica's log can win, and
      // its peers are two terms ahead, no election would ever succeed.
      owner.restartEngine(message.getTerm());
    } else {
      if (message.hasElectionRequest()) {
        group.host().balancer().retainGroup(group.groupId());
      }
      engine.handleMessage(message);
    }
  }

  void sendMessage(String peerId, RaftMessage message) {
    role.updateRole();
    if (message instanceof AppendEntriesRequest request) {
      role.requireLeader().getFeed(peerId).forwardRequest(request);
    } else if (message instanceof InstallSnapshotRequest request) {
      role.requireLeader().getFeed(peerId).forwardRequest(request);
    } else {
      sendWhenSynced(peerId, EngineModel.encodeMessage(group, peerId, message));
    }
  }

  /** Returns whether the sender is a member, and this replica has at least its placement. */
  private boolean synchronizePlacement(PeerMessage message) {
    if (message.hasPlacement()) {
      owner.adoptPlacement(message.getPlacement());
    }
    GroupMembers members = group.getMembers();
    String senderId = message.getSenderId();
    if (members.getRole(senderId, message.getAssignmentId()) == GroupMembers.Role.REMOVED) {
      return false;
    }
    members.recordPeerVersion(senderId, message.getPlacementVersion());
    if (message.getPlacementVersion() > members.getVersion()) {
      // This replica has restarted without a placement that the sender saw it use.
      group
          .getChannel(senderId)
          .send(RaftMethods.DELIVER_MESSAGE, group.createMessage(senderId, 0).build());
      return false;
    }
    return true;
  }

  /** A non-voter only follows the log. Its term may be that of an election that it never won. */
  private boolean isPermittedByRoles(PeerMessage message) {
    boolean isFromVoter =
        !message.getNonVoting() && group.getMembers().isVoter(message.getSenderId());
    return switch (message.getBodyCase()) {
      case APPEND_REQUEST -> isFromVoter;
      case APPEND_RESPONSE -> isFromVoter || message.getTerm() == role.getServingTerm();
      case ELECTION_REQUEST -> group.isVoter();
      case BODY_NOT_SET -> false;
      default -> isFromVoter && group.isVoter();
    };
  }

  /** A vote or an acknowledgement promises that the term and the entries before it are durable. */
  private void sendWhenSynced(String peerId, PeerMessage.Builder builder) {
    if (builder.hasAppendResponse()) {
      builder.setAppendResponse(builder.getAppendResponse().toBuilder().setReady(owner.isReady()));
    }
    PeerMessage message = builder.build();
    boolean yieldsElection =
        message.hasPreVoteRequest()
            && engineTickCount < PREFERRED_ELECTION_TICKS
            && !group.getPreferredLeaderId().equals(group.getNodeId());
    if (!yieldsElection
        && (group.isVoter() || message.hasAppendResponse())
        && owner.allowsMessage(message)) {
      tieBreaker.recordSentMessage(peerId, message);
      RpcChannel channel = group.getChannel(peerId);
      log.whenSynced().thenRun(() -> channel.send(RaftMethods.DELIVER_MESSAGE, message));
    }
  }

  private void handleAppendRequest(PeerMessage message) {
    AppendRequest request = message.getAppendRequest();
    if (AppendValidator.lowerBaseTerm(log, request)) {
      owner.restartEngine(message.getTerm());
    }
    PeerMessage localized =
        attachments == null ? message : attachments.fetcher().localizeAttachments(message);
    if (localized == null) {
      return;
    }
    requireNonNull(role.findEngine())
        .handleMessage(AppendValidator.validateRequest(log, localized));
    if (request.getFencedIndex() != 0
        && request.getFencedIndex() <= log.getCommitIndex()
        && message.getPlacementVersion() == group.getMembers().getVersion()) {
      owner.recordSourceFenced();
    }
    if (log.getCommitIndex() >= request.getCommitIndex()) {
      owner.setCaughtUp(true);
    } else if (request.getSnapshotRequired() && log.getCommitIndex() < request.getBaseIndex()) {
      owner.setCaughtUp(false);
      installer.installSnapshot(message.getSenderId());
    }
  }
}
