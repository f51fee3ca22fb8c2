package io.phasegate.internal.client.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.spi.RemovalRules.Verdict;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import java.util.Collection;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the responses of a group's replicas to one batch, and completes its calls. Thread-safe.
 */
final class BatchRound {
  /** The responses so far, by replica index. Never changed after its construction. */
  static final class Progress {
    final @Nullable BatchResponse[] responses;
    final int responseCount;

    private Progress(@Nullable BatchResponse[] responses, int responseCount) {
      this.responses = responses;
      this.responseCount = responseCount;
    }
  }

  /**
   * Above this round trip, the replies of healthy replicas differ by more than the timer's wait.
   */
  private static final long SLOW_ROUND_TRIP_NANOS = 50_000_000;

  /** A larger batch shows that the I/O thread has no time to spare. */
  private static final int MAX_UNCONGESTED_CALL_COUNT = 32;

  private static final long MIN_SEQUENCER_TIMEOUT_NANOS = 10_000_000;
  private static final int SEQUENCER_TIMEOUT_ROUND_TRIPS = 4;

  private static final Failure UNPROVEN_ENTRY =
      Failure.newBuilder()
          .setCode(ErrorCode.UNAVAILABLE)
          .setMessage(
              "only one of the cache replicas that answered has the entry, and the others cannot show that it is current")
          .build();

  final ReplicaGroup group;

  /** Completes when every replica has responded or failed. */
  final CompletableFuture<Progress> completion = new CompletableFuture<>();

  private final CompletionTask completionTask;
  private final AtomicBoolean completionSubmitted = new AtomicBoolean();

  /** Held while calls are completed, because a handler changes what its call's predicates read. */
  private final Object completionLock = new Object();

  private final int callCount;
  private final long startNanos;
  private volatile long majorityDelayNanos;

  /** A bit for each call whose handler has been invoked. */
  private final AtomicLong completedCalls = new AtomicLong();

  /** Emptied once all are complete, so that a paused replica does not keep them in memory. */
  private volatile List<QuorumCall<?>> calls;

  private volatile Progress progress;
  private int overloadedReplicaCount;

  BatchRound(ReplicaGroup group, List<QuorumCall<?>> calls) {
    this.group = group;
    this.calls = calls;
    this.startNanos = group.environment.getMonotonicNanos();
    this.callCount = calls.size();
    this.completionTask = new CompletionTask(group, callCount, this::completeDecidedCalls);
    this.progress = new Progress(new BatchResponse[group.replicaCount], 0);
  }

  void recordResponse(int replicaIndex, BatchResponse response) {
    Progress current = addResponse(replicaIndex, response);
    if (current.responseCount <= group.quorumSize && response.findFirstFailure() == null) {
      group.getLink(replicaIndex).setOverdue(false);
    }
    if (current.responseCount == group.quorumSize) {
      majorityDelayNanos = group.environment.getMonotonicNanos() - startNanos;
      group.releaseBatch(majorityDelayNanos);
    }
    if (current.responseCount == group.replicaCount) {
      if (!calls.isEmpty()) {
        submitCompletion();
      }
      completion.complete(current);
    } else if (current.responseCount >= group.quorumSize) {
      // The I/O thread first reads its other sockets, which often hold the remaining response.
      group.runAfterReads(
          replicaIndex,
          () -> {
            if (progress.responseCount < group.replicaCount) {
              submitCompletion();
            }
          });
    }
  }

  private void submitCompletion() {
    // Only the first time, because an application thread may hold the lock afterwards.
    if (!completionSubmitted.getAndSet(true)
        && completionTask.isOffloaded
        && callCount <= MAX_UNCONGESTED_CALL_COUNT) {
      completeDecidedReservations();
    }
    completionTask.submitWork();
  }

  /** Their writes then join the next batch, instead of passing through another thread and back. */
  private void completeDecidedReservations() {
    Progress current = progress;
    synchronized (completionLock) {
      List<QuorumCall<?>> pendingCalls = calls;
      for (int index = 0; index < pendingCalls.size(); index++) {
        QuorumCall<?> call = pendingCalls.get(index);
        if (call.command.kind == EntryCommand.Kind.RESERVE && !isComplete(index)) {
          completeCall(call, index, current, /* isFinal= */ false);
        }
      }
    }
  }

  private boolean isComplete(int callIndex) {
    return (completedCalls.get() & (1L << callIndex)) != 0;
  }

  private void completeDecidedCalls() {
    Progress current = progress;
    if (completeCalls(current, /* isFinal= */ current.responseCount == group.replicaCount)) {
      return;
    }
    if (streamSilentLinks(current).allMatch(ReplicaLink::isOverdue)) {
      stopWaiting();
    } else {
      scheduleEndOfWait();
    }
  }

