package io.phasegate.internal.consensus;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.consensus.protocol.Attachment;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Queues a group's commands and reads, or refuses them all. Thread-safe. */
final class RequestQueues<R> {
  private final CommandQueue<R> commands;
  private final ReadQueue reads = new ReadQueue();
  private final ReadQueue confirmedReads = new ReadQueue();
  private final EntryPacer pacer;
  private final Executor loop;
  private final Runnable requestListener;
  private final AtomicBoolean listenerScheduled = new AtomicBoolean();
  private volatile @Nullable PhasegateException refusal;
  private boolean releasing;

  /** Creates refusing queues. {@code requestListener} runs on the loop after requests arrive. */
  RequestQueues(GroupContext group, Runnable requestListener) {
    this.commands = new CommandQueue<>(group.groupId(), group.host());
    this.pacer = new EntryPacer(group, this::releaseCommands);
    this.loop = group.loop();
    this.requestListener = requestListener;
    this.refusal = group.createNotLeaderException(null);
  }

  CompletableFuture<R> addCommand(
      ByteString command, List<Attachment> attachments, Priority priority, CommandOrigin origin) {
    return addRequest(
        () -> commands.addCommand(command, attachments, priority, origin),
        () -> {
          if (commands.isDue()) {
            scheduleListener();
          } else {
            pacer.scheduleRelease();
          }
        });
  }

  <T> CompletableFuture<T> addRead(Supplier<T> query) {
    return addRequest(() -> reads.addRead(query), this::scheduleListener);
  }

  /** Adds a read that needs no quorum round, because its leader's term is confirmed. */
  <T> CompletableFuture<T> addConfirmedRead(Supplier<T> query) {
    return addRequest(() -> confirmedReads.addRead(query), this::scheduleListener);
  }

  void runConfirmedReads() {
    ReadQueue.runReads(confirmedReads.takeReads());
  }

  /** Returns whether the pacer is the caller of the request listener. Confined to the loop. */
  boolean isReleasing() {
    return releasing;
  }

  boolean hasDueCommands() {
    return commands.isDue();
  }

  List<CommandQueue.Proposal<R>> takeBatch() {
    return commands.takeBatch();
  }

  List<ReadQueue.Read<?>> takeReads() {
    return reads.takeReads();
  }

  boolean hasPendingCommands() {
    return commands.hasPendingCommands();
  }

  boolean hasBacklog() {
    return commands.hasBacklog();
  }

  boolean isCongested(CommandOrigin origin) {
    return commands.isCongested(origin);
  }

  void acceptRequests() {
    refusal = null;
  }

  /** Fails queued and later requests with {@code newRefusal}, until {@link #acceptRequests}. */
  void refuseRequests(PhasegateException newRefusal) {
    refusal = newRefusal;
    failQueuedRequests(newRefusal);
  }

  private <T> CompletableFuture<T> addRequest(
      Supplier<CompletableFuture<T>> enqueuer, Runnable scheduler) {
    PhasegateException currentRefusal = refusal;
    if (currentRefusal != null) {
      return CompletableFuture.failedFuture(currentRefusal);
    }
    CompletableFuture<T> result;
    try {
      result = enqueuer.get();
    } catch (PhasegateException e) {
      return Futures.createCheapFailure(e);
    }
    // A concurrent refuseRequests may have emptied the queues before this request entered.
    currentRefusal = refusal;
    if (currentRefusal != null) {
      failQueuedRequests(currentRefusal);
    } else {
      scheduler.run();
    }
    return result;
  }

  private void scheduleListener() {
    if (!listenerScheduled.get() && !listenerScheduled.getAndSet(true)) {
      loop.execute(
          () -> {
            listenerScheduled.set(false);
            requestListener.run();
          });
    }
  }

  private boolean releaseCommands() {
    boolean due = commands.markDue();
    releasing = true;
    requestListener.run();
    releasing = false;
    return due;
  }

  private void failQueuedRequests(PhasegateException error) {
    commands.refuseCommands(error);
    ReadQueue.refuseReads(reads.takeReads(), error);
    ReadQueue.refuseReads(confirmedReads.takeReads(), error);
  }
}
