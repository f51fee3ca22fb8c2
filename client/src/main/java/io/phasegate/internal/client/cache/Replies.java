package io.phasegate.internal.client.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.Failure;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The replies that the replicas of a group had given to one command at one moment. Immutable. */
final class Replies {
  private final BatchRound round;
  private final BatchRound.Progress progress;
  private final int commandIndex;

  /** A bit for each replica whose reply is ignored. */
  private final int excludedReplicas;

  Replies(BatchRound round, BatchRound.Progress progress, int commandIndex) {
    this(round, progress, commandIndex, 0);
  }

  private Replies(
      BatchRound round, BatchRound.Progress progress, int commandIndex, int excludedReplicas) {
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
    return reply == null || reply.hasFailure() || (excludedReplicas & (1 << replicaIndex)) != 0
        ? null
        : reply;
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
    return new Replies(round, progress, commandIndex, excluded);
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
