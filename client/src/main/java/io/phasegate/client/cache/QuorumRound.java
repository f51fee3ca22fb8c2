package io.phasegate.client.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Cancellable;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * Sends one request to every replica of a group and collects the replies of at least a majority.
 */
final class QuorumRound<R> {
  /** How long a majority whose replies decide nothing waits for the remaining replicas. */
  private static final Duration MINORITY_TIMEOUT = Duration.ofMillis(10);

  private final ReplicaGroup group;
  private final Predicate<List<Reply<R>>> isDecided;
  private final CompletableFuture<List<Reply<R>>> majorityReplies = new CompletableFuture<>();
  private final CompletableFuture<List<Reply<R>>> allReplies = new CompletableFuture<>();
  private final List<Reply<R>> replies = new ArrayList<>(3);
  private int failureCount;
  private volatile boolean replicaSlow;

  private QuorumRound(ReplicaGroup group, Predicate<List<Reply<R>>> isDecided) {
    this.group = group;
    this.isDecided = isDecided;
  }

  /**
   * Calls {@code sendRequest} with each replica index.
   *
   * @param isDecided whether the replies of a majority make the remaining replies unnecessary
   */
  static <R> QuorumRound<R> start(
      ReplicaGroup group,
      IntFunction<CompletableFuture<R>> sendRequest,
      Predicate<List<Reply<R>>> isDecided) {
    QuorumRound<R> round = new QuorumRound<>(group, isDecided);
    for (int index = 0; index < group.store.getReplicaCount(); index++) {
      int replicaIndex = index;
      sendRequest
          .apply(index)
          .whenComplete(
              (response, error) -> {
                if (error == null) {
                  round.recordReply(new Reply<>(replicaIndex, response));
                } else {
                  round.recordFailure(PhasegateException.from(error));
                }
              });
    }
    return round;
  }

  /** Completes with the replies of a majority or more, or fails if no majority can reply. */
  CompletableFuture<List<Reply<R>>> getMajorityReplies() {
    return majorityReplies;
  }

  /** Completes when every replica has replied or failed. */
  CompletableFuture<List<Reply<R>>> getAllReplies() {
    return allReplies;
  }

  /** Returns whether a request timed out or met an overloaded replica, which may answer later. */
  boolean hasSlowReplica() {
    return replicaSlow;
  }

  private void recordReply(Reply<R> reply) {
    List<Reply<R>> received;
    int outstandingCount;
    synchronized (this) {
      replies.add(reply);
      received = copyReplies();
      outstandingCount = getOutstandingCount();
    }
    if (outstandingCount == 0) {
      completeRound(received);
    } else if (received.size() >= group.store.getQuorumSize() && isDecided.test(received)) {
      majorityReplies.complete(received);
    } else if (received.size() == group.store.getQuorumSize()) {
      Cancellable timer =
          group.environment.schedule(
              MINORITY_TIMEOUT, () -> majorityReplies.complete(copyReplies()));
      allReplies.thenRun(timer::cancel);
    }
  }

  private void recordFailure(PhasegateException failure) {
    if (failure.getCode() == ErrorCode.TIMEOUT || failure.getCode() == ErrorCode.OVERLOADED) {
      replicaSlow = true;
    }
    int possibleReplyCount;
    int outstandingCount;
    synchronized (this) {
      possibleReplyCount = group.store.getReplicaCount() - ++failureCount;
      outstandingCount = getOutstandingCount();
    }
    // One fence refusal ends the round: with one replica paused, no second refusal would arrive.
    if (possibleReplyCount < group.store.getQuorumSize()
        || (failure.getFailure().hasFence() && !failure.isRetryable())) {
      majorityReplies.completeExceptionally(failure);
    }
    if (outstandingCount == 0) {
      completeRound(copyReplies());
    }
  }

  private void completeRound(List<Reply<R>> received) {
    if (received.size() >= group.store.getQuorumSize()) {
      majorityReplies.complete(received);
    }
    allReplies.complete(received);
  }

  private synchronized int getOutstandingCount() {
    return group.store.getReplicaCount() - replies.size() - failureCount;
  }

  private synchronized List<Reply<R>> copyReplies() {
    return List.copyOf(replies);
  }
}
