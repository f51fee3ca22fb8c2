package io.phasegate.internal.client.cache;

import io.phasegate.protocol.EntryCommand;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Once a write is refused, runs one of a session's writes at a time for that key and writer
 * version. Its success completes the others, whose reservations would only preempt further writers.
 * Thread-safe.
 */
final class ContendingWrites {
  /** The period in which one write runs. */
  private static final class Turn {
    final CompletableFuture<Void> end = new CompletableFuture<>();

    /** The revision of the write that runs next, and replaces all that began in this turn. */
    @Nullable CompletableFuture<Long> nextRevision;
  }

  private final Map<EntryCommand, Turn> turns = new ConcurrentHashMap<>();

  /**
   * Returns the end of the selected write, or null if the caller is now selected until {@link
   * #releaseSelection}.
   */
  synchronized @Nullable CompletableFuture<?> selectIfAbsent(EntryCommand.Builder reservation) {
    Turn turn = turns.putIfAbsent(createWriteId(reservation), new Turn());
    return turn == null ? null : turn.end;
  }

  /**
   * Returns null if no write is selected. Otherwise returns the result of a write that starts after
   * this call.
   *
   * @param starter called if the caller is selected as that write
   */
  @Nullable CompletableFuture<Long> joinNextWrite(
      EntryCommand.Builder reservation, Supplier<CompletableFuture<Long>> starter) {
    if (turns.isEmpty()) {
      return null;
    }
    EntryCommand writeId = createWriteId(reservation);
    synchronized (this) {
      Turn turn = turns.get(writeId);
      if (turn == null) {
        return null;
      }
      if (turn.nextRevision == null) {
        turn.nextRevision = turn.end.thenCompose(unused -> starter.get());
      }
      return turn.nextRevision;
    }
  }

  void releaseSelection(EntryCommand.Builder reservation) {
    EntryCommand writeId = createWriteId(reservation);
    Turn turn;
    synchronized (this) {
      turn = Objects.requireNonNull(turns.remove(writeId));
      if (turn.nextRevision != null) {
        turns.put(writeId, new Turn());
      }
    }
    turn.end.complete(null);
  }

  private static EntryCommand createWriteId(EntryCommand.Builder reservation) {
    return reservation.clone().clearOrder().clearPriority().clearRevokedSequence().build();
  }
}
