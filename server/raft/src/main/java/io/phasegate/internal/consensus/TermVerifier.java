package io.phasegate.internal.consensus;

import io.phasegate.internal.consensus.protocol.GroupRequest;
import io.phasegate.internal.rpc.RpcChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Confirms a leader's term for a read. It asks only as many peers as a majority needs, and they
 * answer on an I/O thread, so the read waits for no append, fsync or loop. Thread-safe.
 */
final class TermVerifier {
  private static final Duration CALL_TIMEOUT = Duration.ofMillis(20);

  private final GroupContext group;
  private final GroupRequest request;

  /** The first peer to ask. It moves past a peer that has failed to confirm. */
  private volatile int firstPeerIndex;

  TermVerifier(GroupContext group) {
    this.group = group;
    this.request = group.createRequest();
  }

  /**
   * Completes with true only if no leader of a later term had been elected when the read began. The
   * caller must have seen this replica in {@code term} since then. Never fails.
   */
  CompletableFuture<Boolean> verifyTerm(int term) {
    CompletableFuture<Boolean> confirmed = CompletableFuture.completedFuture(true);
    GroupMembers members = group.getMembers();
    List<String> peerIds = members.getVoterPeerIds();
    if (members.getLocalRole() != GroupMembers.Role.VOTER
        || peerIds.size() < members.getSlotCount() / 2) {
      return CompletableFuture.completedFuture(false);
    }
    int firstIndex = firstPeerIndex;
    if (!peerIds.isEmpty()
        && group.host().peerMonitor().isSlow(peerIds.get(firstIndex % peerIds.size()))) {
      firstIndex++;
    }
    for (int offset = 0; offset < members.getSlotCount() / 2; offset++) {
      confirmed =
          confirmed.thenCombine(
              askPeer(members, (firstIndex + offset) % peerIds.size(), term), Boolean::logicalAnd);
    }
    return confirmed;
  }

  private CompletableFuture<Boolean> askPeer(GroupMembers members, int peerIndex, int term) {
    String peerId = members.getVoterPeerIds().get(peerIndex);
    RpcChannel channel = group.host().peerMonitor().findChannel(peerId);
    if (channel == null) {
      return CompletableFuture.completedFuture(false);
    }
    return channel
        .call(RaftMethods.GET_TERM, request, CALL_TIMEOUT)
        .handle(
            (report, error) -> {
              boolean confirmed =
                  error == null
                      && report.getTerm() == term
                      && report.getAssignmentId() == members.getAssignmentId(peerId)
                      && !group
                          .host()
                          .incarnations()
                          .isSuperseded(peerId, report.getIncarnationId());
              if (!confirmed) {
                firstPeerIndex = peerIndex + 1;
              }
              return confirmed;
            });
  }
}
