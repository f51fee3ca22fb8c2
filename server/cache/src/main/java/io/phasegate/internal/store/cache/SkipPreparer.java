package io.phasegate.internal.store.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.internal.store.cache.StoredEntry.Flag;
import io.phasegate.protocol.CopiedKey;
import io.phasegate.protocol.CopiedKeyPage;
import io.phasegate.protocol.EntryCopyRequest;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.WriteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps skipped removals from hiding acknowledged entries. Such removals raise a bound that many
 * keys share, which must not cover an entry that this replica lacks. So the other peers first
 * refuse every further write up to that bound, and list their entries. Each key that this replica
 * lacks then gets a bound of its own. Confined to its event loop.
 */
final class SkipPreparer {
  /** The calls to the peers. */
  interface PeerCalls {
    CompletableFuture<CopiedKeyPage> listKeys(NodeConfig peer, EntryCopyRequest.Builder request);

    CompletableFuture<Boolean> isRefusingConnections(NodeConfig peer);
  }

  private final EventLoop eventLoop;
  private final List<NodeConfig> peers;
  private final PeerCalls peerCalls;
  private final ReplicaMemory memory;

  SkipPreparer(
      EventLoop eventLoop, List<NodeConfig> peers, PeerCalls peerCalls, ReplicaMemory memory) {
    this.eventLoop = eventLoop;
    this.peers = peers;
    this.peerCalls = peerCalls;
    this.memory = memory;
  }

  /** Succeeds if removals up to {@code highestOrder} may be skipped for {@code peerIndex}. */
  CompletableFuture<?> prepareSkip(int peerIndex, WriteOrder highestOrder) {
    return peerCalls
        .isRefusingConnections(peers.get(peerIndex))
        .thenComposeAsync(
            isStopped -> new Scan(peerIndex, highestOrder, isStopped).start(), eventLoop);
  }

  private final class Scan {
    private final int peerIndex;
    private final WriteOrder highestOrder;

    /** A stopped peer has lost its entries, so none of them waits to be copied. */
    private final boolean peerIsStopped;

    private final Map<Segment, LongHashSet> missingKeyHashes = new HashMap<>();
    private final CompletableFuture<Void> result = new CompletableFuture<>();

    /** This many sources intersect every majority that lacks this replica. */
    private int remainingSourceCount = peers.size() / 2;

    Scan(int peerIndex, WriteOrder highestOrder, boolean peerIsStopped) {
      this.peerIndex = peerIndex;
      this.highestOrder = highestOrder;
      this.peerIsStopped = peerIsStopped;
    }

    CompletableFuture<Void> start() {
      if (peerIsStopped || memory.isCopyComplete()) {
        scanSource(0);
      } else {
        failScan();
      }
      return result;
    }

    private void scanSource(int sourceIndex) {
      if (remainingSourceCount == 0) {
        // Any majority then reserves above the bound, and so writes to the sources too.
        memory.revokeWrites(highestOrder.getSequence());
        memory.visitSegments(
            segment ->
                segment.removalHistory.trackSkippedKeys(
                    peerIndex, missingKeyHashes.getOrDefault(segment, new LongHashSet())));
        result.complete(null);
      } else if (sourceIndex == peers.size()) {
        failScan();
      } else if (sourceIndex == peerIndex) {
        scanSource(sourceIndex + 1);
      } else {
        scanPage(sourceIndex, null);
      }
    }

    private void scanPage(int sourceIndex, @Nullable CopiedKeyPage previous) {
      EntryCopyRequest.Builder request =
          EntryCopyRequest.newBuilder().setRevokedOrder(highestOrder);
      if (previous != null) {
        request.setPosition(previous.getNextPosition());
      }
      peerCalls
          .listKeys(peers.get(sourceIndex), request)
          .whenCompleteAsync(
              (page, error) -> {
                if (error != null
                    || !(peerIsStopped || page.hasStartOrder())
                    || (previous != null
                        && !previous.getStartOrder().equals(page.getStartOrder()))) {
                  scanSource(sourceIndex + 1);
                  return;
                }
                page.getKeysList().forEach(this::recordKeyIfMissing);
                if (page.getNextPosition().isEmpty()) {
                  remainingSourceCount--;
                  scanSource(sourceIndex + 1);
                } else {
                  scanPage(sourceIndex, page);
                }
              },
              eventLoop);
    }

    /** An older entry counts as missing, because it can expire before the listed one. */
    private void recordKeyIfMissing(CopiedKey listedKey) {
      EntryKey key = EntryKey.of(listedKey);
      Segment segment = memory.getSegment(key);
      synchronized (segment) {
        // Removing the expired entries would fill the queue, which is not sent during the scan.
        StoredEntry entry = segment.findEntry(key, /* nowNanos= */ Long.MIN_VALUE);
        if (entry == null
            || entry.hasFlag(Flag.TABLE_BACKED)
            || WriteOrders.compareOrders(entry.getOrder(), listedKey.getOrder()) < 0) {
          missingKeyHashes.computeIfAbsent(segment, unused -> new LongHashSet()).add(key.hash());
        }
      }
    }

    private void failScan() {
      result.completeExceptionally(
          new PhasegateException(
              ErrorCode.UNAVAILABLE, "too few cache replicas have listed all their entries"));
    }
  }
}
