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
  private final EntryCommand.Builder command;
  private final Consumer<Envelope> merger;

  /** A bit for each replica that applied the current entry and order in any round. */
  private int appliedReplicas;

  /**
   * A bit for each replica that has not replied yet, and whose token in the command therefore
   * precedes the call. It revokes too few tokens to count towards the majority.
   */
  private int provisionalReplicas;

  /**
   * Creates a write of {@code command}, to which it adds the tokens and the order.
   *
   * @param merger merges the given stored envelope into {@code command}, under a new revision
   */
  QuorumWrite(
      ReplicaGroup group,
      HybridClock clock,
      EntryCommand.Builder command,
      Consumer<Envelope> merger) {
    this.group = group;
    this.clock = clock;
    this.command = command;
    this.merger = merger;
    raiseOrder(WriteOrder.getDefaultInstance(), clock.generateTimestamp(0));
  }

  CompletableFuture<WriteResult> runRounds() {
    return runRound(1);
  }

  private CompletableFuture<WriteResult> runRound(int roundNumber) {
    if (group.getStartNumber() > command.getOrder().getStartNumber()) {
      raiseOrder(command.getOrder(), command.getOrder().getTimestampMicros());
    }
    // Several I/O threads may test the replies at once, while one of them starts the next round.
    int appliedBefore = appliedReplicas;
    int provisional = provisionalReplicas;
    return group.startCall(
        new QuorumCall<>(
            command.build(),
            replies -> isDecided(replies, appliedBefore, provisional),
            replies -> handleReplies(roundNumber, replies),
            QuorumWrite::handleFailure));
  }

  /** Replicas apply a write independently, so a refusal by some does not exclude an effect. */
  private static CompletableFuture<WriteResult> handleFailure(PhasegateException failure) {
    return CompletableFuture.failedFuture(failure.withUnknownOutcome());
  }

  /**
   * Another reply is needed to learn whether an entry that one replica returned is current, or in
   * place of a reply that does not count.
   */
  private boolean isDecided(Replies replies, int appliedBefore, int provisional) {
    int countedReplicas = appliedBefore | (replies.getReplicaBits() & ~provisional);
    return Integer.bitCount(countedReplicas) >= group.quorumSize
        && (replies.countReplies(Replies::hasEnvelope) == 0 || findEntryToMerge(replies) != null);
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
      if (Integer.bitCount(appliedReplicas) < group.replicaCount && !isSuperseded(replies)) {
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
      long exceededMicros =
          Math.max(highestRefusal.getTimestampMicros(), command.getOrder().getTimestampMicros());
      long clockMicros = clock.generateTimestamp(exceededMicros);
      // With the lowest possible order, any write that revokes the second round's token is likely
      // to be higher, and so ends this one. Later rounds must overtake concurrent deletes.
      raiseOrder(
          WriteOrders.getHigherOrder(highestRefusal, command.getOrder()),
          roundNumber == 1 ? exceededMicros + 1 : clockMicros);
    }
    addFirstTokens(replies);
    if (roundNumber == MAX_ROUND_COUNT) {
      throw PhasegateException.createUnknownOutcome(
          ErrorCode.UNAVAILABLE,
          "no majority of cache replicas applied the write in roundCount=" + roundNumber);
    }
    return runRound(roundNumber + 1);
  }

  private boolean isSuperseded(Replies replies) {
    return replies.hasMajority(
        reply -> WriteOrders.compareOrders(reply.getOrder(), command.getOrder()) > 0);
  }

  /** Marks the replicas that applied the write, and returns the highest order of the others. */
  private WriteOrder recordReplies(Replies replies) {
    WriteOrder highestRefusal = WriteOrder.getDefaultInstance();
    for (int index = 0; index < group.replicaCount; index++) {
      EntryReply reply = replies.findReply(index);
      if (reply != null && reply.getApplied()) {
        appliedReplicas |= (1 << index) & ~provisionalReplicas;
      } else if (reply != null && (appliedReplicas & (1 << index)) == 0) {
        highestRefusal = WriteOrders.getHigherOrder(highestRefusal, reply.getOrder());
      }
    }
    return highestRefusal;
  }

  /**
   * With these, a later round does not revoke the tokens of the writes that it overlaps. On a
   * replica with no token in the command it would, and the writes of a hot key would starve there
   * (journal/cache-peak.md).
   */
  private void addFirstTokens(Replies replies) {
    if (command.getTokensCount() == 0) {
      command.addAllTokens(group.listTokens());
      provisionalReplicas = (1 << group.replicaCount) - 1;
    }
    for (int index = 0; index < group.replicaCount; index++) {
      FillToken token = replies.getToken(index);
      if (token.getIncarnation() != 0
          && ((provisionalReplicas & (1 << index)) != 0
              || token.getIncarnation() != command.getTokens(index).getIncarnation())) {
        command.setTokens(index, token);
        provisionalReplicas &= ~(1 << index);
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

  private void raiseOrder(WriteOrder lowerBound, long timestampMicros) {
    command.setOrder(
        WriteOrders.createOrder(
            Math.max(command.getGeneration(), lowerBound.getGeneration()),
            Math.max(group.getStartNumber(), lowerBound.getStartNumber()),
            timestampMicros));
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
