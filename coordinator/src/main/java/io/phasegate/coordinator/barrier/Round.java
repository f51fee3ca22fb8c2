package io.phasegate.coordinator.barrier;

import io.phasegate.coordinator.term.LeaderTerm;
import io.phasegate.protocol.ConfirmRound;
import io.phasegate.protocol.Heartbeat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * One attempt to hear from every member and durable shard about a proposal. The awaited set only
 * shrinks, because a process that registers later has had its codecs checked in the log.
 */
final class Round {

  private final LeaderTerm term;
  private final long proposalId;
  private final ConfirmRound message;
  private final ShardBroadcast shards;
  private final Set<Long> awaitedSessionIds = new LinkedHashSet<>();
  private final Map<Long, List<String>> unreachableNodeIdsBySession = new LinkedHashMap<>();
  private final long startNanos;
  private long lastAnswerNanos;

  Round(LeaderTerm term, long proposalId, ConfirmRound message, ShardBroadcast shards) {
    this.term = term;
    this.proposalId = proposalId;
    this.message = message;
    this.shards = shards;
    this.startNanos = term.getNowNanos();
    this.lastAnswerNanos = startNanos;
    term.getState()
        .getMembers()
        .getMembers()
        .forEach(member -> awaitedSessionIds.add(member.getSessionId()));
    shards.start(this::recordAnswer);
  }

  long getProposalId() {
    return proposalId;
  }

  ConfirmRound getMessage() {
    return message;
  }

  ShardBroadcast getShards() {
    return shards;
  }

  Set<Long> getAwaitedSessionIds() {
    return awaitedSessionIds;
  }

  /** Returns the time from the start until the latest answer. */
  Duration getDuration() {
    return Duration.ofNanos(lastAnswerNanos - startNanos);
  }

  void recordHeartbeat(Heartbeat heartbeat) {
    if (heartbeat.getConfirmedRound() == message.getId()
        && awaitedSessionIds.remove(heartbeat.getSessionId())) {
      if (heartbeat.getUnreachableNodeIdsCount() > 0) {
        unreachableNodeIdsBySession.put(
            heartbeat.getSessionId(), heartbeat.getUnreachableNodeIdsList());
      }
      recordAnswer();
    }
  }

  void removeMember(long sessionId) {
    awaitedSessionIds.remove(sessionId);
    unreachableNodeIdsBySession.remove(sessionId);
  }

  boolean isAnswered() {
    return awaitedSessionIds.isEmpty() && shards.hasQuorum();
  }

  /** Returns whether the confirmations are too old to be evidence that no partition exists. */
  boolean isExpired(Duration sessionTimeout, Duration maxAnswerAge) {
    long nowNanos = term.getNowNanos();
    return nowNanos - startNanos >= sessionTimeout.toNanos()
        || (isAnswered() && nowNanos - lastAnswerNanos >= maxAnswerAge.toNanos());
  }

  /** Returns, for each node that is not excluded, the members that could not reach it. */
  Map<String, List<Long>> findFailedLinks() {
    Map<String, List<Long>> sessionIdsByNode = new TreeMap<>();
    if (!unreachableNodeIdsBySession.isEmpty()) {
      Set<String> excludedNodeIds = term.getState().getMembers().findExcludedNodeIds();
      unreachableNodeIdsBySession.forEach(
          (sessionId, nodeIds) ->
              nodeIds.stream()
                  .filter(nodeId -> !excludedNodeIds.contains(nodeId))
                  .forEach(
                      nodeId ->
                          sessionIdsByNode
                              .computeIfAbsent(nodeId, key -> new ArrayList<>())
                              .add(sessionId)));
    }
    return sessionIdsByNode;
  }

  private void recordAnswer() {
    lastAnswerNanos = term.getNowNanos();
    if (isAnswered()) {
      term.requestEvaluation();
    }
  }
}
