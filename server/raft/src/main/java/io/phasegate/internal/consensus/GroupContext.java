package io.phasegate.internal.consensus;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.consensus.log.GroupLog;
import io.phasegate.internal.consensus.protocol.GroupRequest;
import io.phasegate.internal.consensus.protocol.PeerMessage;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the parts of one replica share. */
record GroupContext(
    HostResources host,
    int groupId,
    GroupMembership membership,
    EventLoop loop,
    ChannelPool channels,
    GroupLog log) {

  String getNodeId() {
    return host.nodeId();
  }

  String getPreferredLeaderId() {
    return getMembers().getHolderId(0);
  }

  GroupMembers getMembers() {
    return membership.getMembers();
  }

  boolean isVoter() {
    return getMembers().getLocalRole() == GroupMembers.Role.VOTER;
  }

  /** Returns the peers that count toward quorums. */
  List<String> getPeerIds() {
    return getMembers().getVoterPeerIds();
  }

  Address getAddress(String peerId) {
    return host.peerMonitor().getAddress(peerId);
  }

  RpcChannel getChannel(String peerId) {
    return channels.getChannel(getAddress(peerId));
  }

  /** See {@link RaftGroup#isStartConfirmed}. */
  boolean isStartConfirmed() {
    return host.confirmedGroupIds().contains(groupId);
  }

  void confirmStart() {
    host.confirmedGroupIds().add(groupId);
  }

  GroupRequest createRequest() {
    return GroupRequest.newBuilder()
        .setGroupId(groupId)
        .setSenderId(getNodeId())
        .setIncarnation(host.incarnations().getLocal())
        .setAssignmentId(membership.getAssignmentId())
        .build();
  }

  /** Call on the group's loop. */
  PeerMessage.Builder createMessage(String peerId, int term) {
    GroupMembers members = getMembers();
    PeerMessage.Builder message =
        PeerMessage.newBuilder()
            .setGroupId(groupId)
            .setSenderId(getNodeId())
            .setIncarnationId(host.incarnations().getLocal().getId())
            .setAssignmentId(membership.getAssignmentId())
            .setPlacementVersion(members.getVersion())
            .setNonVoting(!isVoter())
            .setTerm(term)
            .setStartConfirmed(isStartConfirmed());
    return members.isPeerOutdated(peerId) ? message.setPlacement(members.getPlacement()) : message;
  }

  /**
   * Creates a NOT_LEADER refusal that points to {@code leaderId}. A superseded process refuses with
   * UNAVAILABLE, so that a client with its address calls the successor through another replica.
   */
  PhasegateException createNotLeaderException(@Nullable String leaderId) {
    if (host.incarnations().isLocalSuperseded()) {
      return new PhasegateException(
          ErrorCode.UNAVAILABLE, "another process has started as node=" + getNodeId());
    }
    return new PhasegateException(
        Failure.newBuilder()
            .setCode(ErrorCode.NOT_LEADER)
            .setMessage("node=" + getNodeId() + " is not the leader of group=" + groupId)
            .setLeaderNodeId(leaderId == null ? "" : leaderId)
            .build());
  }
}
