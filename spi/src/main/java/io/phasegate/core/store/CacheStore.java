package io.phasegate.core.store;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.phasegate.core.Internal;
import io.phasegate.core.config.Address;
import io.phasegate.internal.spi.CachePrimaries;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.RecoveryState;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The atomic operations of independent cache replicas, over which the client runs its quorum logic.
 * Each replica is a shard; group {@code g} consists of the {@link #getReplicaCount} shards from
 * {@code g * getReplicaCount()}.
 *
 * <p>A replica keeps a minimum token counter for each key, which survives the removal of the entry
 * and may be shared by several keys. A token is valid for a key if it has the replica's incarnation
 * and at least that counter. A replica may drop any entry at any time.
 *
 * <p>A replica also keeps an order for each key: that of its cache-only entry, or else an upper
 * bound of every write of the key that this or an earlier incarnation has applied. The bound is at
 * least the request's generation with the replica's own start number.
 *
 * <p>Each method makes one attempt on one replica.
 */
public interface CacheStore extends FencedStore {
  /**
   * Bounds the time of a batch, and keeps a response of the largest entries within one frame. At
   * most 64.
   */
  int MAX_COMMAND_COUNT = 60;

  int getReplicaCount();

  /** Identifies the addresses of the external servers and their order. Empty for built-in nodes. */
  default String getServersDigest() {
    return "";
  }

  /** Returns whether the replicas accept ANNOUNCE, and a SET with a range. */
  default boolean supportsSequenceRanges() {
    return false;
  }

  /** Present if each group is one primary, whose own replicas the client does not use. */
  @Internal
  default Optional<CachePrimaries> findPrimaries() {
    return Optional.empty();
  }

  /** Returns the number of replicas that form a majority of one group. */
  default int getQuorumSize() {
    return getReplicaCount() / 2 + 1;
  }

  @Override
  default boolean isQuorum(Set<Integer> shards) {
    int[] memberCounts = new int[getShardCount() / getReplicaCount()];
    shards.forEach(shard -> memberCounts[shard / getReplicaCount()]++);
    return Arrays.stream(memberCounts).allMatch(count -> count >= getQuorumSize());
  }

  /** Sends later requests to the addresses of {@code replicaMap}, unless a newer map is in use. */
  void adoptReplicaMap(CacheReplicaMap replicaMap);

  /**
   * Fails with FAILED_PRECONDITION unless the node {@code nodeId} answers at {@code address}, and a
   * majority of each group at its current addresses. Also fails while a peer is copying the entries
   * of that node.
   */
  @Internal
  default CompletableFuture<?> checkReplacement(String nodeId, Address address) {
    return CompletableFuture.allOf();
  }

  /**
   * Returns the state of the replica at {@code address}, whose fence has epoch 0 after a restart.
   * Fails if none answers, or if the store has no nodes to replace.
   */
  @Internal
  default CompletableFuture<RecoveryState> probeNode(Address address) {
    return CompletableFuture.failedFuture(new UnsupportedOperationException("address=" + address));
  }

  /** Returns whether the built-in node at {@code address} has copied the entries of its peers. */
  @Internal
  default CompletableFuture<Boolean> isCopyComplete(Address address) {
    return CompletableFuture.failedFuture(new UnsupportedOperationException("address=" + address));
  }

  /**
   * Gives a fence to a replica that has none, after a first start or a restart. The coordinator
   * calls this periodically. {@link #raiseFence} cannot do it, because that call may be old.
   *
   * @param fenceReader reads the coordinator's fence linearizably; called only after the replica's
   *     current process was seen to lack a fence. Its result must not be installed if the replica
   *     has had any fence since then
   */
  CompletableFuture<Empty> restoreFence(
      int shard, Supplier<CompletableFuture<ReplicaStart>> fenceReader);

  /**
   * Completes if no restart can lower the fence of {@code shard} below {@code epoch}, to which it
   * was raised. Otherwise fails, and may be repeated. The default suits a replica that recovers
   * only through {@link #restoreFence}.
   */
  default CompletableFuture<Empty> checkFenceRecoverable(int shard, long epoch) {
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  /**
   * Runs {@code task}, which sends a batch to {@code shard}, when the connection next writes. The
   * commands that are issued until then share that batch.
   */
  default void scheduleSend(int shard, Runnable task) {
    task.run();
  }

  /**
   * Runs up to {@link #MAX_COMMAND_COUNT} commands, each atomically and with its own outcome. A
   * failure of the future applies to every command. Each kind but INVALIDATE is fenced.
   *
   * <p>READ returns the entry, unless it is expired or not of a readable version.
   *
   * <p>FILL stores a table-backed entry, unless the command's token is invalid or the replica holds
   * a table-backed entry with a higher revision. It revokes no token.
   *
   * <p>INVALIDATE revokes every token issued so far for the key, and drops the entry. Given a
   * revision, it may instead keep a table-backed entry of at least that revision, or replace an
   * older one by the command's envelope if the fence permits that write. It never creates an entry.
   *
   * <p>CONVERT replaces the envelope of the entry, if that has the command's revision and expected
   * version. It revokes no token.
   *
   * <p>RESERVE returns the key's state and an order above all that were reserved or written for the
   * key. It is granted unless a reservation of another writer version, with at least its priority,
   * awaits its write. A granted one also acts like a reservation of its revoked sequence by another
   * writer version. Several keys may share their reservations.
   *
   * <p>For SET and DELETE, the first rule that matches decides:
   *
   * <ol>
   *   <li>The stored entry has the same revision: applied.
   *   <li>The replica knows a higher generation or start number than the command's order has, or
   *       another writer version has reserved at least that order: not applied.
   *   <li>The stored cache-only entry has a higher order, or the same order and a higher revision:
   *       applied, and the entry stays.
   *   <li>A DELETE without a revision drops the entry; applied.
   *   <li>The key has no cache-only entry, and at least the command's order: not applied.
   *   <li>The entry is stored; applied.
   * </ol>
   *
   * <p>A SET with a range that passes the second rule also reserves the whole range. The range is
   * <em>open</em> on a replica until another writer version reserves an order. ANNOUNCE returns the
   * key's state like RESERVE, and whether the range is open. The range's sequencer also assigns the
   * next sequence, at most once for each revision.
   *
   * <p>The entry of a DELETE is a <em>tombstone</em>. It has no envelope, counts and scans omit it,
   * and a FILL replaces it.
   */
  CompletableFuture<EntryBatchResponse> runBatch(EntryBatch batch);

  /**
   * Like {@link #runBatch}, for a serialized batch of {@code shard}. The caller uses only the bytes
   * of the response.
   */
  @Internal
  default CompletableFuture<? extends MessageLite> runEncodedBatch(int shard, byte[] batch) {
    try {
      return runBatch(EntryBatch.parseFrom(batch));
    } catch (InvalidProtocolBufferException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
