package io.phasegate.internal.client.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.WriteOrder;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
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
  private final LongSupplier revisionFactory;
  private final Function<EntryReply, CompletableFuture<Optional<EntryReply>>> chosenEntryReader;
  private final IntFunction<CompletableFuture<?>> rewriter;
  private final int oldestLiveVersion;
  private final WriteProgress progress;
  private final Backoff backoff;

  private int attemptCount = 1;

  /** Whether {@link ContendingWrites} has selected this write. */
  private boolean selected;

  /**
   * Creates a write that starts with the RESERVE command {@code reservation}.
   *
   * @param writeFactory given the entry to merge, if any, creates the DELETE or SET
   * @param chosenEntryReader given a current entry, runs an {@link EntrySettlement}
   * @param rewriter tries a rewrite with a given priority
   */
  QuorumWrite(
      Environment environment,
      ReplicaGroup group,
      WriteProgress progress,
      EntryCommand.Builder reservation,
      Function<@Nullable EntryReply, EntryCommand.Builder> writeFactory,
      LongSupplier revisionFactory,
      Function<EntryReply, CompletableFuture<Optional<EntryReply>>> chosenEntryReader,
      IntFunction<CompletableFuture<?>> rewriter,
      int oldestLiveVersion) {
    this.rewriter = rewriter;
    this.chosenEntryReader = chosenEntryReader;
    this.oldestLiveVersion = oldestLiveVersion;
    this.environment = environment;
    this.group = group;
    this.progress = progress;
    this.reservation = reservation;
    this.writeFactory = writeFactory;
    this.revisionFactory = revisionFactory;
    this.backoff = new Backoff(environment);
  }

  /** Completes with the revision that a majority has applied. */
  CompletableFuture<Long> start() {
    CompletableFuture<Long> shared =
        progress.minOrder == null
            ? group.contendingWrites.joinNextWrite(reservation, this::startAsSelected)
            : null;
    if (shared == null) {
      return runWrite();
    }
    // The failure of another write, for example of its conversion, does not apply to this one.
    return shared.exceptionallyCompose(
        error -> selected ? CompletableFuture.failedFuture(error) : runWrite());
  }

  private CompletableFuture<Long> startAsSelected() {
    selected = true;
    return runWrite();
  }

  private CompletableFuture<Long> runWrite() {
    WriteProgress.SentWrite sent = progress.lastWrite;
    CompletableFuture<Long> result =
        sent != null
                && progress.lastWriteUndecided
                && sent.mergeBelowVersion() == reservation.getMergeBelowVersion()
            ? writeEntry(sent, sent.order())
            : runRounds();
    return result.whenComplete(
        (revision, error) -> {
          if (selected) {
            group.contendingWrites.releaseSelection(reservation);
          }
        });
  }

  private CompletableFuture<Long> runRounds() {
    if (progress.lastWrite != null) {
      // Otherwise a delayed copy could be chosen, and be replaced, before the next send.
      reservation.setRevokedSequence(progress.lastWrite.order().getSequence());
      raiseRequestedOrder(progress.lastWrite.order());
    }
    return group.startCall(
        new QuorumCall<>(
            reservation.setPriority(progress.priority).build(),
            this::isReservationDecided,
            this::handleReservations,
            this::handleFailure));
  }

  private boolean isReservationDecided(Replies replies) {
    EntryReply current = ReadRules.findCurrentReply(replies);
    if ((current == null && needsPreviousEntry()) || isMergeUnsafe(replies, current)) {
      return false;
    }
    if (progress.minOrder == null) {
      return !ReservationRules.isOrderDisputed(replies);
    }
    RetryRules retryRules = createRetryRules();
    return !retryRules.isSuccessorDisputed(replies)
        && !retryRules.isSuccessorLost(replies, current);
  }

  private RetryRules createRetryRules() {
    return new RetryRules(
        reservation.getWriterVersion(),
        Objects.requireNonNull(progress.minOrder),
        progress.lastWrite);
  }

  private boolean needsPreviousEntry() {
    return reservation.getWriterVersion() != MergeHistory.DELETE_WRITER_VERSION
        || progress.lastWrite != null;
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

  private boolean isRewrite() {
    return reservation.getWriterVersion() < 0;
  }

  private CompletableFuture<Long> handleReservations(Replies replies) {

    boolean isFirstRound = progress.minOrder == null;
    if (progress.minOrder == null) {
      progress.minOrder = ReservationRules.getMinOrder(replies);
    }
    WriteOrder minOrder = progress.minOrder;
    RetryRules retryRules = createRetryRules();
    EntryReply successor = retryRules.findSuccessor(replies);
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
        || (previous == null
            && needsPreviousEntry()
            && ReadRules.findCurrentReply(replies) != null)) {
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
    // A reader may have seen an earlier send, so another could undo a later write.
    boolean mayHaveTakenEffect =
        progress.lastWrite != null
            && previous != null
            && ReadRules.isEntry(previous)
            && retryRules.isSuccessor(previous);
    if (mayHaveTakenEffect || isMergeUnsafe(replies, previous)) {
      // This reservation refuses the unfinished write, and a settlement's rewrite of lower
      // priority.
      CompletableFuture<?> rewrite =
          selected
              ? rewriter
                  .apply(++progress.priority)
                  .exceptionallyCompose(error -> handleFailure(PhasegateException.from(error)))
              : CompletableFuture.allOf();
      return rewrite.thenCompose(
          unused ->
              finishOrContinue(
                  Objects.requireNonNull(previous), () -> retryReservation(highestOrder)));
    }
    if (retryRules.isSuccessorLost(replies, previous)) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "the cache replicas that answered have lost the entry that shows whether the write took effect");
    }
    return writeEntry(
        new WriteProgress.SentWrite(
            order,
            revisionFactory.getAsLong(),
            previous != null && (isRewrite() || Replies.hasEnvelope(previous)) ? previous : null,
            MergeHistory.extendHistory(
                replies, previous, reservation.getWriterVersion(), oldestLiveVersion),
            reservation.getMergeBelowVersion()),
        highestOrder);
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
        command
            .setOrder(sent.order())
            .setRevision(sent.revision())
            .setMergedWrites(sent.mergedWrites())
            .build();
    progress.lastWrite = sent;
    progress.lastWriteUndecided = true;
    return group.startCall(
        new QuorumCall<>(
            write,
            QuorumWrite::isWriteDecided,
            outcomes -> {
              progress.lastWriteUndecided = false;

              return outcomes.hasMajority(EntryReply::getApplied)
                  ? CompletableFuture.completedFuture(write.getRevision())
                  : retryReservation(highestOrder);
            },
            this::handleFailure));
  }

  /**
   * Completes if a chosen entry includes this write. Unlike a reservation, that read preempts no
   * writer.
   */
  private CompletableFuture<Long> finishOrContinue(
      EntryReply current, Supplier<CompletableFuture<Long>> continuation) {
    return chosenEntryReader
        .apply(current)
        .exceptionallyCompose(error -> handleFailure(PhasegateException.from(error)))
        .thenCompose(
            chosen ->
                chosen
                    .filter(createRetryRules()::isSuccessor)
                    .map(entry -> CompletableFuture.completedFuture(entry.getRevision()))
                    .orElseGet(continuation));
  }

  static boolean isWriteDecided(Replies replies) {
    return replies.hasMajority(EntryReply::getApplied)
        || replies.hasMajority(reply -> !reply.getApplied());
  }

  private void raiseRequestedOrder(WriteOrder highestOrder) {
    reservation.setOrder(WriteOrders.getHigherOrder(reservation.getOrder(), highestOrder));
  }

  private CompletableFuture<Long> retryReservation(WriteOrder highestOrder) {
    if (isRewrite() && attemptCount == IMMEDIATE_ATTEMPT_COUNT) {
      // Rewrites preempt each other. The settlement waits, and often finds that one has succeeded.
      return CompletableFuture.completedFuture(0L);
    }
    if (attemptCount == MAX_ATTEMPT_COUNT) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "no majority of cache replicas applied the write in attemptCount=" + attemptCount);
    }
    progress.priority++;
    raiseRequestedOrder(highestOrder);
    attemptCount++;
    EntryReply anyEntry = EntryReply.getDefaultInstance();
    if (!selected && !isRewrite()) {
      CompletableFuture<?> otherWrite = group.contendingWrites.selectIfAbsent(reservation);
      if (otherWrite != null) {
        return otherWrite.thenCompose(
            unused -> finishOrContinue(anyEntry, () -> retryReservation(highestOrder)));
      }
      selected = true;
    }
    if (attemptCount <= IMMEDIATE_ATTEMPT_COUNT) {
      return runRounds();
    }
    return backoff.createDelay().thenCompose(unused -> finishOrContinue(anyEntry, this::runRounds));
  }

  /** Replicas apply a write independently, so a refusal by some does not exclude an effect. */
  private <R> CompletableFuture<R> handleFailure(PhasegateException failure) {
    return CompletableFuture.failedFuture(
        progress.lastWrite != null ? failure.withUnknownOutcome() : failure);
  }
}
