package io.phasegate.client.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.Futures;
import io.phasegate.core.store.WriteOrders;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.WriteOrder;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One {@code set} or {@code delete} of a cache-only entry. It reserves an order on a majority,
 * which also returns the entry to merge, and then writes with that order.
 *
 * <p>This is single-decree Paxos between writer versions: a reservation makes the replica refuse
 * lower writes of other writer versions, whose fields the merge has not seen. Writes of one writer
 * version never refuse each other.
 */
final class QuorumWrite {
  private static final int MAX_ATTEMPT_COUNT = 32;
  private static final int IMMEDIATE_ATTEMPT_COUNT = 3;
  private static final long MAX_BACKOFF_NANOS = 500_000_000;

  private final Environment environment;
  private final ReplicaGroup group;
  private final EntryCommand.Builder reservation;
  private final Function<@Nullable Envelope, EntryCommand.Builder> writeFactory;
  private final long startNanos;

  /** Above the order of every write that a replica had stored when this one began. */
  private @Nullable WriteOrder minOrder;

  private int attemptCount = 1;
  private boolean writeSent;

  /**
   * Creates a write that starts with the RESERVE command {@code reservation}.
   *
   * @param writeFactory given the entry to merge, if any, creates the DELETE or a SET with a new
   *     revision
   */
  QuorumWrite(
      Environment environment,
      ReplicaGroup group,
      EntryCommand.Builder reservation,
      Function<@Nullable Envelope, EntryCommand.Builder> writeFactory) {
    this.environment = environment;
    this.group = group;
    this.reservation = reservation;
    this.writeFactory = writeFactory;
    this.startNanos = environment.getMonotonicNanos();
  }

  /** Completes with the revision that a majority has applied, which is 0 for a delete. */
  CompletableFuture<Long> runRounds() {
    boolean isFirstRound = minOrder == null;
    return group.startCall(
        new QuorumCall<>(
            reservation.setPriority(attemptCount).build(),
            replies ->
                isPreviousEntryKnown(replies)
                    && !(isFirstRound && ReservationRules.isOrderDisputed(replies)),
            this::handleReservations,
            this::handleFailure));
  }

  private boolean isPreviousEntryKnown(Replies replies) {
    return isDelete() || ReadRules.findCurrentReply(replies) != null;
  }

  private boolean isDelete() {
    return reservation.getWriterVersion() == 0;
  }

  private CompletableFuture<Long> handleReservations(Replies replies) {
    boolean isFirstRound = minOrder == null;
    if (minOrder == null) {
      minOrder = ReservationRules.getMinOrder(replies);
    }
    EntryReply successor =
        ReservationRules.findSuccessor(replies, reservation.getWriterVersion(), minOrder);
    if (successor != null) {
      return CompletableFuture.completedFuture(successor.getRevision());
    }
    WriteOrder order = ReservationRules.findGrantedOrder(replies);
    if (order == null) {
      return retryReservation(replies);
    }
    Replies granted = replies.selectReplies(reply -> ReservationRules.isGranted(reply, order));
    EntryReply previous = ReadRules.findCurrentReply(granted);
    if (WriteOrders.compareOrders(order, minOrder) < 0
        || (previous == null && !isDelete() && isPreviousEntryKnown(replies))) {
      if (!isFirstRound) {
        return retryReservation(replies);
      }
      raiseRequestedOrder(replies);
      return runRounds();
    }
    if (previous == null || !Replies.hasEnvelope(previous)) {
      return sendWrite(writeFactory.apply(null).setOrder(order).build(), replies);
    }
    // The merge runs converters.
    Envelope stored = Replies.parseEnvelope(previous);
    return CompletableFuture.supplyAsync(
            () -> writeFactory.apply(stored), environment.getApplicationExecutor())
        .thenCompose(write -> sendWrite(write.setOrder(order).build(), replies));
  }

  private CompletableFuture<Long> sendWrite(EntryCommand write, Replies replies) {
    writeSent = true;
    return group.startCall(
        new QuorumCall<>(
            write,
            QuorumWrite::isWriteDecided,
            outcomes ->
                outcomes.hasMajority(EntryReply::getApplied)
                    ? CompletableFuture.completedFuture(write.getRevision())
                    : retryReservation(replies),
            this::handleFailure));
  }

  private static boolean isWriteDecided(Replies replies) {
    return replies.hasMajority(EntryReply::getApplied)
        || replies.hasMajority(reply -> !reply.getApplied());
  }

  private void raiseRequestedOrder(Replies reservations) {
    reservation.setOrder(
        WriteOrders.getHigherOrder(
            reservation.getOrder(), ReservationRules.getHighestOrder(reservations)));
  }

  private CompletableFuture<Long> retryReservation(Replies reservations) {
    if (attemptCount == MAX_ATTEMPT_COUNT) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "no majority of cache replicas applied the write in attemptCount=" + attemptCount);
    }
    raiseRequestedOrder(reservations);
    if (++attemptCount <= IMMEDIATE_ATTEMPT_COUNT) {
      return runRounds();
    }
    // A random delay separates writers that keep preempting each other.
    long maxDelayNanos =
        Math.min(MAX_BACKOFF_NANOS, 1 + (environment.getMonotonicNanos() - startNanos) / 2);
    return Futures.createDelay(
            environment,
            Duration.ofNanos(Math.floorMod(environment.nextRandomLong(), maxDelayNanos)))
        .thenCompose(unused -> runRounds());
  }

  /** Replicas apply a write independently, so a refusal by some does not exclude an effect. */
  private CompletableFuture<Long> handleFailure(PhasegateException failure) {
    return CompletableFuture.failedFuture(writeSent ? failure.withUnknownOutcome() : failure);
  }
}
