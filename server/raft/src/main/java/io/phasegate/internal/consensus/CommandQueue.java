package io.phasegate.internal.consensus;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.consensus.protocol.Attachment;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The commands of one group that wait for an entry. Thread-safe. */
final class CommandQueue<R> {
  private static final int MAX_COMMAND_BYTES = Limits.MAX_FRAME_BYTES / 2;
  private static final long MAX_PENDING_BYTES = 16 << 20;
  private static final int TARGET_ENTRY_BYTES = 512 << 10;
  private static final int MAX_STARVED_ENTRY_COUNT = 8;
  private static final int TARGET_BACKGROUND_BYTES = 32 << 10;

  /** The heap that a command takes besides its bytes, which also bounds the number of commands. */
  private static final int COMMAND_OVERHEAD_BYTES = 256;

  /** Leaves time for one more entry before a client's call times out. */
  private static final Duration MAX_FOREGROUND_WAIT = Duration.ofSeconds(8);

  /** The most that one entry adds to a wait, because the backlog of a pause is no overload. */
  private static final long MAX_ENTRY_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * A command whose bytes count as pending until it is completed or failed, exactly once.
   *
   * @param arrivalNanos the queue's {@code serviceNanos} at the command's arrival
   */
  record Proposal<R>(
      ByteString command,
      List<Attachment> attachments,
      Priority priority,
      CommandOrigin origin,
      CompletableFuture<R> result,
      PendingBytes limit,
      long arrivalNanos) {
    int countBytes() {
      return command.size() + attachments.stream().mapToInt(Attachment::getLength).sum();
    }

    Proposal<R> withoutResult() {
      return new Proposal<>(
          command, attachments, priority, origin, new CompletableFuture<>(), limit, arrivalNanos);
    }

    void complete(R value) {
      limit.releaseBytes(priority, origin, getHeapBytes(command));
      result.complete(value);
    }

    void fail(PhasegateException error) {
      limit.releaseBytes(priority, origin, getHeapBytes(command));
      result.completeExceptionally(error);
    }
  }

  private final HostResources host;
  private final PendingBytes pendingBytes;
  private final Map<Priority, FairQueue<Proposal<R>>> queues = new EnumMap<>(Priority.class);

  /** A clock that advances with each entry, by its duration up to {@link #MAX_ENTRY_NANOS}. */
  private long serviceNanos;

  private long lastEntryNanos;
  private int starvedEntryCount;
  private volatile boolean due;

  CommandQueue(int groupId, HostResources host) {
    this.host = host;
    this.lastEntryNanos = host.environment().getMonotonicNanos();
    this.pendingBytes =
        new PendingBytes("group=" + groupId, MAX_PENDING_BYTES, host.pendingBytes());
  }

  /** Queues {@code command}, or throws LIMIT_EXCEEDED or OVERLOADED. */
  CompletableFuture<R> addCommand(
      ByteString command, List<Attachment> attachments, Priority priority, CommandOrigin origin) {
    Limits.checkSize("commandBytes", command.size(), MAX_COMMAND_BYTES);
    boolean deferrable = host.commandOverlap().recordArrival(!host.pendingBytes().isEmpty());
    pendingBytes.reserveBytes(priority, origin, getHeapBytes(command));
    CompletableFuture<R> result = new CompletableFuture<>();
    synchronized (this) {
      FairQueue<Proposal<R>> queue =
          queues.computeIfAbsent(
              priority,
              key ->
                  new FairQueue<>(
                      TARGET_ENTRY_BYTES, Proposal::origin, proposal -> proposal.command().size()));
      queue.add(
          new Proposal<>(
              command, attachments, priority, origin, result, pendingBytes, serviceNanos));
      if (!deferrable || queue.size() > getMaxDeferredCount(priority)) {
        due = true;
      }
    }
    return result;
  }

  /** Returns whether any command is queued or awaits its commit. */
  boolean hasPendingCommands() {
    return !pendingBytes.isEmpty();
  }

  boolean hasBacklog() {
    return pendingBytes.getByteCount(Priority.FOREGROUND) > TARGET_ENTRY_BYTES;
  }

  boolean isCongested(CommandOrigin origin) {
    return pendingBytes.isCongested(origin);
  }

