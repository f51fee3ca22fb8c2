package io.phasegate.internal.client.cache;

import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Once a write is refused, runs one of a session's writes at a time for that key and writer
 * version. Its success completes the others, whose reservations would only preempt further writers.
 * Thread-safe.
 */
final class ContendingWrites {
  private final Map<EntryCommand, CompletableFuture<EntryReply>> endsByWriteId =
      new ConcurrentHashMap<>();

  /**
   * Returns the entry with which the selected write ends, or null if the caller is now selected
   * until {@link #releaseSelection}.
   */
  @Nullable CompletableFuture<EntryReply> selectIfAbsent(EntryCommand.Builder reservation) {
    return endsByWriteId.putIfAbsent(createWriteId(reservation), new CompletableFuture<>());
  }

  void releaseSelection(EntryCommand.Builder reservation, EntryReply finalEntry) {
    Objects.requireNonNull(endsByWriteId.remove(createWriteId(reservation))).complete(finalEntry);
  }

  private static EntryCommand createWriteId(EntryCommand.Builder reservation) {
    return reservation
        .clone()
        .clearOrder()
        .clearPriority()
        .clearRevokedSequence()
        .clearMinJoinableSequence()
        .build();
  }
}
