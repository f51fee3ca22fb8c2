package io.phasegate.internal.client.cache;

import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Runs one {@link EntrySettlement} at a time for equal READ commands. Otherwise every caller of a
 * hot key repeats its write, and slow replicas get more load the slower they are. Thread-safe.
 */
final class SharedSettlements {
  private static final int MAX_JOIN_COUNT = 3;

  private final Map<EntryCommand, CompletableFuture<Optional<EntryReply>>> results =
      new ConcurrentHashMap<>();

  /** Completes like {@link EntrySettlement#readChosenEntry}. */
  CompletableFuture<Optional<EntryReply>> readChosenEntry(EntrySettlement settlement) {
    CompletableFuture<Optional<EntryReply>> earlier = results.get(settlement.read);
    if (earlier == null) {
      return joinOrStart(settlement, 1);
    }
    // The earlier settlement may have found its miss before the caller's operation began.
    return earlier.thenCompose(
        chosen ->
            chosen.filter(settlement::isRecentEnough).isPresent()
                ? earlier
                : joinOrStart(settlement, 1));
  }

  private CompletableFuture<Optional<EntryReply>> joinOrStart(
      EntrySettlement settlement, int joinCount) {
    if (joinCount > MAX_JOIN_COUNT) {
      return settlement.readChosenEntry();
    }
    CompletableFuture<Optional<EntryReply>> result = new CompletableFuture<>();
    CompletableFuture<Optional<EntryReply>> running = results.putIfAbsent(settlement.read, result);
    if (running != null) {
      return running.thenCompose(
          chosen ->
              chosen.stream().allMatch(settlement::isRecentEnough)
                  ? running
                  : joinOrStart(settlement, joinCount + 1));
    }
    settlement
        .readChosenEntry()
        .handle(
            (chosen, error) -> {
              results.remove(settlement.read);
              return error == null ? result.complete(chosen) : result.completeExceptionally(error);
            });
    return result;
  }
}
