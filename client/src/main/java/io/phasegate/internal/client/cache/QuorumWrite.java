package io.phasegate.internal.client.cache;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.WriteOrder;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One {@code set} or {@code delete} of a cache-only entry. It reserves an order on a majority,
 * which also returns the entry to merge, and then writes with that order.
 *
 * <p>This is single-decree Paxos between writer versions: a reservation makes the replica refuse
 * lower writes of other writer versions, whose fields the merge has not seen. Writes of one writer
 * version never refuse each other.
 *
 * <p>A write that is refused again continues <em>exclusively</em>, under a random writer version.
 * No other write then shares its reservation, so it can merge an entry that is not chosen.
 *
 * <p>A <em>rewrite</em> stores the current entry again, under a writer version of its own, so that
 * it becomes {@linkplain ReadRules#isChosen chosen}.
 */
final class QuorumWrite {
  private static final int MAX_ATTEMPT_COUNT = 128;
  private static final int MAX_REWRITE_ATTEMPT_COUNT = 3;
  private static final int MAX_SHARED_ATTEMPT_COUNT = 3;

  /** Times the squared attempt count, so that the oldest write asks for the highest sequence. */
  private static final long SEQUENCE_STEP = 256;

  private final Environment environment;
  private final ReplicaGroup group;
  private final EntryCommand.Builder reservation;
  private final Function<@Nullable EntryReply, EntryCommand.Builder> writeFactory;
  private final LongSupplier revisionFactory;

  private final Function<EntryReply, EntryCommand.Builder> copyFactory;
  private final int oldestLiveVersion;
  private final WriteProgress progress;
  private final Backoff backoff;

  private int attemptCount = 1;

  /** The duration of the shortest round of reservations, or 0 before the first. */
  private long minRoundNanos;

  /** The chosen entry that has completed this write, if any. */
  private EntryReply finalEntry = EntryReply.getDefaultInstance();

  private @Nullable WriteOrder lastSentOrder;

  /** The writer version of this write's exclusive rounds, or 0 before the first. */
  private int exclusiveVersion;

  /** Whether a majority has granted the previous round's reservation, and no write has used it. */
  private boolean holdsReservation;

  /** The reply with the highest order in the last round of reservations. */
  private EntryReply latestReply = EntryReply.getDefaultInstance();

  /** Whether {@link ContendingWrites} has selected this write. */
  private boolean selected;

  /**
   * Creates a write that starts with the RESERVE command {@code reservation}.
   *
   * @param writeFactory given the entry to merge, if any, creates the DELETE or SET
   * @param copyFactory creates a SET or DELETE with the content and expiry of an entry
   */
  QuorumWrite(
      Environment environment,
      ReplicaGroup group,
      WriteProgress progress,
      EntryCommand.Builder reservation,
      Function<@Nullable EntryReply, EntryCommand.Builder> writeFactory,
      LongSupplier revisionFactory,
      Function<EntryReply, EntryCommand.Builder> copyFactory,
      int oldestLiveVersion) {
    this.copyFactory = copyFactory;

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
    WriteProgress.SentWrite sent = progress.lastWrite;
    CompletableFuture<Long> result =
        sent != null
                && progress.lastWriteUndecided
                && sent.mergeBelowVersion() == reservation.getMergeBelowVersion()
            ? writeEntry(sent, sent.order())
            : runRounds();
    return result.whenComplete(
        (revision, error) -> {
          if (exclusiveVersion != 0) {
            // Priority 0 ends an unused reservation, which would delay the next writer.
            group.startCall(
                QuorumCall.of(
                    reservation
                        .clone()
                        .setWriterVersion(exclusiveVersion)
                        .clearMergeBelowVersion()
                        .clearRevokedSequence()
                        .clearOrder()
                        .clearPriority()
                        .build()));
          }
          if (selected) {
            group.contendingWrites.releaseSelection(reservation, finalEntry);
          }
        });
  }

  private CompletableFuture<Long> runRounds() {
    WriteOrder sentOrder =
        lastSentOrder != null || progress.lastWrite == null
            ? lastSentOrder
            : progress.lastWrite.order();
    if (sentOrder != null) {
      // Otherwise a delayed copy could be chosen, and be replaced, before the next send.
      reservation.setRevokedSequence(sentOrder.getSequence());
      raiseRequestedOrder(sentOrder);
    }
    long startNanos = environment.getMonotonicNanos();
    return group.startCall(
        new QuorumCall<>(
            createReservation(),
            this::isReservationDecided,
            replies -> {
              long roundNanos = environment.getMonotonicNanos() - startNanos;
              minRoundNanos = minRoundNanos == 0 ? roundNanos : Math.min(minRoundNanos, roundNanos);
              return handleReservations(replies);
            },
            this::handleFailure));
  }

  private EntryCommand createReservation() {
    reservation.setPriority(progress.priority);
    return exclusiveVersion == 0
        ? reservation.build()
        : reservation
            .clone()
            .setWriterVersion(exclusiveVersion)
            .setMergeBelowVersion(Integer.MAX_VALUE)
            .build();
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
        && exclusiveVersion == 0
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
      return finishWrite(successor);
    }
    if (isRewrite() && ReadRules.findReadResult(replies, /* earlier= */ null) != null) {
      return CompletableFuture.completedFuture(0L);
    }
    latestReply =
        Objects.requireNonNull(replies.findHighest(reply -> true, Replies::compareOrders));
    WriteOrder order = ReservationRules.findGrantedOrder(replies);
    boolean heldReservation = holdsReservation;
    holdsReservation = order != null;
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
    if (exclusiveVersion == 0 && (mayHaveTakenEffect || isMergeUnsafe(replies, previous))) {
      becomeExclusive();
      return retryReservation(highestOrder);
    }
    // The copy gets an order above the last send, so that send does not matter here.
    boolean copiesPrevious =
        exclusiveVersion != 0
            && previous != null
            && ReadRules.isEntry(previous)
            && new RetryRules(reservation.getWriterVersion(), minOrder, /* lastWrite= */ null)
                .isSuccessor(previous);
    if (!copiesPrevious && retryRules.isSuccessorLost(replies, previous)) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "the cache replicas that answered have lost the entry that shows whether the write took effect");
    }
    if (attemptCount > 1
        && !heldReservation
        && !granted.hasMajority(reply -> reply.getReservedOrder().equals(order))) {
      // The replica that reserved a higher order may have given this one to the previous holder.
      raiseRequestedOrder(highestOrder);
      return runRounds();
    }
    holdsReservation = false;
    return writeEntry(createWrite(replies, order, previous, copiesPrevious), highestOrder);
  }

  private WriteProgress.SentWrite createWrite(
      Replies replies, WriteOrder order, @Nullable EntryReply previous, boolean copiesPrevious) {
    int ownVersion = reservation.getWriterVersion();
    ByteString history =
        MergeHistory.extendHistory(
            replies, previous, copiesPrevious ? exclusiveVersion : ownVersion, oldestLiveVersion);
    return new WriteProgress.SentWrite(
        order,
        revisionFactory.getAsLong(),
        previous != null && (isRewrite() || copiesPrevious || isMergeRequired(previous))
            ? previous
            : null,
        exclusiveVersion == 0 || copiesPrevious
            ? history
            : MergeHistory.addWrite(history, ownVersion, order),
        reservation.getMergeBelowVersion(),
        exclusiveVersion == 0 ? ownVersion : exclusiveVersion,
        copiesPrevious);
  }

  /** An exclusive reservation returns every entry, also one without fields to keep. */
  private boolean isMergeRequired(EntryReply previous) {
    if (exclusiveVersion == 0 || !Replies.hasEnvelope(previous)) {
      return Replies.hasEnvelope(previous);
    }
    Envelope envelope = Replies.parseEnvelope(previous);
    return reservation.getMergeBelowVersion() != 0
        && (envelope.getVersion() < reservation.getMergeBelowVersion()
            || envelope.getResidualsCount() > 0);
  }

  private void becomeExclusive() {
    exclusiveVersion = (int) environment.nextRandomLong() | Integer.MIN_VALUE;
    holdsReservation = false;
  }

  /** After a refusal, the next reservation is above {@code highestOrder}. */
  private CompletableFuture<Long> writeEntry(
      WriteProgress.SentWrite sent, WriteOrder highestOrder) {
    EntryReply previous = sent.previous();
    if (previous == null) {
      return sendWrite(writeFactory.apply(null), sent, highestOrder);
    }
    // The merge runs converters.
    return CompletableFuture.supplyAsync(
            () ->
                sent.copiesPrevious() ? copyFactory.apply(previous) : writeFactory.apply(previous),
            environment.getApplicationExecutor())
        .thenCompose(write -> sendWrite(write, sent, highestOrder));
  }

  private CompletableFuture<Long> sendWrite(
      EntryCommand.Builder command, WriteProgress.SentWrite sent, WriteOrder highestOrder) {
    EntryCommand write =
        command
            .setOrder(sent.order())
            .setWriterVersion(sent.writerVersion())
            .setRevision(sent.revision())
            .setMergedWrites(sent.mergedWrites())
            .build();
    lastSentOrder = sent.order();
    // A copy has no effect of its own, so the rules for a repeated send do not apply to it.
    if (!sent.copiesPrevious()) {
      progress.lastWrite = sent;
      progress.lastWriteUndecided = true;
    }
    return group.startCall(
        new QuorumCall<>(
            write,
            QuorumWrite::isWriteDecided,
            outcomes -> {
              progress.lastWriteUndecided = false;

              return outcomes.hasMajority(EntryReply::getApplied)
                  ? finishWrite(
                      EntryReply.newBuilder()
                          .setOrder(write.getOrder())
                          .setRevision(write.getRevision())
                          .setWriterVersion(write.getWriterVersion())
                          .setMergedWrites(write.getMergedWrites())
                          .build())
                  : retryReservation(highestOrder);
            },
            this::handleFailure));
  }

  /** Completes with the revision of {@code chosen}, which includes this write. */
  private CompletableFuture<Long> finishWrite(EntryReply chosen) {
    finalEntry = chosen;
    return CompletableFuture.completedFuture(chosen.getRevision());
  }

  static boolean isWriteDecided(Replies replies) {
    return replies.hasMajority(EntryReply::getApplied)
        || replies.hasMajority(reply -> !reply.getApplied());
  }

  private void raiseRequestedOrder(WriteOrder highestOrder) {
    reservation.setOrder(WriteOrders.getHigherOrder(reservation.getOrder(), highestOrder));
  }

  private CompletableFuture<Long> retryReservation(WriteOrder highestOrder) {
    if (isRewrite() && attemptCount == MAX_REWRITE_ATTEMPT_COUNT) {
      // The settlement waits, and often finds that another write has succeeded.
      return CompletableFuture.completedFuture(0L);
    }
    if (attemptCount == MAX_ATTEMPT_COUNT) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "no majority of cache replicas applied the write in attemptCount=" + attemptCount);
    }
    raiseRequestedOrder(
        highestOrder.toBuilder()
            .setSequence(highestOrder.getSequence() + SEQUENCE_STEP * attemptCount * attemptCount)
            .build());
    // Exclusive writes refuse each other, so those of a key that one build writes stay shared
    // longer.
    boolean needsExclusion =
        attemptCount++ >= MAX_SHARED_ATTEMPT_COUNT
            || MergeHistory.hasOtherWriter(
                latestReply,
                reservation.getWriterVersion(),
                Objects.requireNonNull(progress.minOrder));
    if (needsExclusion && exclusiveVersion == 0 && !isRewrite()) {
      becomeExclusive();
    }
    if (isRewrite()) {
      return runRounds();
    }
    if (progress.contendedPriority == null) {
      progress.contendedPriority = new WritePriority(environment.getWallClockMillis());
    }
    WritePriority priority = progress.contendedPriority;
    priority.recordRound(latestReply.getRevision(), minRoundNanos);
    // An exclusive round must preempt this write's own shared reservation.
    progress.priority = priority.getPriority() + (exclusiveVersion == 0 ? 0 : 1);
    if (!selected) {
      CompletableFuture<EntryReply> otherWrite = group.contendingWrites.selectIfAbsent(reservation);
      if (otherWrite != null) {
        return otherWrite.thenCompose(entry -> continueAfterWrite(entry, highestOrder));
      }
      selected = true;
    }
    return priority.needsBackoff()
        ? backoff.createDelay().thenCompose(unused -> runRounds())
        : runRounds();
  }

  /** Continues once the selected write has ended with {@code entry}, or has failed without one. */
  private CompletableFuture<Long> continueAfterWrite(EntryReply entry, WriteOrder highestOrder) {
    if (!ReadRules.isEntry(entry)) {
      // The cause, such as a step, applies to every waiting write. They must not find it in turn.
      return runRounds();
    }
    return createRetryRules().isSuccessor(entry)
        ? finishWrite(entry)
        : retryReservation(highestOrder);
  }

  /** Replicas apply a write independently, so a refusal by some does not exclude an effect. */
  private <R> CompletableFuture<R> handleFailure(PhasegateException failure) {
    return CompletableFuture.failedFuture(
        progress.lastWrite != null ? failure.withUnknownOutcome() : failure);
  }
}
