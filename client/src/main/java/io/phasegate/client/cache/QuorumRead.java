package io.phasegate.client.cache;

import io.phasegate.core.store.WriteOrders;
import io.phasegate.protocol.CacheEntry;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.EntryAddress;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FillEntryRequest;
import io.phasegate.protocol.ReadEntryRequest;
import io.phasegate.protocol.ReadEntryResponse;
import io.phasegate.protocol.RequestHeader;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a majority of replicas hold for one key, and the tokens that they issued. */
final class QuorumRead {
  private final ReplicaGroup group;
  private final QuorumRound<ReadEntryResponse> round;
  private final List<Reply<ReadEntryResponse>> replies;

  private QuorumRead(
      ReplicaGroup group,
      QuorumRound<ReadEntryResponse> round,
      List<Reply<ReadEntryResponse>> replies) {
    this.group = group;
    this.round = round;
    this.replies = replies;
  }

  static CompletableFuture<QuorumRead> start(
      ReplicaGroup group, RequestHeader header, List<Integer> readableVersions) {
    QuorumRound<ReadEntryResponse> round =
        QuorumRound.start(
            group,
            index ->
                group.store.readEntry(
                    ReadEntryRequest.newBuilder()
                        .setHeader(header)
                        .setAddress(group.getAddress(index))
                        .addAllReadableVersions(readableVersions)
                        .build()),
            replies -> findHit(group, replies) != null || isAbsent(group, replies));
    return round.getMajorityReplies().thenApply(replies -> new QuorumRead(group, round, replies));
  }

  /** Returns the entry whose revision a majority holds. */
  @Nullable CacheEntry findHit() {
    return findHit(group, replies);
  }

  private static @Nullable CacheEntry findHit(
      ReplicaGroup group, List<Reply<ReadEntryResponse>> replies) {
    for (Reply<ReadEntryResponse> reply : replies) {
      CacheEntry entry = reply.response().getEntry();
      if (reply.response().hasEntry()
          && countRevision(replies, entry.getRevision()) >= group.store.getQuorumSize()) {
        return entry;
      }
    }
    return null;
  }

  /**
   * Returns a cache-only entry that no acknowledged write has replaced. Without a majority for one
   * revision, that is the oldest entry above which a majority has applied nothing.
   */
  @Nullable CacheEntry findCurrentEntry() {
    CacheEntry hit = findHit();
    if (hit != null || isAbsent(group, replies)) {
      return hit;
    }
    return replies.stream()
        .map(Reply::response)
        .filter(
            response ->
                response.hasEntry() && !response.getEntry().getTableBacked() && isCurrent(response))
        .min(Comparator.comparing(ReadEntryResponse::getOrder, WriteOrders::compareOrders))
        .map(ReadEntryResponse::getEntry)
        .orElse(null);
  }

  /** Returns whether the replies prove a hit or a miss of a cache-only entry. */
  boolean isConclusive() {
    return findCurrentEntry() != null
        || isAbsent(group, replies)
        || Reply.countReplies(replies, response -> response.getDeleted() && isCurrent(response))
            > 0;
  }

  private boolean isCurrent(ReadEntryResponse candidate) {
    // An entry that release 0.1.0 wrote to an external server has no order.
    return candidate.getOrder().getTimestampMicros() != 0
        && Reply.countReplies(replies, other -> !mayReplace(other, candidate))
            >= group.store.getQuorumSize();
  }

  private static boolean mayReplace(ReadEntryResponse other, ReadEntryResponse candidate) {
    int comparison = WriteOrders.compareOrders(other.getOrder(), candidate.getOrder());
    return comparison > 0 || (comparison == 0 && other.getDeleted() && candidate.hasEntry());
  }

  boolean hasSlowReplica() {
    return round.hasSlowReplica();
  }

  private static boolean isAbsent(ReplicaGroup group, List<Reply<ReadEntryResponse>> replies) {
    return countRevision(replies, 0) >= group.store.getQuorumSize();
  }

  boolean isUnanimous() {
    return countRevision(replies, replies.get(0).response().getEntry().getRevision())
        == replies.size();
  }

  /** Returns whether every replica that lacks the entry expects a fill from another reader. */
  boolean isFillInProgress() {
    return replies.stream()
        .allMatch(reply -> reply.response().hasEntry() || reply.response().getFillInProgress());
  }

  private static int countRevision(List<Reply<ReadEntryResponse>> replies, long revision) {
    return Reply.countReplies(replies, response -> response.getEntry().getRevision() == revision);
  }

  /** Completes with this read extended by the replies that arrived after the majority's. */
  CompletableFuture<QuorumRead> awaitAllReplies() {
    return round.getAllReplies().thenApply(all -> new QuorumRead(group, round, all));
  }

  /**
   * Offers {@code entry} to the replicas of this read. The table read that produced the entry must
   * have begun after this read completed: an invalidation then either precedes the table read or
   * revokes the tokens.
   */
  void fillReplicas(RequestHeader header, CacheEntry entry) {
    for (Reply<ReadEntryResponse> reply : replies) {
      group.store.fillEntry(
          FillEntryRequest.newBuilder()
              .setHeader(header)
              .setAddress(group.getAddress(reply.replicaIndex()))
              .setEntry(entry)
              .setToken(reply.response().getToken())
              .build());
    }
  }

  /** Replaces the envelope of {@code entry} on each replica that still holds that entry. */
  void convertEntry(RequestHeader header, CacheEntry entry, Envelope converted) {
    for (int index = 0; index < group.store.getReplicaCount(); index++) {
      EntryAddress address = group.getAddress(index);
      group.store.convertRecords(
          ConvertRequest.newBuilder()
              .setHeader(header)
              .setShard(address.getShard())
              .setFormat(address.getFormat())
              .addRecords(
                  ConvertedRecord.newBuilder()
                      .setLocator(address.getKeyBytes())
                      .setExpectedRevision(entry.getRevision())
                      .setExpectedVersion(entry.getEnvelope().getVersion())
                      .setEnvelope(converted))
              .build());
    }
  }
}
