package io.phasegate.internal.redis;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.CopiedEntry;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Copies the cache-only entries of its peers to a started server. Every peer must report a key,
 * because any one of them may have acknowledged its last write together with the server's earlier
 * incarnation. Thread-safe.
 */
final class EntryCopier {
  private static final Duration PASS_INTERVAL = Duration.ofSeconds(2);
  private static final Duration START_CHECK_TIMEOUT = Duration.ofMillis(500);

  /** What a peer knows about cache-only entries. */
  private enum PeerMemory {
    LOST,
    UNWRITTEN,
    MAY_HOLD_ENTRIES
  }

  private final Environment environment;
  private final FencedReplica target;
  private final List<FencedReplica> peers;

  private boolean running;
  private long incarnation;
  private int peerIndex;
  private long cursor;
  private boolean hasUnconvertedEntry;
  private String delayReason = "";

  EntryCopier(Environment environment, FencedReplica target, List<FencedReplica> replicas) {
    this.environment = environment;
    this.target = target;
    this.peers = replicas.stream().filter(replica -> !replica.equals(target)).toList();
  }

  synchronized String describeProgress() {
    return "cache server=%s is copying the entries of its peers%s"
        .formatted(target.getAddress(), delayReason);
  }

  /** Continues at the page that failed, if the target with {@code state} needs entries. */
  synchronized void resumeCopying(ReplicaState state) {
    if (running || !state.copying()) {
      return;
    }
    if (incarnation != state.incarnation()) {
      incarnation = state.incarnation();
      delayReason = "";
      startPass();
    }
    running = true;
    copyNextPage(state);
  }

  private void startPass() {
    peerIndex = 0;
    cursor = 0;
    hasUnconvertedEntry = false;
  }

  private void copyNextPage(ReplicaState state) {
    if (peerIndex < peers.size()) {
      callPeer(
              peers.get(peerIndex),
              state,
              new FunctionCall("list_copy_keys")
                  .addText(FunctionCall.ENTRY_KEY_PREFIX + "*")
                  .addNumber(cursor)
                  .addNumber(EntryScans.PAGE_SIZE))
          .thenApply(reply -> EntryScans.parsePage(FunctionCall.ENTRY_KEY_PREFIX, reply))
          .thenCompose(
              page ->
                  updateRefusal(
                          state,
                          !page.entries().stream().allMatch(EntryScans.ListedEntry::tableBacked))
                      .thenCompose(unused -> copyEntries(state, page))
                      .thenApply(unused -> page.nextCursor()))
          .exceptionallyCompose(
              error ->
                  updateRefusal(state, /* hasFoundEntry= */ false)
                      .thenCompose(unused -> CompletableFuture.failedFuture(error)))
          .whenComplete(
              (nextCursor, error) -> {
                if (error == null) {
                  advanceCursor(state, nextCursor);
                } else {
                  stopCopying(", which failed: " + PhasegateException.from(error).getMessage());
                }
              });
    } else if (hasUnconvertedEntry) {
      String reason = ", and waits for the backfill to convert some of them";
      delayReason = reason;
      startPass();
      environment.schedule(PASS_INTERVAL, () -> stopCopying(reason));
    } else {
      target
          .runOperation(new FunctionCall("finish_copy").addIdentifier(incarnation), fence -> {})
          .whenComplete((reply, error) -> stopCopying(""));
    }
  }

  /** Returns whether the target must refuse absent keys from its start. */
  CompletableFuture<Boolean> checkPeersAtStart() {
    return mayPeersHoldEntries(/* hasFoundEntry= */ false)
        .applyToEither(
            Futures.createDelay(environment, START_CHECK_TIMEOUT).thenApply(unused -> true),
            Function.identity());
  }

  /** Keeps the target from forming a majority for a miss. */
  private CompletableFuture<?> updateRefusal(ReplicaState state, boolean hasFoundEntry) {
    return mayPeersHoldEntries(hasFoundEntry).thenCompose(flag -> setAwaitsCopies(state, flag));
  }

