package io.phasegate.internal.coordinator.barrier;

import io.phasegate.internal.coordinator.state.Member;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.protocol.ConfirmRound;
import io.phasegate.internal.protocol.Heartbeat;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to hear from every member and durable shard about a proposal. The set of awaited
 * application sessions only shrinks, because a process that registers later has had its codecs
 * checked in the log.
 *
 * <p>Nodes and shards are asked from {@link #includeNodes} on, which in a round that overlaps an
 * expand is when they get its fence.
 */
final class Round {

  private final LeaderTerm term;
  private final long proposalId;
  private final ConfirmRound message;
  private final ShardBroadcast shards;
  private final Set<Long> awaitedSessionIds = new LinkedHashSet<>();
  private final long firstCheckId;
  private final long startNanos;
  private long lastAnswerNanos;
  private @Nullable Member lastAnsweringMember;
  private boolean nodesIncluded;

  Round(
      LeaderTerm term,
      long proposalId,
      ConfirmRound message,
      ShardBroadcast shards,
      long firstCheckId) {
    this.firstCheckId = firstCheckId;
    this.term = term;
    this.proposalId = proposalId;
    this.message = message;
    this.shards = shards;
    this.startNanos = term.getNowNanos();
    this.lastAnswerNanos = startNanos;
    awaitMembers(member -> !member.isNode());
  }

  /** Starts to await the nodes and shards. Idempotent. */
  void includeNodes() {
    if (!nodesIncluded) {
      nodesIncluded = true;
      awaitMembers(Member::isNode);
      shards.start(() -> recordAnswer(null));
    }
  }

  boolean areNodesIncluded() {
    return nodesIncluded;
  }

  private void awaitMembers(Predicate<Member> selector) {
    for (Member member : term.getState().getMembers().getMembers()) {
      if (selector.test(member)) {
        awaitedSessionIds.add(member.getSessionId());
      }
    }
  }

  long getProposalId() {
    return proposalId;
  }

  /** Returns the first link check that is newer than the proposal. */
  long getFirstCheckId() {
    return firstCheckId;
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

  Duration getAge() {
    return Duration.ofNanos(term.getNowNanos() - startNanos);
  }

  String describeLastAnswer() {
    return Objects.toString(lastAnsweringMember, "a shard");
  }

  void recordHeartbeat(Member member, Heartbeat heartbeat) {
    if (heartbeat.getConfirmedRound() == message.getId()
        && awaitedSessionIds.remove(heartbeat.getSessionId())) {
      recordAnswer(member);
    }
  }

  void removeMember(long sessionId) {
    awaitedSessionIds.remove(sessionId);
  }

  boolean isAnswered() {
    return nodesIncluded && !isAwaitingAnswer();
  }

  /** Returns whether every member that was asked has answered. */
  boolean isConfirmedByAskedMembers() {
    return awaitedSessionIds.isEmpty();
  }

  /** Returns whether every application has answered, but a node or a shard has not. */
  boolean awaitsOnlyStores() {
    return isAwaitingAnswer()
        && awaitedSessionIds.stream()
            .allMatch(
                sessionId ->
                    term.getState()
                        .getMembers()
                        .findMember(sessionId)
                        .filter(Member::isNode)
                        .isPresent());
  }

  private boolean isAwaitingAnswer() {
    return !awaitedSessionIds.isEmpty() || (nodesIncluded && !shards.hasQuorum());
  }

  /** Records the answer of {@code member}, or of the last shard if it is null. */
  private void recordAnswer(@Nullable Member member) {
    lastAnsweringMember = member;
    lastAnswerNanos = term.getNowNanos();
    if (!isAwaitingAnswer()) {
      term.requestEvaluation();
    }
  }
}
