package io.phasegate.internal.client.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.spi.RemovalRules;
import io.phasegate.internal.spi.RemovalRules.Verdict;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.WriteOrder;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The replies that the replicas of a group had given to one command at one moment. Immutable. */
final class Replies {
  private final BatchRound round;
  private final BatchRound.Progress progress;
  private final int commandIndex;

  /**
   * By replica index, with null for an outstanding or ignored one. Equal replies are one object.
   */
  private final @Nullable EntryReply[] replies;

  /** The number of replies that are no failure. */
  private final int successCount;

  /** The reply that each of them equals, if there is one. */
  private final @Nullable EntryReply unanimousReply;

  @SuppressWarnings("ReferenceEquality") // Equal replies that are different objects only cost time.
  private Replies(
      BatchRound round,
      BatchRound.Progress progress,
      int commandIndex,
      @Nullable EntryReply[] replies) {
    this.round = round;
    this.progress = progress;
    this.commandIndex = commandIndex;
    this.replies = replies;
    int count = 0;
    EntryReply unanimous = null;
    for (EntryReply reply : replies) {
      if (reply != null && !reply.hasFailure()) {
        unanimous = count++ == 0 || reply == unanimous ? reply : null;
      }
    }
    this.successCount = count;
    this.unanimousReply = unanimous;
  }

  static Replies parseReplies(BatchRound round, BatchRound.Progress progress, int commandIndex) {
    return addResponses(round, progress, commandIndex, new EntryReply[progress.responses.length]);
  }

  /** Fills the elements of {@code replies} that are null although their replicas have responded. */
  private static Replies addResponses(
      BatchRound round,
      BatchRound.Progress progress,
      int commandIndex,
      @Nullable EntryReply[] replies) {
    for (int index = 0; index < replies.length; index++) {
      BatchResponse response = progress.responses[index];
      for (int other = 0;
          response != null && replies[index] == null && other < replies.length;
          other++) {
        if (replies[other] != null
            && response.hasEqualReply(
                Objects.requireNonNull(progress.responses[other]), commandIndex)) {
          replies[index] = replies[other];
        }
      }
      if (response != null && replies[index] == null) {
        replies[index] = response.parseReply(commandIndex);
      }
    }
    return new Replies(round, progress, commandIndex, replies);
  }

  ReplicaGroup getGroup() {
    return round.group;
  }

  int getReplicaCount() {
    return round.group.replicaCount;
  }

  /** Returns the reply of a replica, unless it is outstanding or a failure. */
  @Nullable EntryReply findReply(int replicaIndex) {
    EntryReply reply = replies[replicaIndex];
    return reply == null || reply.hasFailure() ? null : reply;
  }

  /**
   * Returns what each replica whose bound hides the latest entry knows about it, by replica index.
   */
  Map<Integer, Verdict> judgeHiddenEntry() {
    EntryReply latest = findLatestEntry();
    Map<Integer, Verdict> verdicts = new TreeMap<>();
    for (int holderIndex = 0; latest != null && holderIndex < getReplicaCount(); holderIndex++) {
      BatchResponse holder = progress.responses[holderIndex];
      for (int index = 0;
          holder != null
              && Objects.equals(latest, findReply(holderIndex))
              && index < getReplicaCount();
          index++) {
        EntryReply reply = findReply(index);
        if (reply != null && !ReadRules.isEntry(reply) && compareOrders(reply, latest) >= 0) {
          verdicts.put(
              index,
              reply.hasRemovalEvidence()
                  ? RemovalRules.judgeEntry(
                      latest.getOrder(), holder.parseRemovalPositions(), reply.getRemovalEvidence())
                  : Verdict.SKIPPED);
        }
      }
    }
    return verdicts;
  }

  /**
   * Lowers each bound that hides an entry, if its replica has applied no later write of that key.
   */
  Replies refineBounds() {
    EntryReply latest = findLatestEntry();
    if (latest == null || ReadRules.findCurrentReply(this) != null) {
      return this;
    }
    WriteOrder bound =
        latest.getOrder().toBuilder().setSequence(latest.getOrder().getSequence() - 1).build();
    @Nullable EntryReply[] refined = replies.clone();
    judgeHiddenEntry()
        .forEach(
            (index, verdict) -> {
              if (verdict == Verdict.NOT_REPLACED) {
                refined[index] =
                    Objects.requireNonNull(findReply(index)).toBuilder()
                        .setOrder(bound)
                        .clearDeleted()
                        .build();
              }
            });
    return new Replies(round, progress, commandIndex, refined);
  }

