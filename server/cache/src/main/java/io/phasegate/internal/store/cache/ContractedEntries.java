package io.phasegate.internal.store.cache;

import io.phasegate.internal.runtime.Futures;
import io.phasegate.internal.store.cache.StoredEntry.Field;
import io.phasegate.protocol.CopiedEntries;
import io.phasegate.protocol.CopiedEntry;
import io.phasegate.protocol.FormatState;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * Gives a replica that was excluded from a contract the conversions of its peers. Evicting its
 * entries instead would make the next restart of a peer lose them. The backfill scans again while
 * any remain, so a failure needs no retry. Thread-safe.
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

  void replaceEntries(List<EntryKey> keys) {
    if (!fetchPermits.tryAcquire()) {
      return;
    }
    Futures.collectResults(
            peerFetcher.apply(keys).stream()
                .map(call -> call.exceptionally(error -> CopiedEntries.getDefaultInstance()))
                .toList())
        .thenAccept(
            responses -> {
              for (int index = 0; index < keys.size(); index++) {
                replaceEntry(keys.get(index), responses, index);
              }
            })
        .whenComplete((unused, error) -> fetchPermits.release());
  }

  /** Evicts the entry only if every peer has answered without its conversion. */
  private void replaceEntry(EntryKey key, List<CopiedEntries> responses, int index) {
    List<CopiedEntry> copies =
        responses.stream()
            .filter(response -> index < response.getEntriesCount())
            .map(response -> response.getEntries(index))
            .toList();
    Segment segment = memory.getSegment(key);
    synchronized (segment) {
      List<Integer> liveVersions =
          fence
              .getFence()
              .getFormatsOrDefault(key.format(), FormatState.getDefaultInstance())
              .getLiveVersionsList();
      StoredEntry entry = segment.findEntry(key, memory.getElapsedNanos());
      if (entry == null || entry.isTombstone() || liveVersions.contains(entry.getVersion())) {
        return;
      }
      Optional<CopiedEntry> converted =
          copies.stream()
              .filter(copy -> copy.getRevision() == entry.getField(Field.REVISION))
              .filter(copy -> liveVersions.contains(copy.getEnvelope().getVersion()))
              .findFirst();
      if (converted.isPresent()) {
        segment.replaceEnvelope(key, entry, converted.get().getEnvelope());
      } else if (copies.size() == responses.size()) {
        segment.evictEntry(entry);
      }
    }
  }
}
