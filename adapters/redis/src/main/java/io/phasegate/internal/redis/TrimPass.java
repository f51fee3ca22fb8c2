package io.phasegate.internal.redis;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.WriteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/**
 * Drops a server's old history records, without hiding a write that it has missed.
 *
 * <ol>
 *   <li>The target names the new bound of each slot.
 *   <li>The peer refuses the writes up to those bounds, so the target can miss no further one.
 *   <li>A scan of the peer finds the entries that the target has missed.
 *   <li>The target raises its bounds, and keeps a record for each of those keys.
 * </ol>
 */
final class TrimPass {
  private static final int SLOT_PAGE_SIZE = 32;
  private static final int KEY_PAGE_SIZE = 200;
  private static final Duration PAGE_INTERVAL = Duration.ofMillis(10);

  /**
   * A quarter of the length at which a slot refuses writes. From then on the scan does not pause.
   */
  private static final int URGENT_RECORD_COUNT = 256;

  /** Two servers that have applied one write report TTLs that differ by less than this. */
  private static final long TTL_TOLERANCE_MILLIS = 1_000;

  private final Environment environment;
  private final FencedReplica target;
  private final ReplicaState state;
  private final FencedReplica peer;
  private final Map<Integer, WriteOrder> boundsBySlot = new ConcurrentHashMap<>();
  private final Map<Integer, ByteString> missedDigestsBySlot = new ConcurrentHashMap<>();

  TrimPass(Environment environment, FencedReplica target, ReplicaState state, FencedReplica peer) {
    this.environment = environment;
    this.target = target;
    this.state = state;
    this.peer = peer;
  }

  /** Fails if the peer lacks entries, because it still copies or has restarted during the pass. */
  CompletableFuture<Void> trimHistory() {
    return loadPeerIncarnation()
        .thenCompose(
            incarnation ->
                runSlotPages(0, this::revokeWrites)
                    .thenCompose(unused -> scanPeer(0))
                    .thenCompose(unused -> loadPeerIncarnation())
                    .thenAccept(current -> checkPeer(current.equals(incarnation))))
        .thenCompose(unused -> runSlotPages(0, this::trimSlots));
  }

  private CompletableFuture<Long> loadPeerIncarnation() {
    return peer.loadState()
        .thenApply(
            peerState -> {
              checkPeer(!peerState.copying());
              return peerState.incarnation();
            });
  }

  private void checkPeer(boolean hasAllEntries) {
    if (!hasAllEntries) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE, "cache server=" + peer.getAddress() + " has restarted");
    }
  }

  private static CompletableFuture<Void> runSlotPages(
      int firstSlot, IntFunction<CompletableFuture<?>> pageAction) {
    return firstSlot == FunctionCall.SLOT_COUNT
        ? CompletableFuture.allOf()
        : pageAction
            .apply(firstSlot)
            .thenCompose(unused -> runSlotPages(firstSlot + SLOT_PAGE_SIZE, pageAction));
  }

  private CompletableFuture<?> revokeWrites(int firstSlot) {
    return target
        .runOperation(
            new FunctionCall("list_trim_bounds")
                .addNumber(firstSlot)
                .addNumber((long) firstSlot + SLOT_PAGE_SIZE),
            fence -> {})
        .thenCompose(
            reply -> {
              List<FunctionCall> calls = new ArrayList<>();
              while (reply.hasRemaining()) {
                FunctionReply element = reply.readArray();
                int slot = (int) element.readNumber();
                WriteOrder bound = element.readOrder();
                boundsBySlot.put(slot, bound);
                calls.add(new FunctionCall("revoke_writes").addNumber(slot).addOrder(bound));
              }
              return runCalls(peer, calls);
            });
  }

  private CompletableFuture<Void> scanPeer(long cursor) {
    return PeerEntries.callPeer(
            peer,
            state,
            new FunctionCall("list_key_ttls")
                .addText(FunctionCall.ENTRY_KEY_PREFIX + "*")
                .addNumber(cursor)
                .addNumber(KEY_PAGE_SIZE))
        .thenCompose(
            page -> {
              long nextCursor = page.readNumber();
              FunctionCall call = new FunctionCall("find_expiring_keys");
              while (page.hasRemaining()) {
                FunctionReply element = page.readArray();
                call.addBytes(element.readBytes())
                    .addNumber(Math.max(0, element.readNumber() - TTL_TOLERANCE_MILLIS));
              }
              return target
                  .runOperation(call, fence -> {})
                  .thenCompose(reply -> finishPage(reply, nextCursor));
            });
  }

  private CompletableFuture<Void> finishPage(FunctionReply reply, long nextCursor) {
    if (reply.readFlag()) {
      // The target evicts, so it drops records by itself.
      return CompletableFuture.allOf();
    }
    Duration interval = reply.readNumber() < URGENT_RECORD_COUNT ? PAGE_INTERVAL : Duration.ZERO;
    List<String> keys = new ArrayList<>();
    while (reply.hasRemaining()) {
      keys.add(reply.readText());
    }
    keys.removeIf(key -> !boundsBySlot.containsKey(computeSlot(key)));
    return runCalls(
            peer,
            keys.stream().map(key -> new FunctionCall("get_value_order").addText(key)).toList())
        .thenCompose(orders -> findMissedWrites(keys, orders))
        .thenCompose(unused -> Futures.createDelay(environment, interval))
        .thenCompose(unused -> nextCursor == 0 ? CompletableFuture.allOf() : scanPeer(nextCursor));
  }

  private CompletableFuture<Void> findMissedWrites(List<String> keys, List<FunctionReply> orders) {
    List<Integer> slots = new ArrayList<>();
    List<FunctionCall> calls = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      if (orders.get(index).hasRemaining()) {
        int slot = computeSlot(keys.get(index));
        slots.add(slot);
        calls.add(
            new FunctionCall("find_missed_digest")
                .addText(keys.get(index))
                .addNumber(slot)
                .addOrder(orders.get(index).readOrder()));
      }
    }
    return runCalls(target, calls)
        .thenAccept(
            digests -> {
              for (int index = 0; index < slots.size(); index++) {
                if (digests.get(index).hasRemaining()) {
                  missedDigestsBySlot.merge(
                      slots.get(index), digests.get(index).readBytes(), ByteString::concat);
                }
              }
            });
  }

  private CompletableFuture<?> trimSlots(int firstSlot) {
    List<FunctionCall> calls = new ArrayList<>();
    for (int slot = firstSlot; slot < firstSlot + SLOT_PAGE_SIZE; slot++) {
      WriteOrder bound = boundsBySlot.get(slot);
      if (bound != null) {
        calls.add(
            new FunctionCall("trim_history")
                .addIdentifier(state.incarnation())
                .addNumber(slot)
                .addOrder(bound)
                .addBytes(missedDigestsBySlot.getOrDefault(slot, ByteString.EMPTY)));
      }
    }
    return runCalls(target, calls);
  }

  private CompletableFuture<List<FunctionReply>> runCalls(
      FencedReplica server, List<FunctionCall> calls) {
    return Futures.collectResults(
        server.runOperations(
            calls.stream()
                .map(call -> PeerEntries.requireSameCache(server, state, call))
                .toList()));
  }

  private static int computeSlot(String key) {
    return FunctionCall.computeSlot(key.substring(FunctionCall.ENTRY_KEY_PREFIX.length()));
  }
}
