package io.phasegate.client.cache;

import io.phasegate.client.result.WriteResult;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.WriteOrders;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FillToken;
import io.phasegate.protocol.WriteOrder;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One {@code set} or {@code delete} of a cache-only entry: repeats a round until a majority has
 * applied it with one order.
 *
 * <p>The first round uses the clock and tokens from earlier operations, so a key that nobody wrote
 * since then takes one round trip. A later round has an order above those that a majority reported,
 * and so above that of every write acknowledged before this one began.
 */
final class QuorumWrite {
  private static final int MAX_ROUND_COUNT = 32;

  private final ReplicaGroup group;
  private final HybridClock clock;
  private final RetryPolicy retryPolicy;
  private final EntryCommand.Builder command;
  private final Consumer<Envelope> merger;

  /** A bit for each replica that applied the current entry and order in any round. */
  private int appliedReplicas;

  /**
   * Creates a write of {@code command}, to which it adds the tokens and the order.
   *
   * @param merger merges the given stored envelope into {@code command}, under a new revision
   */
  QuorumWrite(
      ReplicaGroup group,
      HybridClock clock,
      RetryPolicy retryPolicy,
      EntryCommand.Builder command,
      Consumer<Envelope> merger) {
    this.group = group;
    this.clock = clock;
    this.retryPolicy = retryPolicy;
    this.command = command;
    this.merger = merger;
    raiseOrder(WriteOrder.getDefaultInstance());
  }

  CompletableFuture<WriteResult> runRounds() {
    return runRound(1);
  }

  private CompletableFuture<WriteResult> runRound(int roundNumber) {
    if (group.getStartNumber() > command.getOrder().getStartNumber()) {
      raiseOrder(command.getOrder());
    }
    return group.startCall(
        new QuorumCall<>(
            command.build(),
            QuorumWrite::isDecided,
            replies -> handleReplies(roundNumber, replies),
            this::handleFailure));
  }

  /** Replicas apply a write independently, so a refusal by some does not exclude an effect. */
  private CompletableFuture<WriteResult> handleFailure(PhasegateException failure) {
    return retryPolicy.retryOrThrow(failure.withUnknownOutcome(), this::runRounds);
  }

  /**
   * Another reply is needed only to learn whether an entry that one replica returned is current.
   */
  private static boolean isDecided(Replies replies) {
    return replies.countReplies(Replies::hasEnvelope) == 0 || findEntryToMerge(replies) != null;
  }

  private CompletableFuture<WriteResult> handleReplies(int roundNumber, Replies replies) {
    command.setOrderConfirmed(true);
    WriteOrder highestRefusal = recordReplies(replies);
    if (Integer.bitCount(appliedReplicas) >= group.quorumSize) {
      WriteResult result =
          new WriteResult.Acknowledged(
              command.getRevision(),
              command.getHeader().getEpoch(),
              command.getEnvelope().getVersion());
      if (Integer.bitCount(appliedReplicas) < group.replicaCount) {
        replies.handleAllReplies(this::repairReplicas);
      }
      return CompletableFuture.completedFuture(result);
    }
    EntryReply previous = findEntryToMerge(replies);
    if (previous != null) {
      merger.accept(Replies.parseEnvelope(previous));
    }
    if (replies.countReplies(Replies::hasEnvelope) > 0) {
      command.clearMergeBelowVersion();
    }
    if (previous != null || WriteOrders.compareOrders(highestRefusal, command.getOrder()) >= 0) {
      raiseOrder(WriteOrders.getHigherOrder(highestRefusal, command.getOrder()));
    }
    addFirstTokens(replies);
    if (roundNumber == MAX_ROUND_COUNT) {
      throw PhasegateException.createUnknownOutcome(
          ErrorCode.UNAVAILABLE,
          "no majority of cache replicas applied the write in roundCount=" + roundNumber);
    }
    return runRound(roundNumber + 1);
  }

  /** Marks the replicas that applied the write, and returns the highest order of the others. */
  private WriteOrder recordReplies(Replies replies) {
    WriteOrder highestRefusal = WriteOrder.getDefaultInstance();
    for (int index = 0; index < group.replicaCount; index++) {
      EntryReply reply = replies.findReply(index);
      if (reply != null && reply.getApplied()) {
        appliedReplicas |= 1 << index;
      } else if (reply != null && (appliedReplicas & (1 << index)) == 0) {
        highestRefusal = WriteOrders.getHigherOrder(highestRefusal, reply.getOrder());
      }
    }
    return highestRefusal;
  }

  /** With these, a later round does not revoke the tokens of the writes that it overlaps. */
  private void addFirstTokens(Replies replies) {
    for (int index = 0; index < group.replicaCount; index++) {
      FillToken token = replies.getToken(index);
      if (index == command.getTokensCount()) {
        command.addTokens(token);
      } else if (token.getIncarnation() != 0
          && token.getIncarnation() != command.getTokens(index).getIncarnation()) {
        command.setTokens(index, token);
      }
    }
  }

  /**
   * Returns the latest returned entry, unless an acknowledged write may have replaced it: its
   * fields must not return after a delete.
   */
  private static @Nullable EntryReply findEntryToMerge(Replies replies) {
    EntryReply latest = replies.findHighest(Replies::hasEnvelope, Replies::compareOrders);
    return latest != null && replies.hasMajority(other -> Replies.compareOrders(other, latest) <= 0)
        ? latest
        : null;
  }

  private void raiseOrder(WriteOrder lowerBound) {
    command.setOrder(
        WriteOrders.createOrder(
            Math.max(command.getGeneration(), lowerBound.getGeneration()),
            Math.max(group.getStartNumber(), lowerBound.getStartNumber()),
            clock.generateTimestamp(lowerBound.getTimestampMicros())));
    appliedReplicas = 0;
  }

  /**
   * Sends the acknowledged write once more if a replica refused it and has nothing newer, and
   * returns whether it did. The copy cannot undo a later write, because that has a higher order.
   */
  private boolean repairReplicas(Replies replies) {
    WriteOrder order = command.getOrder();
    boolean isMissing =
        replies.countReplies(
                reply ->
                    !reply.getApplied() && WriteOrders.compareOrders(reply.getOrder(), order) < 0)
            > 0;
    if (isMissing) {
      addFirstTokens(replies);
      group.repairs.addCommand(command.clearMergeBelowVersion().build());
    }
    return isMissing;
  }
}