  private @Nullable EntryReply findLatestEntry() {
    return findHighest(
        ReadRules::isEntry,
        ((Comparator<EntryReply>) Replies::compareOrders)
            .thenComparingLong(EntryReply::getRevision));
  }

  boolean isOutstanding(int replicaIndex) {
    return progress.responses[replicaIndex] == null;
  }

  /** Returns whether a replica's reply is outstanding, or a failure that load can cause. */
  boolean isDelayed(int replicaIndex) {
    Failure failure = findFailure(replicaIndex);
    return failure == null
        ? progress.responses[replicaIndex] == null
        : ReplicaLiveness.isCausedByLoad(failure.getCode());
  }

  @Nullable Failure findFailure(int replicaIndex) {
    EntryReply reply = replies[replicaIndex];
    return reply != null && reply.hasFailure() ? reply.getFailure() : null;
  }

  /** Returns the replies that satisfy {@code condition}. */
  Replies selectReplies(Predicate<EntryReply> condition) {
    @Nullable EntryReply[] selected = new EntryReply[replies.length];
    for (int index = 0; index < getReplicaCount(); index++) {
      EntryReply reply = findReply(index);
      selected[index] = reply != null && condition.test(reply) ? reply : null;
    }
    return new Replies(round, progress, commandIndex, selected);
  }

  int countReplies(Predicate<EntryReply> condition) {
    if (unanimousReply != null) {
      return condition.test(unanimousReply) ? successCount : 0;
    }
    int count = 0;
    for (int index = 0; index < getReplicaCount(); index++) {
      EntryReply reply = findReply(index);
      count += reply != null && condition.test(reply) ? 1 : 0;
    }
    return count;
  }

  boolean hasMajority() {
    return successCount >= round.group.quorumSize;
  }

  boolean hasMajority(Predicate<EntryReply> condition) {
    return countReplies(condition) >= round.group.quorumSize;
  }

  /** Returns the highest reply, by {@code comparator}, that satisfies {@code condition}. */
  @Nullable EntryReply findHighest(
      Predicate<EntryReply> condition, Comparator<EntryReply> comparator) {
    if (unanimousReply != null) {
      return condition.test(unanimousReply) ? unanimousReply : null;
    }
    EntryReply highest = null;
    for (int index = 0; index < getReplicaCount(); index++) {
      EntryReply reply = findReply(index);
      if (reply != null
          && condition.test(reply)
          && (highest == null || comparator.compare(reply, highest) > 0)) {
        highest = reply;
      }
    }
    return highest;
  }

  /**
   * Returns the failure of the command, if no majority can reply or a replica's fence refused it.
   */
  @Nullable Failure findDecisiveFailure() {
    int possibleReplyCount = getReplicaCount();
    Failure lastFailure = null;
    for (int index = 0; index < getReplicaCount(); index++) {
      Failure failure = findFailure(index);
      if (failure != null) {
        // One fence refusal decides: with one replica paused, no second refusal would arrive.
        if (failure.hasFence() && !new PhasegateException(failure).isRetryable()) {
          return failure;
        }
        lastFailure = failure;
        possibleReplyCount--;
      }
    }
    return possibleReplyCount < round.group.quorumSize ? lastFailure : null;
  }

  /** Calls {@code action} once every replica has replied or failed. */
  void handleAllReplies(Consumer<Replies> action) {
    if (progress.responseCount == replies.length) {
      action.accept(this);
    } else {
      round.completion.thenAccept(
          all -> action.accept(addResponses(round, all, commandIndex, replies.clone())));
    }
  }

  static boolean hasEnvelope(EntryReply reply) {
    return !reply.getEnvelope().isEmpty();
  }

  static Envelope parseEnvelope(EntryReply reply) {
    return Messages.parseMessage(Envelope.parser(), reply.getEnvelope());
  }

  static int compareOrders(EntryReply first, EntryReply second) {
    return WriteOrders.compareOrders(first.getOrder(), second.getOrder());
  }
}
