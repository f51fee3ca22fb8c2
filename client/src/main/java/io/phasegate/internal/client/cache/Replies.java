package io.phasegate.internal.client.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.spi.RemovalRules;
import io.phasegate.internal.spi.RemovalRules.Verdict;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.WriteOrder;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The replies that the replicas of a group had given to one command at one moment. Immutable. */
final class Replies {
  private static final @Nullable EntryReply[] NO_REPLIES = {};

  private final BatchRound round;
  private final BatchRound.Progress progress;
  private final int commandIndex;

  /** A bit for each replica whose reply is ignored. */
  private final int excludedReplicas;

  /**
   * By replica index: replies with a lower bound than the replica has sent. Empty if there are
   * none.
   */
  private final @Nullable EntryReply[] refinedReplies;

  Replies(BatchRound round, BatchRound.Progress progress, int commandIndex) {
    this(round, progress, commandIndex, 0, NO_REPLIES);
  }

  private Replies(
      BatchRound round,
      BatchRound.Progress progress,
      int commandIndex,
      int excludedReplicas,
      @Nullable EntryReply[] refinedReplies) {
    this.refinedReplies = refinedReplies;
    this.excludedReplicas = excludedReplicas;
    this.round = round;
    this.progress = progress;
    this.commandIndex = commandIndex;
  }

  ReplicaGroup getGroup() {
    return round.group;
  }

  int getReplicaCount() {
    return round.group.replicaCount;
  }

  /** Returns the reply of a replica, unless it is outstanding or a failure. */
  @Nullable EntryReply findReply(int replicaIndex) {
    EntryBatchResponse response = progress.responses[replicaIndex];
    EntryReply reply = response == null ? null : response.getReplies(commandIndex);
    if (reply == null || reply.hasFailure() || (excludedReplicas & (1 << replicaIndex)) != 0) {
      return null;
    }
    return refinedReplies.length == 0 || refinedReplies[replicaIndex] == null
        ? reply
        : refinedReplies[replicaIndex];
  }

  /**
   * Returns what each replica whose bound hides the latest entry knows about it, by replica index.
   */
  Map<Integer, Verdict> judgeHiddenEntry() {
    EntryReply latest = findLatestEntry();
    Map<Integer, Verdict> verdicts = new TreeMap<>();
    for (int holderIndex = 0; latest != null && holderIndex < getReplicaCount(); holderIndex++) {
      EntryBatchResponse holder = progress.responses[holderIndex];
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
                      latest.getOrder(),
                      holder.getRemovalPositionsList(),
                      reply.getRemovalEvidence())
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
    @Nullable EntryReply[] refined = new EntryReply[getReplicaCount()];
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
    return new Replies(round, progress, commandIndex, excludedReplicas, refined);
  }

  private @Nullable EntryReply findLatestEntry() {
    return findHighest(
        ReadRules::isEntry,
        ((Comparator<EntryReply>) Replies::compareOrders)
            .thenComparingLong(EntryReply::getRevision));
  }

  /** Returns whether a replica's reply is outstanding, or a failure that load can cause. */
  boolean isDelayed(int replicaIndex) {
    Failure failure = findFailure(replicaIndex);
    return failure == null
        ? progress.responses[replicaIndex] == null
        : ReplicaLiveness.isCausedByLoad(failure.getCode());
  }

  @Nullable Failure findFailure(int replicaIndex) {
    EntryBatchResponse response = progress.responses[replicaIndex];
    EntryReply reply = response == null ? null : response.getReplies(commandIndex);
    return reply != null && reply.hasFailure() ? reply.getFailure() : null;
  }

  /** Returns the replies that satisfy {@code condition}. */
  Replies selectReplies(Predicate<EntryReply> condition) {
    int excluded = 0;
    for (int index = 0; index < getReplicaCount(); index++) {
      EntryReply reply = findReply(index);
      excluded |= reply != null && condition.test(reply) ? 0 : 1 << index;
    }
    return new Replies(round, progress, commandIndex, excluded, refinedReplies);
  }

  int countReplies(Predicate<EntryReply> condition) {
    int count = 0;
    for (int index = 0; index < getReplicaCount(); index++) {
      EntryReply reply = findReply(index);
      count += reply != null && condition.test(reply) ? 1 : 0;
    }
    return count;
  }

  boolean hasMajority(Predicate<EntryReply> condition) {
    return countReplies(condition) >= round.group.quorumSize;
  }

  /** Returns the highest reply, by {@code comparator}, that satisfies {@code condition}. */
  @Nullable EntryReply findHighest(
      Predicate<EntryReply> condition, Comparator<EntryReply> comparator) {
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

  /** Calls {@code action} when every replica has replied or failed. */
  <R> CompletableFuture<R> handleAllReplies(Function<Replies, R> action) {
    return round.completion.thenApply(all -> action.apply(new Replies(round, all, commandIndex)));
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
