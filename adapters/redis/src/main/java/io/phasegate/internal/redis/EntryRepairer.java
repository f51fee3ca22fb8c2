package io.phasegate.internal.redis;

import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.protocol.CopiedEntry;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.WriteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Gives a running server the cache-only entries that it has missed, while both peers hold them.
 * After a restart of one of those, nothing could show that the other's entry is current. The state
 * belongs to the one page that is in progress. Thread-safe.
 */
final class EntryRepairer {
  private static final int PAGE_SIZE = 200;
  private static final Duration PAGE_INTERVAL = Duration.ofMillis(10);
  private static final Duration PASS_INTERVAL = Duration.ofSeconds(2);
  private static final long UNKNOWN_COUNT = -1;

  private final Environment environment;
  private final FencedReplica target;
  private final List<FencedReplica> peers;

  private boolean running;
  private long incarnation;
  private volatile long cursor;

  /** The first peer's, at the start of a pass that has not skipped an entry. */
  private volatile long checkedWriteCount = UNKNOWN_COUNT;

  private volatile long evictionCount;

  EntryRepairer(Environment environment, FencedReplica target, List<FencedReplica> replicas) {
    this.environment = environment;
    this.target = target;
    this.peers = replicas.stream().filter(replica -> !replica.equals(target)).toList();
  }

  /**
   * Starts a pass, or continues one at the page that failed. The first call for an incarnation of
   * the target, which has {@code state}, only resets the progress.
   */
  synchronized void resumeRepair(ReplicaState state) {
    if (running || state.copying() || peers.isEmpty()) {
      return;
    }
    if (incarnation == state.incarnation()) {
      running = true;
      repairNextPage(state);
    } else {
      incarnation = state.incarnation();
      cursor = 0;
      checkedWriteCount = UNKNOWN_COUNT;
    }
  }

  private synchronized void stopRepair() {
    running = false;
  }

  private void repairNextPage(ReplicaState state) {
    FunctionCall call =
        new FunctionCall("list_keys")
            .addText(FunctionCall.ENTRY_KEY_PREFIX + "*")
            .addNumber(cursor)
            .addNumber(PAGE_SIZE);
    CompletableFuture.completedFuture(call)
        .thenCompose(listing -> PeerEntries.callPeer(peers.get(0), state, listing))
        .thenCompose(page -> repairPage(state, page))
        .whenComplete(
            (nextCursor, error) -> {
              if (error == null) {
                cursor = nextCursor;
              } else if (cursor == 0) {
                checkedWriteCount = UNKNOWN_COUNT;
              }
              if (error == null && nextCursor != 0) {
                environment.schedule(PAGE_INTERVAL, () -> repairNextPage(state));
              } else {
                environment.schedule(PASS_INTERVAL, this::stopRepair);
              }
            });
  }

  /** Completes with the next cursor, which is 0 at the end of a pass. */
  private CompletableFuture<Long> repairPage(ReplicaState state, FunctionReply page) {
    long writeCount = page.readNumber();
    if (cursor == 0) {
      if (writeCount == 0 || writeCount == checkedWriteCount) {
        return CompletableFuture.completedFuture(0L);
      }
      checkedWriteCount = writeCount;
    }
    long nextCursor = page.readNumber();
    FunctionCall call = new FunctionCall("find_absent_keys");
    while (page.hasRemaining()) {
      call.addBytes(page.readBytes());
    }
    return target
        .runOperation(call, fence -> {})
        .thenCompose(
            reply -> {
              long previousEvictionCount = evictionCount;
              evictionCount = reply.readNumber();
              if (evictionCount != previousEvictionCount) {
                // A full server would evict another entry for each one that it receives.
                checkedWriteCount = UNKNOWN_COUNT;
                return CompletableFuture.completedFuture(0L);
              }
              List<String> locators = new ArrayList<>();
              while (reply.hasRemaining()) {
                locators.add(reply.readText().substring(FunctionCall.ENTRY_KEY_PREFIX.length()));
              }
              return PeerEntries.runTransfers(
                      locators, (format, key) -> repairEntry(state, format, key))
                  .thenApply(unused -> nextCursor);
            });
  }

  /** Looks first, because a repair makes the writes that are in progress in its slot repeat. */
  private CompletableFuture<Void> repairEntry(ReplicaState state, String format, String key) {
    return fetchEntries(
            state, new FunctionCall("fetch_entry").addAddress(format, key).addIdentifier(0))
        .thenCompose(
            entries ->
                canStore(state.fence(), format, entries)
                    ? target
                        .runOperation(
                            new FunctionCall("pin_absent_key").addAddress(format, key), fence -> {})
                        .thenCompose(
                            reply ->
                                reply.hasRemaining()
                                    ? storeEntry(state, format, key, reply.readOrder())
                                    : CompletableFuture.allOf())
                    : CompletableFuture.allOf());
  }

  /** The target may have applied, and then removed, a later write of at most {@code bound}. */
  private CompletableFuture<Void> storeEntry(
      ReplicaState state, String format, String key, WriteOrder bound) {
    long requestNanos = environment.getMonotonicNanos();
    return fetchEntries(
            state,
            new FunctionCall("revoke_and_fetch_entry").addAddress(format, key).addOrder(bound))
        .thenCompose(
            entries -> {
              FleetState fence = target.getKnownFence();
              if (!canStore(fence, format, entries)) {
                return CompletableFuture.allOf();
              }
              FunctionCall call =
                  new FunctionCall("store_missed_entry")
                      .addAddress(format, key)
                      .addIdentifier(state.incarnation())
                      .addOrder(bound);
              long elapsedNanos = environment.getMonotonicNanos() - requestNanos;
              return PeerEntries.sendEntry(
                      target, fence, call, format, entries.get(0), elapsedNanos)
                  .thenAccept(reply -> {});
            });
  }

  /** Like any write, the entry needs the write version. Otherwise it could follow a zero count. */
  private boolean canStore(FleetState fence, String format, List<CopiedEntry> entries) {
    CopiedEntry entry = entries.get(0);
    if (!entry.hasEnvelope()) {
      return false;
    }
    if (entries.stream().anyMatch(other -> other.getRevision() != entry.getRevision())) {
      // The write may still reach the other peer, which does not change the first one's count.
      if (entries.stream()
          .anyMatch(other -> WriteOrders.compareOrders(other.getOrder(), entry.getOrder()) < 0)) {
        checkedWriteCount = UNKNOWN_COUNT;
      }
      return false;
    }
    FormatState formatState = fence.getFormatsOrDefault(format, FormatState.getDefaultInstance());
    if (entry.getEnvelope().getVersion() != formatState.getWriteVersion()) {
      checkedWriteCount = UNKNOWN_COUNT;
      return false;
    }
    return true;
  }

  private CompletableFuture<List<CopiedEntry>> fetchEntries(ReplicaState state, FunctionCall call) {
    return Futures.collectResults(
        peers.stream()
            .map(peer -> PeerEntries.callPeer(peer, state, call).thenApply(PeerEntries::readEntry))
            .toList());
  }
}
