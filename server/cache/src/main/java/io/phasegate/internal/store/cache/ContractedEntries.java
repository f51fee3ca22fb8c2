package io.phasegate.internal.store.cache;

import io.phasegate.internal.runtime.Futures;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.internal.store.cache.StoredEntry.Field;
import io.phasegate.protocol.CopiedEntries;
import io.phasegate.protocol.CopiedEntry;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives a replica that was excluded from a contract the conversions of its peers. Evicting its
 * entries instead would make the next restart of a peer lose them. {@link ContractedEntrySweeper}
 * scans again while any remain, so a failure needs no retry. Thread-safe.
 */
final class ContractedEntries {
  private static final int MAX_PENDING_FETCH_COUNT = 16;

  private final ReplicaMemory memory;
  private final ReplicaFence fence;
  private final Function<List<EntryKey>, List<CompletableFuture<CopiedEntries>>> peerFetcher;
  private final Semaphore fetchPermits = new Semaphore(MAX_PENDING_FETCH_COUNT);

  ContractedEntries(
      ReplicaMemory memory,
      ReplicaFence fence,
      Function<List<EntryKey>, List<CompletableFuture<CopiedEntries>>> peerFetcher) {
    this.memory = memory;
    this.fence = fence;
    this.peerFetcher = peerFetcher;
  }

  static List<Integer> getLiveVersions(FleetState state, String format) {
    return state
        .getFormatsOrDefault(format, FormatState.getDefaultInstance())
        .getLiveVersionsList();
  }

  /** Like {@link #replaceEntries}, but does nothing while too many fetches are pending. */
  void tryReplaceEntries(List<EntryKey> keys) {
    if (fetchPermits.tryAcquire()) {
      replaceEntries(keys).whenComplete((unused, error) -> fetchPermits.release());
    }
  }

  /** Completes once every peer has answered or failed, or one has had every conversion. */
  CompletableFuture<?> replaceEntries(List<EntryKey> keys) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    List<CompletableFuture<CopiedEntries>> calls =
        peerFetcher.apply(keys).stream()
            .map(call -> call.exceptionally(error -> CopiedEntries.getDefaultInstance()))
            .map(
                call ->
                    call.thenApply(
                        response -> {
                          if (applyConversions(keys, response)) {
                            end.complete(null);
                          }
                          return response;
                        }))
            .toList();
    return CompletableFuture.anyOf(
        end,
        Futures.collectResults(calls)
            .thenAccept(
                responses -> {
                  for (int index = 0; index < keys.size(); index++) {
                    evictIfUnconverted(keys.get(index), responses, index);
                  }
                }));
  }

  /** Returns whether none of {@code keys} has an entry of a contracted version any more. */
  private boolean applyConversions(List<EntryKey> keys, CopiedEntries response) {
    boolean isComplete = response.getEntriesCount() == keys.size();
    for (int index = 0; index < response.getEntriesCount(); index++) {
      EntryKey key = keys.get(index);
      CopiedEntry copy = response.getEntries(index);
      Segment segment = memory.getSegment(key);
      synchronized (segment) {
        StoredEntry entry = findContractedEntry(segment, key);
        if (entry == null) {
          continue;
        }
        if (copy.getRevision() == entry.getField(Field.REVISION)
            && isLive(key, copy.getEnvelope().getVersion())) {
          segment.replaceEnvelope(key, entry, copy.getEnvelope());
        } else {
          isComplete = false;
        }
      }
    }
    return isComplete;
  }

  /**
   * Evicts the entry only if a peer holds a later write, or every peer has answered without its
   * conversion. A higher version is a conversion that this replica's fence does not show yet.
   */
  private void evictIfUnconverted(EntryKey key, List<CopiedEntries> responses, int index) {
    List<CopiedEntry> copies =
        responses.stream()
            .filter(response -> index < response.getEntriesCount())
            .map(response -> response.getEntries(index))
            .toList();
    Segment segment = memory.getSegment(key);
    synchronized (segment) {
      StoredEntry entry = findContractedEntry(segment, key);
      if (entry == null
          || copies.stream()
              .anyMatch(
                  copy ->
                      copy.getRevision() == entry.getField(Field.REVISION)
                          && copy.getEnvelope().getVersion() > entry.getVersion())) {
        return;
      }
      if (copies.size() == responses.size()
          || copies.stream()
              .anyMatch(
                  copy ->
                      copy.getRevision() != 0
                          && WriteOrders.compareOrders(copy.getOrder(), entry.getOrder()) > 0)) {
        segment.evictEntry(entry);
      }
    }
  }

  private @Nullable StoredEntry findContractedEntry(Segment segment, EntryKey key) {
    StoredEntry entry = segment.findEntry(key, memory.getElapsedNanos());
    return entry == null || entry.isTombstone() || isLive(key, entry.getVersion()) ? null : entry;
  }

  private boolean isLive(EntryKey key, int version) {
    return getLiveVersions(fence.getFence(), key.format()).contains(version);
  }
}
