package io.phasegate.client.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.WriteOrders;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.WriteOrder;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One {@code set} or {@code delete} of a cache-only entry. It reserves an order on a majority,
 * which also returns the entry to merge, and then writes with that order.
 *
 * <p>This is single-decree Paxos between writer versions: a reservation makes the replica refuse
 * lower writes of other writer versions, whose fields the merge has not seen. Writes of one writer
 * version never refuse each other.
 *
 * <p>A <em>rewrite</em> stores the current entry again, under a writer version of its own, so that
 * it becomes {@linkplain ReadRules#isChosen chosen}.
 */
final class QuorumWrite {
  private static final int MAX_ATTEMPT_COUNT = 32;
  private static final int IMMEDIATE_ATTEMPT_COUNT = 3;

  private final Environment environment;
  private final ReplicaGroup group;
  private final EntryCommand.Builder reservation;
  private final Function<@Nullable EntryReply, EntryCommand.Builder> writeFactory;
  private final Supplier<EntrySettlement> settlementFactory;
  private final int oldestLiveVersion;
  private final WriteProgress progress;
  private final Backoff backoff;

  private int attemptCount = 1;

  /**
   * Creates a write that starts with the RESERVE command {@code reservation}.
   *
   * @param writeFactory given the entry to merge, if any, creates the DELETE or a SET with a new
   *     revision
   * @param settlementFactory creates a settlement of the key
   */
  QuorumWrite(
      Environment environment,
      ReplicaGroup group,
      WriteProgress progress,
      EntryCommand.Builder reservation,
      Function<@Nullable EntryReply, EntryCommand.Builder> writeFactory,
      Supplier<EntrySettlement> settlementFactory,
      int oldestLiveVersion) {
    this.settlementFactory = settlementFactory;
    this.oldestLiveVersion = oldestLiveVersion;
    this.environment = environment;
    this.group = group;
    this.progress = progress;
    this.reservation = reservation;
    this.writeFactory = writeFactory;
    this.backoff = new Backoff(environment);
  }

  /** Completes with the revision that a majority has applied, which is 0 for a delete. */
  CompletableFuture<Long> start() {
    WriteProgress.SentWrite sent = progress.undecidedWrite;
    return sent != null && sent.mergeBelowVersion() == reservation.getMergeBelowVersion()
        ? writeEntry(sent, sent.order())
        : runRounds();
  }

  private CompletableFuture<Long> runRounds() {
    boolean isFirstRound = progress.minOrder == null;
    return group.startCall(
        new QuorumCall<>(
            reservation.setPriority(progress.priority).build(),
            replies ->
                isPreviousEntryKnown(replies)
                    && !isMergeUnsafe(replies, ReadRules.findCurrentReply(replies))
                    && !(isFirstRound && ReservationRules.isOrderDisputed(replies))
                    && !isSuccessorDisputed(replies),
            this::handleReservations,
            this::handleFailure));
  }

  private boolean isSuccessorDisputed(Replies replies) {
    return progress.writeSent
        && ReservationRules.isReplacementDisputed(
            replies, reservation.getWriterVersion(), Objects.requireNonNull(progress.minOrder));
  }

  private boolean isPreviousEntryKnown(Replies replies) {
    return isDelete() || ReadRules.findCurrentReply(replies) != null;
  }

  /**
   * Writes of one version do not refuse each other, so all must merge the same fields of the other
   * versions.
   */
  private boolean isMergeUnsafe(Replies replies, @Nullable EntryReply previous) {
    return reservation.getWriterVersion() > 0
        && previous != null
        && ReadRules.isEntry(previous)
        && previous.getWriterVersion() != reservation.getWriterVersion()
        && !ReadRules.isChosen(replies, previous);
  }

  private boolean isDelete() {
    return reservation.getWriterVersion() == 0;
  }

  private boolean isRewrite() {
    return reservation.getWriterVersion() < 0;
  }

  private CompletableFuture<Long> handleReservations(Replies replies) {
    boolean isFirstRound = progress.minOrder == null;
    if (progress.minOrder == null) {
      progress.minOrder = ReservationRules.getMinOrder(replies);
    }
    WriteOrder minOrder = progress.minOrder;
    EntryReply successor =
        ReservationRules.findSuccessor(replies, reservation.getWriterVersion(), minOrder);
    if (successor != null) {
      return CompletableFuture.completedFuture(successor.getRevision());
    }
    if (isRewrite() && ReadRules.findReadResult(replies, /* earlier= */ null) != null) {
      return CompletableFuture.completedFuture(0L);
    }
    WriteOrder order = ReservationRules.findGrantedOrder(replies);
    if (order == null) {
      return retryReservation(ReservationRules.getHighestOrder(replies));
    }
    Replies granted = replies.selectReplies(reply -> ReservationRules.isGranted(reply, order));
    EntryReply previous = ReadRules.findCurrentReply(granted);
    if (WriteOrders.compareOrders(order, minOrder) < 0
        || (previous == null && !isDelete() && isPreviousEntryKnown(replies))) {
      if (!isFirstRound) {
        return retryReservation(ReservationRules.getHighestOrder(replies));
      }
      raiseRequestedOrder(ReservationRules.getHighestOrder(replies));
      return runRounds();
    }
    WriteOrder highestOrder = ReservationRules.getHighestOrder(replies);
    if (isRewrite() && (previous == null || !ReadRules.isEntry(previous))) {
      return CompletableFuture.completedFuture(0L);
    }
    if (isMergeUnsafe(replies, previous)
        || (previous != null && mayHaveTakenEffect(previous, minOrder))) {
      return finishOrRetry(highestOrder);
    }
    return writeEntry(
        new WriteProgress.SentWrite(
            order,
            previous != null && Replies.hasEnvelope(previous) ? previous : null,
            MergeHistory.extendHistory(
                replies, previous, reservation.getWriterVersion(), oldestLiveVersion),
            reservation.getMergeBelowVersion()),
        highestOrder);
  }

  /**
   * Returns whether a reader may have seen an earlier send, so that another could undo a later
   * write.
   */
  private boolean mayHaveTakenEffect(EntryReply previous, WriteOrder minOrder) {
    return progress.writeSent
        && ReadRules.isEntry(previous)
        && ReservationRules.isSuccessor(previous, reservation.getWriterVersion(), minOrder);
  }

  /** After a refusal, the next reservation is above {@code highestOrder}. */
  private CompletableFuture<Long> writeEntry(
      WriteProgress.SentWrite sent, WriteOrder highestOrder) {
    if (sent.previous() == null) {
      return sendWrite(writeFactory.apply(null), sent, highestOrder);
    }
    // The merge runs converters.
    return CompletableFuture.supplyAsync(
            () -> writeFactory.apply(sent.previous()), environment.getApplicationExecutor())
        .thenCompose(write -> sendWrite(write, sent, highestOrder));
  }

  private CompletableFuture<Long> sendWrite(
      EntryCommand.Builder command, WriteProgress.SentWrite sent, WriteOrder highestOrder) {
    EntryCommand write =
        command.setOrder(sent.order()).setMergedWrites(sent.mergedWrites()).build();
    progress.writeSent = true;

    progress.undecidedWrite = sent;
    return group.startCall(
        new QuorumCall<>(
            write,
            QuorumWrite::isWriteDecided,
            outcomes -> {
              progress.undecidedWrite = null;
              return outcomes.hasMajority(EntryReply::getApplied)
                  ? CompletableFuture.completedFuture(write.getRevision())
                  : retryReservation(highestOrder);
            },
            this::handleFailure));
  }

  /**
   * Completes if a chosen entry includes this set. Unlike a reservation, that read preempts no
   * writer.
   */
  private CompletableFuture<Long> finishOrRetry(WriteOrder highestOrder) {
    WriteOrder minOrder = Objects.requireNonNull(progress.minOrder);
    return settlementFactory
        .get()
        .readChosenEntry()
        .exceptionallyCompose(error -> handleFailure(PhasegateException.from(error)))
        .thenCompose(
            chosen ->
                chosen
                    .filter(
                        entry ->
                            ReservationRules.isSuccessor(
                                entry, reservation.getWriterVersion(), minOrder))
                    .map(entry -> CompletableFuture.completedFuture(entry.getRevision()))
                    .orElseGet(() -> retryReservation(highestOrder)));
  }

  static boolean isWriteDecided(Replies replies) {
    return replies.hasMajority(EntryReply::getApplied)
        || replies.hasMajority(reply -> !reply.getApplied());
  }

  private void raiseRequestedOrder(WriteOrder highestOrder) {
    reservation.setOrder(WriteOrders.getHigherOrder(reservation.getOrder(), highestOrder));
  }

  private CompletableFuture<Long> retryReservation(WriteOrder highestOrder) {
    if (isRewrite()
        && attemptCount
            == IMMEDIATE_ATTEMPT_COUNT) { // Rewrites preempt each other. The settlement waits, and
      // often finds that a competitor has succeeded.
      return CompletableFuture.completedFuture(0L);
    }
    if (attemptCount == MAX_ATTEMPT_COUNT) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "no majority of cache replicas applied the write in attemptCount=" + attemptCount);
    }
    progress.priority++;
    raiseRequestedOrder(highestOrder);
    if (++attemptCount <= IMMEDIATE_ATTEMPT_COUNT) {
      return runRounds();
    }
    return backoff.createDelay().thenCompose(unused -> runRounds());
  }

  /** Replicas apply a write independently, so a refusal by some does not exclude an effect. */
  private <R> CompletableFuture<R> handleFailure(PhasegateException failure) {
    return CompletableFuture.failedFuture(
        progress.writeSent ? failure.withUnknownOutcome() : failure);
  }
}
