package io.phasegate.client.cache;

import io.phasegate.protocol.EntryCommand;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends acknowledged writes again, a few at a time. A replica that resumes after a pause refuses
 * thousands at once, which must not delay the application's commands. Thread-safe.
 */
final class RepairQueue {
  private static final int MAX_UNANSWERED_COUNT = 32;
  private static final int MAX_QUEUED_BYTES = 4 << 20;

  private final Function<EntryCommand, CompletableFuture<?>> sender;
  private final Deque<EntryCommand> commands = new ArrayDeque<>();
  private int queuedBytes;
  private int unansweredCount;
  private volatile long currentEpoch;

  RepairQueue(Function<EntryCommand, CompletableFuture<?>> sender) {
    this.sender = sender;
  }

  /** Drops the repairs of epochs below {@code epoch}, which the next fence would refuse. */
  void raiseEpoch(long epoch) {
    if (epoch > currentEpoch) {
      synchronized (this) {
        currentEpoch = Math.max(currentEpoch, epoch);
        clearCommands();
      }
    }
  }

  /** Sends {@code command} in its turn, unless its epoch has passed or the queue is full. */
  void addCommand(EntryCommand command) {
    synchronized (this) {
      if (command.getHeader().getEpoch() < currentEpoch) {
        return;
      }
      if (unansweredCount == MAX_UNANSWERED_COUNT) {
        if (queuedBytes < MAX_QUEUED_BYTES) {
          commands.add(command);
          queuedBytes += command.getSerializedSize();
        }
        return;
      }
      unansweredCount++;
    }
    sendCommand(command);
  }

  private void clearCommands() {
    commands.clear();
    queuedBytes = 0;
  }

  private void sendCommand(EntryCommand command) {
    sender
        .apply(command)
        .whenComplete(
            (replies, error) -> takeNextCommand(error != null).ifPresent(this::sendCommand));
  }

  private synchronized Optional<EntryCommand> takeNextCommand(boolean previousFailed) {
    // Without a majority, or after a new fence, the queued commands would fail as well.
    if (previousFailed) {
      clearCommands();
    }
    EntryCommand next = commands.poll();
    if (next == null) {
      unansweredCount--;
    } else {
      queuedBytes -= next.getSerializedSize();
    }
    return Optional.ofNullable(next);
  }
}
