package io.phasegate.consensus;

import com.google.protobuf.ByteString;
import io.phasegate.core.Limits;
import io.phasegate.core.PhasegateException;
import io.phasegate.rpc.Priority;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** The commands of one group that wait for an entry. Thread-safe. */
final class CommandQueue<R> {
  private static final int MAX_COMMAND_BYTES = Limits.MAX_FRAME_BYTES / 2;
  private static final long MAX_PENDING_BYTES = 16 << 20;
  private static final int TARGET_ENTRY_BYTES = 512 << 10;
  private static final int MAX_STARVED_ENTRY_COUNT = 8;
  private static final int TARGET_BACKGROUND_BYTES = 32 << 10;

  /** With this many foreground commands, an entry gains little by waiting for more. */
  private static final int FULL_BATCH_COUNT = 16;

  /** The heap that a command takes besides its bytes, which also bounds the number of commands. */
  private static final int COMMAND_OVERHEAD_BYTES = 256;

  /** A command whose bytes count as pending until it is completed or failed, exactly once. */
  record Proposal<R>(
      ByteString command, Priority priority, CompletableFuture<R> result, PendingBytes limit) {
    void complete(R value) {
      limit.releaseBytes(priority, getHeapBytes(command));
      result.complete(value);
    }

    void fail(PhasegateException error) {
      limit.releaseBytes(priority, getHeapBytes(command));
      result.completeExceptionally(error);
    }
  }

  private final PendingBytes pendingBytes;
  private final Map<Priority, Queue<Proposal<R>>> queues = new EnumMap<>(Priority.class);
  private int starvedEntryCount;

  CommandQueue(int groupId, PendingBytes hostPendingBytes) {
    this.pendingBytes = new PendingBytes("group=" + groupId, MAX_PENDING_BYTES, hostPendingBytes);
  }

  /** Queues {@code command}, or throws LIMIT_EXCEEDED or OVERLOADED. */
  CompletableFuture<R> addCommand(ByteString command, Priority priority) {
    Limits.checkSize("commandBytes", command.size(), MAX_COMMAND_BYTES);
    pendingBytes.reserveBytes(priority, getHeapBytes(command));
    CompletableFuture<R> result = new CompletableFuture<>();
    Proposal<R> proposal = new Proposal<>(command, priority, result, pendingBytes);
    synchronized (this) {
      queues.computeIfAbsent(priority, key -> new ArrayDeque<>()).add(proposal);
    }
    return result;
  }

  /** Returns whether any command is queued or awaits its commit. */
  boolean hasPendingCommands() {
    return !pendingBytes.isEmpty();
  }

  synchronized EntryPacer.Urgency getUrgency() {
    EntryPacer.Urgency urgency = EntryPacer.Urgency.NONE;
    for (Map.Entry<Priority, Queue<Proposal<R>>> queue : queues.entrySet()) {
      int count = queue.getValue().size();
      if (count >= (queue.getKey() == Priority.FOREGROUND ? FULL_BATCH_COUNT : 1)) {
        return EntryPacer.Urgency.IMMEDIATE;
      }
      if (count > 0) {
        urgency = EntryPacer.Urgency.DEFERRABLE;
      }
    }
    return urgency;
  }

  /** Removes the commands for one entry, in priority order. */
  synchronized List<Proposal<R>> takeBatch() {
    List<Proposal<R>> batch = new ArrayList<>();
    int byteCount = 0;
    for (Queue<Proposal<R>> queue : queues.values()) {
      while (!queue.isEmpty() && byteCount < getTargetBytes(batch)) {
        Proposal<R> proposal = queue.remove();
        batch.add(proposal);
        byteCount += proposal.command().size();
      }
    }
    addStarvedCommand(batch);
    return batch;
  }

  /** Keeps a change moving while foreground commands fill every entry. */
  private void addStarvedCommand(List<Proposal<R>> batch) {
    Queue<Proposal<R>> background = queues.get(Priority.BACKGROUND);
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
      queues.values().forEach(proposals::addAll);
      queues.clear();
    }
    proposals.forEach(proposal -> proposal.fail(refusal));
  }

  /** Foreground commands wait for the entry in flight, so few background commands share one. */
  private int getTargetBytes(List<Proposal<R>> batch) {
    return endsWithBackgroundCommand(batch) ? TARGET_BACKGROUND_BYTES : TARGET_ENTRY_BYTES;
  }

  private static int getHeapBytes(ByteString command) {
    return command.size() + COMMAND_OVERHEAD_BYTES;
  }
}
