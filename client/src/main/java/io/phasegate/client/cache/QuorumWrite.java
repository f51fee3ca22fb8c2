package io.phasegate.client.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.CacheEntry;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FillToken;
import io.phasegate.protocol.WriteEntryRequest;
import io.phasegate.protocol.WriteEntryResponse;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One {@code set} of a cache-only entry: repeats a round until a majority has applied it.
 *
 * <p>The first round uses tokens from earlier operations, so a key that nobody wrote since then
 * takes one round trip. Each later round uses the tokens of the round before. When a majority has
 * applied the write, those replicas refuse every token from before this {@code set} began.
 */
final class QuorumWrite {
  private static final int MAX_ROUND_COUNT = 32;

  /** From this round on, a majority suffices although another replica has refused the token. */
  private static final int MAX_UNANIMITY_ROUND_COUNT = 2;

  private final ReplicaGroup group;
  private final AtomicReferenceArray<FillToken> latestTokens;
  private final LongSupplier revisionGenerator;
  private final Function<@Nullable Envelope, Envelope> encoder;
  private final AtomicReferenceArray<FillToken> firstTokens;

  /** The replicas that applied the write in any round. A later write does not undo that. */
  private final BitSet appliedReplicas = new BitSet();

  private WriteEntryRequest template;

  /**
   * Creates a write of the envelope that {@code encoder} returns for the envelope it replaces.
   *
   * @param latestTokens the latest token of each shard, shared by all writes
   * @param template the header, TTL and merge condition
   */
  QuorumWrite(
      ReplicaGroup group,
      AtomicReferenceArray<FillToken> latestTokens,
      LongSupplier revisionGenerator,
      WriteEntryRequest template,
      Function<@Nullable Envelope, Envelope> encoder) {
    this.group = group;
    this.latestTokens = latestTokens;
    this.revisionGenerator = revisionGenerator;
    this.encoder = encoder;
    this.firstTokens = createTokenArray(group.store.getReplicaCount());
    this.template = template.toBuilder().setEntry(encodeEntry(null)).build();
  }

  static AtomicReferenceArray<FillToken> createTokenArray(int length) {
    return new AtomicReferenceArray<>(
        Collections.nCopies(length, FillToken.getDefaultInstance()).toArray(FillToken[]::new));
  }

  /**
   * Runs the rounds and completes with the entry's revision. Safe to call again after a failure.
   */
  CompletableFuture<Long> runRounds() {
    return runRound(1);
  }

  private CompletableFuture<Long> runRound(int roundNumber) {
    // Every token is taken before any request is sent, so none is newer than the acknowledgement.
    WriteEntryRequest.Builder[] requests = new WriteEntryRequest.Builder[firstTokens.length()];
    long maxCounter = 0;
    for (int index = 0; index < requests.length; index++) {
      FillToken firstToken = firstTokens.get(index);
      FillToken token = latestTokens.get(group.getShard(index));
      requests[index] =
          template.toBuilder()
              .setAddress(group.getAddress(index))
              .setToken(token)
              .setFirstCounter(
                  firstToken.getIncarnation() == token.getIncarnation()
                      ? firstToken.getCounter()
                      : 0);
      maxCounter = Math.max(maxCounter, token.getCounter());
    }
    long order = maxCounter;
    return QuorumRound.start(
            group,
            index -> sendRequest(index, requests[index].setOrder(order).build()),
            QuorumWrite::isAppliedByAll)
        .getMajorityReplies()
        .thenCompose(replies -> handleReplies(roundNumber, replies));
  }

  private CompletableFuture<WriteEntryResponse> sendRequest(
      int replicaIndex, WriteEntryRequest request) {
    return group
        .store
        .writeEntry(request)
        .thenApply(
            response -> {
              FillToken token = response.getToken();
              latestTokens.set(group.getShard(replicaIndex), token);
              if (firstTokens.get(replicaIndex).getIncarnation() != token.getIncarnation()) {
                firstTokens.set(replicaIndex, token);
              }
              return response;
            });
  }

  /** A round that must be repeated waits for every replica's token, so that all get the entry. */
  private static boolean isAppliedByAll(List<Reply<WriteEntryResponse>> replies) {
    return countReplies(replies, WriteEntryResponse::getApplied) == replies.size();
  }

  private CompletableFuture<Long> handleReplies(
      int roundNumber, List<Reply<WriteEntryResponse>> replies) {
    for (Reply<WriteEntryResponse> reply : replies) {
      if (reply.response().getApplied()) {
        appliedReplicas.set(reply.replicaIndex());
      }
    }
    // No copy may be sent after the acknowledgement: it could undo a later delete.
    if (isAppliedByAll(replies)
        || (roundNumber >= MAX_UNANIMITY_ROUND_COUNT
            && appliedReplicas.cardinality() >= group.store.getQuorumSize())) {
      return CompletableFuture.completedFuture(template.getEntry().getRevision());
    }
    int unmergedCount = countReplies(replies, WriteEntryResponse::hasUnmergedEnvelope);
    if (unmergedCount > 0) {
      // An entry on a minority may have been deleted or replaced, so its fields must not return.
      Envelope previous =
          unmergedCount < group.store.getQuorumSize()
              ? null
              : replies.stream()
                  .map(Reply::response)
                  .filter(WriteEntryResponse::hasUnmergedEnvelope)
                  .max(Comparator.comparingLong(WriteEntryResponse::getUnmergedOrder))
                  .orElseThrow()
                  .getUnmergedEnvelope();
      template =
          template.toBuilder().setEntry(encodeEntry(previous)).clearMergeBelowVersion().build();
      appliedReplicas.clear();
    }
    if (roundNumber == MAX_ROUND_COUNT) {
      throw PhasegateException.createUnknownOutcome(
          ErrorCode.UNAVAILABLE,
          "no majority of cache replicas applied the write in roundCount=" + roundNumber);
    }
    return runRound(roundNumber + 1);
  }

  private CacheEntry encodeEntry(@Nullable Envelope previous) {
    return CacheEntry.newBuilder()
        .setRevision(revisionGenerator.getAsLong())
        .setEnvelope(encoder.apply(previous))
        .build();
  }

  private static int countReplies(
      List<Reply<WriteEntryResponse>> replies, Predicate<WriteEntryResponse> condition) {
    int count = 0;
    for (Reply<WriteEntryResponse> reply : replies) {
      count += condition.test(reply.response()) ? 1 : 0;
    }
    return count;
  }
}
