package io.phasegate.client.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.WriteOrders;
import io.phasegate.protocol.CacheEntry;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FillToken;
import io.phasegate.protocol.WriteEntryRequest;
import io.phasegate.protocol.WriteEntryResponse;
import io.phasegate.protocol.WriteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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
  private final ReplicaKnowledge knowledge;
  private final HybridClock clock;
  private final Function<Envelope, CacheEntry> merger;
  private final FillToken[] firstTokens;

  /** The responses that applied the current entry and order. A later write does not undo them. */
  private final @Nullable WriteEntryResponse[] appliedResponses;

  private final WriteEntryRequest.Builder request;

  /**
   * Creates a write of {@code request}, to which it adds the addresses, tokens and order.
   *
   * @param merger returns the entry to write instead if the given envelope must be merged
   */
  QuorumWrite(
      ReplicaGroup group,
      ReplicaKnowledge knowledge,
      HybridClock clock,
      WriteEntryRequest.Builder request,
      Function<Envelope, CacheEntry> merger) {
    this.group = group;
    this.knowledge = knowledge;
    this.clock = clock;
    this.merger = merger;
    this.request = request;
    this.firstTokens = new FillToken[group.store.getReplicaCount()];
    this.appliedResponses = new WriteEntryResponse[firstTokens.length];
    Arrays.fill(firstTokens, FillToken.getDefaultInstance());
    raiseOrder(WriteOrder.getDefaultInstance());
  }

  /**
   * Runs the rounds and completes with the entry's revision. Safe to call again after a failure.
   */
  CompletableFuture<Long> runRounds() {
    return runRound(1);
  }

  private CompletableFuture<Long> runRound(int roundNumber) {
    if (getStartNumber() > request.getOrder().getStartNumber()) {
      raiseOrder(request.getOrder());
    }
    QuorumRound<WriteEntryResponse> round =
        QuorumRound.start(group, this::sendRequest, this::isDecided);
    return round
        .getMajorityReplies()
        .thenCompose(replies -> handleReplies(round, roundNumber, replies));
  }

  private CompletableFuture<WriteEntryResponse> sendRequest(int replicaIndex) {
    WriteEntryResponse applied = appliedResponses[replicaIndex];
    return applied != null
        ? CompletableFuture.completedFuture(applied)
        : group
            .store
            .writeEntry(createRequest(replicaIndex))
            .thenApply(response -> recordResponse(replicaIndex, response));
  }

  private synchronized WriteEntryRequest createRequest(int replicaIndex) {
    FillToken firstToken = firstTokens[replicaIndex];
    FillToken token = knowledge.getToken(group.getShard(replicaIndex));
    return request
        .setAddress(group.getAddress(replicaIndex))
        .setToken(token)
        .setFirstCounter(
            firstToken.getIncarnation() == token.getIncarnation() ? firstToken.getCounter() : 0)
        .build();
  }

  private synchronized WriteEntryResponse recordResponse(
      int replicaIndex, WriteEntryResponse response) {
    FillToken token = response.getToken();
    knowledge.recordToken(group.getShard(replicaIndex), token);
    knowledge.recordStartNumber(group.getShard(replicaIndex), response.getStartNumber());
    if (firstTokens[replicaIndex].getIncarnation() != token.getIncarnation()) {
      firstTokens[replicaIndex] = token;
    }
    return response;
  }

  /**
   * Another reply is needed only to learn whether an entry that one replica returned is current.
   */
  private boolean isDecided(List<Reply<WriteEntryResponse>> replies) {
    return Reply.countReplies(replies, WriteEntryResponse::hasUnmergedEnvelope) == 0
        || findEnvelopeToMerge(replies) != null;
  }

  private CompletableFuture<Long> handleReplies(
      QuorumRound<WriteEntryResponse> round,
      int roundNumber,
      List<Reply<WriteEntryResponse>> replies) {
    request.setOrderConfirmed(true);
    if (Reply.countReplies(replies, WriteEntryResponse::getApplied)
        >= group.store.getQuorumSize()) {
      long revision = request.getEntry().getRevision();
      round.getAllReplies().thenAccept(this::repairReplicas);
      return CompletableFuture.completedFuture(revision);
    }
    prepareNextRound(replies);
    if (roundNumber == MAX_ROUND_COUNT) {
      throw PhasegateException.createUnknownOutcome(
          ErrorCode.UNAVAILABLE,
          "no majority of cache replicas applied the write in roundCount=" + roundNumber);
    }
    return runRound(roundNumber + 1);
  }

  private void prepareNextRound(List<Reply<WriteEntryResponse>> replies) {
    WriteOrder highestRefusal = WriteOrder.getDefaultInstance();
    for (Reply<WriteEntryResponse> reply : replies) {
      WriteEntryResponse response = reply.response();
      if (response.getApplied()) {
        appliedResponses[reply.replicaIndex()] = response;
      } else {
        highestRefusal = WriteOrders.getHigherOrder(highestRefusal, response.getPreviousOrder());
      }
    }
    Envelope previous = findEnvelopeToMerge(replies);
    if (previous != null) {
      request.setEntry(merger.apply(previous));
    }
    if (Reply.countReplies(replies, WriteEntryResponse::hasUnmergedEnvelope) > 0) {
      request.clearMergeBelowVersion();
    }
    if (previous != null || WriteOrders.compareOrders(highestRefusal, request.getOrder()) >= 0) {
      raiseOrder(WriteOrders.getHigherOrder(highestRefusal, request.getOrder()));
    }
  }

  /**
   * Returns the latest returned envelope, unless an acknowledged write may have replaced it: its
   * fields must not return after a delete.
   */
  private @Nullable Envelope findEnvelopeToMerge(List<Reply<WriteEntryResponse>> replies) {
    WriteEntryResponse latest = null;
    for (Reply<WriteEntryResponse> reply : replies) {
      WriteEntryResponse response = reply.response();
      if (response.hasUnmergedEnvelope()
          && (latest == null
              || WriteOrders.compareOrders(response.getPreviousOrder(), latest.getPreviousOrder())
                  > 0)) {
        latest = response;
      }
    }
    if (latest == null) {
      return null;
    }
    WriteOrder order = latest.getPreviousOrder();
    int notHigherCount =
        Reply.countReplies(
            replies, other -> WriteOrders.compareOrders(other.getPreviousOrder(), order) <= 0);
    return notHigherCount >= group.store.getQuorumSize() ? latest.getUnmergedEnvelope() : null;
  }

  private void raiseOrder(WriteOrder lowerBound) {
    request.setOrder(
        WriteOrders.createOrder(
            Math.max(group.generation, lowerBound.getGeneration()),
            Math.max(getStartNumber(), lowerBound.getStartNumber()),
            clock.generateTimestamp(lowerBound.getTimestampMicros())));
    Arrays.fill(appliedResponses, null);
  }

  private long getStartNumber() {
    long startNumber = 0;
    for (int index = 0; index < firstTokens.length; index++) {
      startNumber = Math.max(startNumber, knowledge.getStartNumber(group.getShard(index)));
    }
    return startNumber;
  }

  /**
   * Sends the acknowledged write once more to each replica that refused it. The copy cannot undo a
   * later write, because that has a higher order.
   */
  private void repairReplicas(List<Reply<WriteEntryResponse>> replies) {
    for (Reply<WriteEntryResponse> reply : replies) {
      if (!reply.response().getApplied()
          && WriteOrders.compareOrders(reply.response().getPreviousOrder(), request.getOrder())
              < 0) {
        request.clearMergeBelowVersion();
        sendRequest(reply.replicaIndex());
      }
    }
  }
}
