package io.phasegate.internal.store.cache;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.ProbeResult;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.internal.store.cache.StoredEntry.Field;
import io.phasegate.internal.store.driver.CacheDriver;
import io.phasegate.internal.store.driver.CacheMethods;
import io.phasegate.protocol.CopiedEntries;
import io.phasegate.protocol.CopiedEntry;
import io.phasegate.protocol.CopiedKey;
import io.phasegate.protocol.CopiedKeyPage;
import io.phasegate.protocol.EntryCopyRequest;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies the cache-only entries of its peers to a started replica. Every peer must report a key,
 * because any one of them may have acknowledged its last write together with the replica's earlier
 * incarnation. Confined to its event loop, except for {@link #findUnreadyReason}.
 */
final class EntryCopier {
  static final String COPYING_REASON = "the cache replica is copying the entries of its peers";
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final NodeContext context;
  private final EventLoop eventLoop;
  private final List<NodeConfig> peers;
  private final ChannelPool channels;
  private final ReplicaMemory memory;
  private final ReplicaFence fence;
  private final StartNumbers startNumbers;

  private int peerIndex;
  private ByteString position = ByteString.EMPTY;
  private volatile @Nullable String unreadyReason = COPYING_REASON;

  EntryCopier(
      NodeContext context,
      EventLoop eventLoop,
      List<NodeConfig> peers,
      ChannelPool channels,
      ReplicaMemory memory,
      ReplicaFence fence,
      StartNumbers startNumbers) {
    this.context = context;
    this.eventLoop = eventLoop;
    this.peers = peers;
    this.channels = channels;
    this.memory = memory;
    this.fence = fence;
    this.startNumbers = startNumbers;
  }

  Optional<String> findUnreadyReason() {
    return Optional.ofNullable(unreadyReason);
  }

  /** Call it once, when the replica has its fence and start number. */
  void startCopying() {
    eventLoop.execute(this::copyNextPage);
  }

  private void copyNextPage() {
    if (peerIndex == peers.size()) {
      memory.visitSegments(segment -> segment.removedOrders.stopTrackingKeys());
      setState(/* awaitingCopies= */ false, null);
      return;
    }
    callPeer(
            peers.get(peerIndex),
            CacheMethods.LIST_KEYS,
            createRequest().setPosition(position).build())
        .thenComposeAsync(
            page -> copyEntries(selectMissingKeys(page)).thenApply(unused -> page), eventLoop)
        .whenCompleteAsync(
            (page, error) -> {
              if (error != null) {
                handleFailure(PhasegateException.from(error));
                return;
              }
              if (page.getKeysCount() > 0) {
                setState(/* awaitingCopies= */ true, COPYING_REASON);
              }
              position = page.getNextPosition();
              peerIndex += position.isEmpty() ? 1 : 0;
              copyNextPage();
            },
            eventLoop);
  }

  /**
   * Without a peer, a majority needs this replica. It is also ready if waiting would save no entry:
   * a peer is not running, or the replica is a replacement that is not yet in the map.
   */
  private void handleFailure(PhasegateException failure) {
    if (failure.getCode() == ErrorCode.OVERLOADED) {
      eventLoop.schedule(RETRY_DELAY, this::copyNextPage);
      return;
    }
    memory.setAwaitingCopies(false);
    Futures.collectResults(
            peers.stream()
                .map(peer -> context.transport().probe(getAddress(peer), CALL_TIMEOUT))
                .toList())
        .thenAcceptAsync(
            probes -> {
              boolean isReady =
                  failure.getCode() == ErrorCode.NOT_FOUND
                      || probes.stream().anyMatch(ProbeResult.Refused.class::isInstance);
              unreadyReason =
                  isReady ? null : COPYING_REASON + ", which failed: " + failure.getMessage();
              eventLoop.schedule(RETRY_DELAY, this::copyNextPage);
            },
            eventLoop);
  }

  private void setState(boolean awaitingCopies, @Nullable String reason) {
    memory.setAwaitingCopies(awaitingCopies);
    unreadyReason = reason;
  }

  private List<CopiedKey> selectMissingKeys(CopiedKeyPage page) {
    List<CopiedKey> missingKeys = new ArrayList<>();
    for (CopiedKey listedKey : page.getKeysList()) {
      EntryKey key = EntryKey.of(listedKey);
      Segment segment = memory.getSegment(key);
      synchronized (segment) {
        if (isUnwritten(segment, key)) {
          missingKeys.add(listedKey);
        }
      }
    }
    return missingKeys;
  }

  private CompletableFuture<Void> copyEntries(List<CopiedKey> keys) {
    if (keys.isEmpty()) {
      return CompletableFuture.allOf();
    }
    EntryCopyRequest request = createRequest().addAllKeys(keys).build();
    // A TTL counts from before the request, so that a delayed response does not extend it.
    long requestNanos = memory.getElapsedNanos();
    return Futures.collectResults(
            peers.stream()
                .map(peer -> callPeer(peer, CacheMethods.FETCH_ENTRIES, request))
                .toList())
        .thenComposeAsync(
            responses -> {
              int entryCount =
                  responses.stream().mapToInt(CopiedEntries::getEntriesCount).min().orElseThrow();
              for (int index = 0; index < entryCount; index++) {
                CopiedEntry latest = selectLatestEntry(responses, index);
                if (latest.getRevision() != 0) {
                  storeEntry(EntryKey.of(keys.get(index)), latest, requestNanos);
                }
              }
              return copyEntries(keys.subList(entryCount, keys.size()));
            },
            eventLoop);
  }

  /** An absent entry wins a tie, because it may have been a delete. */
  private static CopiedEntry selectLatestEntry(List<CopiedEntries> responses, int index) {
    return responses.stream()
        .map(response -> response.getEntries(index))
        .max(
            Comparator.comparing(CopiedEntry::getOrder, WriteOrders::compareOrders)
                .thenComparingLong(
                    entry -> entry.getRevision() != 0 ? entry.getRevision() : Long.MAX_VALUE))
        .orElseThrow();
  }

  private void storeEntry(EntryKey key, CopiedEntry copy, long requestNanos) {
    Segment segment = memory.getSegment(key);
    synchronized (segment) {
      if (!isUnwritten(segment, key)) {
        return;
      }
      StoredEntry entry =
          segment.storeEntry(
              key,
              null,
              new EntryContent(
                  copy.getRevision(),
                  copy.getEnvelope(),
                  /* tableBacked= */ false,
                  copy.getMergedWrites()));
      entry.setOrder(copy.getOrder());
      entry.setField(Field.WRITER_VERSION, copy.getWriterVersion());
      entry.setExpiry(EntryOperations.computeExpiry(requestNanos, copy.getRemainingNanos()));
      segment.reservations.tryRecordWrite(
          key.hash(), copy.getOrder().getSequence(), copy.getWriterVersion());
    }
  }

  /** A write that this incarnation has applied may not have reached a peer yet. */
  private boolean isUnwritten(Segment segment, EntryKey key) {
    return segment.findEntry(key, memory.getElapsedNanos()) == null
        && !segment.removedOrders.mayHaveRemoved(key.hash());
  }

  private EntryCopyRequest.Builder createRequest() {
    return EntryCopyRequest.newBuilder()
        .setNodeId(context.node().id())
        .setAddress(context.node().address().toString())
        .setStartNumber(startNumbers.getOwnNumber());
  }

  private <R extends MessageLite> CompletableFuture<R> callPeer(
      NodeConfig peer, RpcMethod<EntryCopyRequest, R> method, EntryCopyRequest request) {
    return channels.getChannel(getAddress(peer)).call(method, request, CALL_TIMEOUT);
  }

  private Address getAddress(NodeConfig peer) {
    return CacheDriver.getReplicaAddress(fence.getFence().getCacheReplicaMap(), peer);
  }
}