  private void scheduleEndOfWait() {
    // After a pause of this process, the response may already be in the socket.
    group.minorityTimer.addTask(() -> group.runAfterReads(0, this::stopWaiting));
  }

  private void stopWaiting() {
    Progress current = progress;
    if (majorityDelayNanos > SLOW_ROUND_TRIP_NANOS
        && group.environment.getMonotonicNanos() - startNanos < 2 * majorityDelayNanos
        && streamSilentLinks(current).anyMatch(ReplicaLink::hasAnsweredRecently)) {
      scheduleEndOfWait();
      return;
    }
    streamSilentLinks(current).forEach(link -> link.setOverdue(true));
    if (!completeCalls(current, /* isFinal= */ true)) {
      scheduleEndOfWait();
    }
  }

  private Stream<ReplicaLink> streamSilentLinks(Progress current) {
    return IntStream.range(0, group.replicaCount)
        .filter(index -> current.responses[index] == null)
        .mapToObj(group::getLink);
  }

  void recordFailure(int replicaIndex, PhasegateException failure) {
    if (failure.getCode() == ErrorCode.OVERLOADED && addOverloadedReplica() == group.quorumSize) {
      group.recordOverload();
    }
    recordResponse(replicaIndex, BatchResponse.createFailure(failure.getFailure(), callCount));
  }

  private synchronized int addOverloadedReplica() {
    return ++overloadedReplicaCount;
  }

  private synchronized Progress addResponse(int replicaIndex, BatchResponse response) {
    @Nullable BatchResponse[] responses = progress.responses.clone();
    responses[replicaIndex] = response;
    progress = new Progress(responses, progress.responseCount + 1);
    return progress;
  }

  /** Returns whether every call is complete. If {@code isFinal}, any majority decides a call. */
  private boolean completeCalls(Progress current, boolean isFinal) {
    synchronized (completionLock) {
      List<QuorumCall<?>> pendingCalls = calls;
      boolean allComplete = true;
      for (int index = 0; index < pendingCalls.size(); index++) {
        allComplete &=
            isComplete(index) || completeCall(pendingCalls.get(index), index, current, isFinal);
      }
      if (allComplete) {
        calls = List.of();
      }
      return allComplete;
    }
  }

  private boolean completeCall(QuorumCall<?> call, int index, Progress current, boolean isFinal) {
    Replies replies = Replies.parseReplies(this, current, index);
    Failure failure = replies.findDecisiveFailure();
    if (failure == null && !replies.hasMajority()) {
      return false;
    }
    boolean isDecided = failure != null || call.isDecided.test(replies);
    if (!isDecided) {
      replies = replies.refineBounds();
      isDecided = call.isDecided.test(replies);
    }
    if (!isDecided
        && (!isFinal
            || (current.responseCount < group.replicaCount
                && call.awaitsSequencer.test(replies)
                && !isSequencerLate()))) {
      return false;
    }
    if (!isDecided && ReadRules.isValueUnproven(replies)) {
      Collection<Verdict> verdicts = replies.judgeHiddenEntry().values();
      // A retry can succeed without the third replica once the removal in transit has arrived.
      OptionalInt requiredIndex =
          verdicts.contains(Verdict.PENDING) ? OptionalInt.empty() : findRequiredReplica(replies);
      if (requiredIndex.isPresent()) {
        failure = replies.findFailure(requiredIndex.getAsInt());
        if (failure == null) {
          return false;
        }
      } else if (verdicts.contains(Verdict.PENDING) || verdicts.contains(Verdict.SKIPPED)) {
        failure = UNPROVEN_ENTRY;
      }
    }
    long bit = 1L << index;
    if ((completedCalls.getAndUpdate(bits -> bits | bit) & bit) == 0) {
      if (failure == null) {
        call.handleReplies(replies);
      } else {
        call.handleFailure(new PhasegateException(failure));
      }
    }
    return true;
  }

  /** Giving up on a sequencer closes its range, which delays every writer of the key. */
  private boolean isSequencerLate() {
    return group.environment.getMonotonicNanos() - startNanos
        > MIN_SEQUENCER_TIMEOUT_NANOS + SEQUENCER_TIMEOUT_ROUND_TRIPS * group.getRoundTripNanos();
  }

  /** Returns a replica that is only slow, and without whose reply a value would become a miss. */
  private OptionalInt findRequiredReplica(Replies replies) {

    boolean isHiddenByBound = ReadRules.isEntryHiddenByBound(replies);
    return IntStream.range(0, group.replicaCount)
        .filter(replies::isDelayed)
        .filter(
            index ->
                isHiddenByBound
                    ? !group.getLink(index).isLost()
                    : group.getLink(index).hasAnsweredRecently())
        .findFirst();
  }
}