  /** Returns whether the queued commands need an entry now, and are not deferred. */
  boolean isDue() {
    return due;
  }

  /** Ends the deferral of the queued commands, and returns whether there are any. */
  synchronized boolean markDue() {
    due = queues.values().stream().anyMatch(queue -> !queue.isEmpty());
    return due;
  }

  /**
   * Removes the commands for one entry, in priority order. Refuses the foreground commands that
   * have waited too long, because the byte limit does not bound the wait on a slow shard.
   */
  List<Proposal<R>> takeBatch() {
    for (Proposal<R> proposal : takeOverdueCommands()) {
      proposal.fail(
          new PhasegateException(
              ErrorCode.OVERLOADED,
              "earlier commands have delayed this one beyond maxWait=" + MAX_FOREGROUND_WAIT));
    }
    return takeNextCommands();
  }

  private synchronized List<Proposal<R>> takeOverdueCommands() {
    long nowNanos = host.environment().getMonotonicNanos();
    serviceNanos += Math.min(nowNanos - lastEntryNanos, MAX_ENTRY_NANOS);
    lastEntryNanos = nowNanos;
    FairQueue<Proposal<R>> queue = queues.get(Priority.FOREGROUND);
    return queue == null
        ? List.of()
        : queue.removeOldest(
            proposal -> serviceNanos - proposal.arrivalNanos() > MAX_FOREGROUND_WAIT.toNanos());
  }

  private synchronized List<Proposal<R>> takeNextCommands() {
    List<Proposal<R>> batch = new ArrayList<>();
    int byteCount = 0;
    for (Map.Entry<Priority, FairQueue<Proposal<R>>> entry : queues.entrySet()) {
      FairQueue<Proposal<R>> queue = entry.getValue();
      while (!queue.isEmpty() && byteCount < getTargetBytes(batch, entry.getKey())) {
        Proposal<R> proposal = queue.remove();
        batch.add(proposal);
        byteCount += proposal.command().size();
      }
    }
    addStarvedCommand(batch);
    markDue();
    return batch;
  }

  /** Keeps a change moving while foreground commands fill every entry. */
  private void addStarvedCommand(List<Proposal<R>> batch) {
    FairQueue<Proposal<R>> background = queues.get(Priority.BACKGROUND);
    if (background == null || background.isEmpty() || endsWithBackgroundCommand(batch)) {
      starvedEntryCount = 0;
    } else if (++starvedEntryCount == MAX_STARVED_ENTRY_COUNT) {
      starvedEntryCount = 0;
      batch.add(background.remove());
    }
  }

  private boolean endsWithBackgroundCommand(List<Proposal<R>> batch) {
    return !batch.isEmpty() && batch.get(batch.size() - 1).priority() == Priority.BACKGROUND;
  }

  /** Fails the queued commands, none of which has had an effect. */
  void refuseCommands(PhasegateException refusal) {
    List<Proposal<R>> proposals = new ArrayList<>();
    synchronized (this) {
      queues.values().forEach(queue -> proposals.addAll(queue.removeOldest(proposal -> true)));
      queues.clear();
    }
    proposals.forEach(proposal -> proposal.fail(refusal));
  }

  /**
   * Keeps an entry with foreground commands short. The next background command skips one such
   * entry, whose commands have been deferred already. Those of the following entry have only just
   * arrived.
   */
  private int getTargetBytes(List<Proposal<R>> batch, Priority nextPriority) {
    if (nextPriority != Priority.BACKGROUND
        || batch.isEmpty()
        || batch.get(0).priority() == Priority.BACKGROUND) {
      return TARGET_ENTRY_BYTES;
    }
    if (starvedEntryCount == 0) {
      return 0;
    }
    return endsWithBackgroundCommand(batch) ? TARGET_BACKGROUND_BYTES : TARGET_ENTRY_BYTES;
  }

  private static int getMaxDeferredCount(Priority priority) {
    return switch (priority) {
      case CONTROL -> 0;
      case FOREGROUND -> 32;
      case BACKGROUND -> 2;
    };
  }

  private static int getHeapBytes(ByteString command) {
    return command.size() + COMMAND_OVERHEAD_BYTES;
  }
}