  /** False if a peer has lost its memory too, because the remaining server is no majority. */
  private CompletableFuture<Boolean> mayPeersHoldEntries(boolean hasFoundEntry) {
    return Futures.collectResults(peers.stream().map(EntryCopier::inspectPeer).toList())
        .thenApply(
            memories ->
                !memories.contains(PeerMemory.LOST)
                    && (hasFoundEntry || memories.contains(PeerMemory.MAY_HOLD_ENTRIES)));
  }

  /** A peer that does not answer may be the only holder of any entry. */
  private static CompletableFuture<PeerMemory> inspectPeer(FencedReplica peer) {
    return peer.findState()
        .thenApply(
            found ->
                found
                    .filter(state -> !state.copying())
                    .map(
                        state ->
                            state.writeCount() > 0
                                ? PeerMemory.MAY_HOLD_ENTRIES
                                : PeerMemory.UNWRITTEN)
                    .orElse(PeerMemory.LOST))
        .exceptionally(error -> PeerMemory.MAY_HOLD_ENTRIES);
  }

  private CompletableFuture<FunctionReply> setAwaitsCopies(ReplicaState state, boolean flag) {
    return target.runOperation(
        new FunctionCall("set_awaits_copies").addIdentifier(state.incarnation()).addFlag(flag),
        fence -> {});
  }

  private synchronized void advanceCursor(ReplicaState state, long nextCursor) {
    cursor = nextCursor;
    peerIndex += nextCursor == 0 ? 1 : 0;
    copyNextPage(state);
  }

  private synchronized void stopCopying(String reason) {
    running = false;
    delayReason = reason;
  }

  private synchronized void recordUnconvertedEntry() {
    hasUnconvertedEntry = true;
  }

  private CompletableFuture<?> copyEntries(ReplicaState state, EntryScans.Page page) {
    return PeerEntries.runTransfers(
        page.entries().stream()
            .filter(entry -> !entry.tableBacked())
            .map(entry -> entry.locator().toStringUtf8())
            .toList(),
        (format, key) -> copyEntry(state, format, key));
  }

  /** Completes with whether it sent an entry to the target. */
  private CompletableFuture<Boolean> copyEntry(ReplicaState state, String format, String key) {
    return target
        .runOperation(new FunctionCall("needs_copy").addKey(format, key), fence -> {})
        .thenCompose(
            reply -> {
              if (!reply.readFlag()) {
                return CompletableFuture.completedFuture(false);
              }
              long requestNanos = environment.getMonotonicNanos();
              return Futures.collectResults(
                      peers.stream().map(peer -> fetchEntry(peer, state, format, key)).toList())
                  .thenCompose(replies -> storeEntry(state, format, key, replies, requestNanos));
            });
  }

  private CompletableFuture<Boolean> storeEntry(
      ReplicaState state, String format, String key, List<CopiedEntry> replies, long requestNanos) {
    FleetState fence = target.getKnownFence();
    FormatState formatState = fence.getFormatsOrDefault(format, FormatState.getDefaultInstance());
    Optional<CopiedEntry> current = CopyRules.findCurrentEntry(replies, formatState);
    if (current.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    CopiedEntry entry = current.get();
    // Like any write, a copy has the write version. Otherwise it could follow a count of zero.
    if (entry.hasEnvelope() && entry.getEnvelope().getVersion() != formatState.getWriteVersion()) {
      recordUnconvertedEntry();
      return CompletableFuture.completedFuture(false);
    }
    FunctionCall call =
        new FunctionCall("store_copy").addAddress(format, key).addIdentifier(state.incarnation());
    return PeerEntries.sendEntry(
            target, fence, call, format, entry, environment.getMonotonicNanos() - requestNanos)
        .thenApply(reply -> true);
  }

  private static CompletableFuture<CopiedEntry> fetchEntry(
      FencedReplica peer, ReplicaState state, String format, String key) {
    return callPeer(peer, state, new FunctionCall("fetch_entry").addAddress(format, key))
        .thenApply(PeerEntries::readEntry);
  }

  private static CompletableFuture<FunctionReply> callPeer(
      FencedReplica peer, ReplicaState state, FunctionCall call) {
    return PeerEntries.callPeer(peer, state, call.addIdentifier(state.startNumber()));
  }
}
