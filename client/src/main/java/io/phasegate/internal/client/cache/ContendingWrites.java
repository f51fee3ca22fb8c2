package io.phasegate.internal.client.cache;

import io.phasegate.protocol.EntryCommand;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Selects one of a session's repeatedly refused writes for each key and writer version. Its success
 * completes the others, whose reservations would only preempt further writers. Thread-safe.
 */
final class ContendingWrites {
  private final Map<EntryCommand, CompletableFuture<?>> completions = new ConcurrentHashMap<>();

  /**
   * Returns the end of the selected write, or null if the caller is now selected until {@code
   * completion}.
   */
  @Nullable CompletableFuture<?> selectIfAbsent(
      EntryCommand reservation, CompletableFuture<?> completion) {
    EntryCommand writeId =
        reservation.toBuilder().clearOrder().clearPriority().clearRevokedSequence().build();
    CompletableFuture<Void> released = new CompletableFuture<>();
    CompletableFuture<?> selected = completions.putIfAbsent(writeId, released);
    if (selected == null) {
      completion.thenRun(
          () -> {
            completions.remove(writeId);
            released.complete(null);
          });
    }
    return selected;
  }
}
