package io.phasegate.internal.consensus;

import static java.util.Objects.requireNonNull;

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
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the parts of one replica share.
 *
 * @param replicas the group's nodes by ID, with the preferred leader first
 */
record GroupContext(
    HostResources host,
    int groupId,
    Map<String, Address> replicas,
    EventLoop loop,
    ChannelPool channels,
    GroupLog log) {

  String getNodeId() {
    return host.nodeId();
  }

  String getPreferredLeaderId() {
    return replicas.keySet().iterator().next();
  }

  List<String> getPeerIds() {
    return replicas.keySet().stream().filter(this::isPeer).toList();
  }

  boolean isPeer(String nodeId) {
    return replicas.containsKey(nodeId) && !nodeId.equals(getNodeId());
  }

  Address getAddress(String peerId) {
    return requireNonNull(replicas.get(peerId));
  }

  RpcChannel getChannel(String peerId) {
    return channels.getChannel(getAddress(peerId));
  }

  GroupRequest createRequest() {
    return GroupRequest.newBuilder()
        .setGroupId(groupId)
        .setSenderId(getNodeId())
        .setIncarnation(host.incarnations().getLocal())
        .build();
  }

  PeerMessage.Builder createMessage(int term) {
    return PeerMessage.newBuilder()
        .setGroupId(groupId)
        .setSenderId(getNodeId())
        .setIncarnationId(host.incarnations().getLocal().getId())
        .setTerm(term)
        .setStartConfirmed(host.confirmedGroupIds().contains(groupId));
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
