package io.phasegate.internal.client.queue;

import io.phasegate.client.queue.DeadLetter;
import io.phasegate.client.queue.DeadLetters;
import io.phasegate.core.store.QueueRules;
import io.phasegate.core.store.QueueStore;
import io.phasegate.internal.client.operation.BlockingCalls;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.protocol.DeadLetterEntry;
import io.phasegate.protocol.ListDeadLettersRequest;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.QueuedMessage;
import io.phasegate.protocol.ReplayDeadLettersRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Pages through the dead letters of each shard of the queue store. */
public final class DefaultDeadLetters extends DeadLetters {
  private final QueueStore store;
  private final QueuePartition firstPartition;
  private final Executor applicationExecutor;
  private final @Nullable OperationRunner runner;

  public DefaultDeadLetters(QueueStore store, String format, String queue) {
    this(store, format, queue, /* runner= */ null);
  }

  DefaultDeadLetters(
      QueueStore store, String format, String queue, @Nullable OperationRunner runner) {
    this.runner = runner;
    this.applicationExecutor = runner == null ? Runnable::run : runner.getApplicationExecutor();
    QueueRules.checkName("queue", queue);
    this.store = store;
    this.firstPartition = QueuePartition.newBuilder().setFormat(format).setQueue(queue).build();
  }

  @Override
  public List<DeadLetter> list(int maxCount) {
    return BlockingCalls.awaitResult(() -> listAsync(maxCount));
  }

  @Override
  public CompletableFuture<List<DeadLetter>> listAsync(int maxCount) {
    QueueRules.checkRange("maxCount", maxCount, 1, Integer.MAX_VALUE);
    List<DeadLetter> listed = new ArrayList<>();
    return visitAllPages(
            page -> {
              listed.addAll(page.subList(0, Math.min(page.size(), maxCount - listed.size())));
              return CompletableFuture.completedFuture(listed.size() < maxCount);
            })
        .thenApply(unused -> List.copyOf(listed))
        .whenCompleteAsync((result, error) -> {}, applicationExecutor);
  }

  @Override
  public long replay(Predicate<DeadLetter> filter) {
    return BlockingCalls.awaitResult(() -> replayAsync(filter));
  }

  @Override
  public CompletableFuture<Long> replayAsync(Predicate<DeadLetter> filter) {
    AtomicLong replayedCount = new AtomicLong();
    return visitAllPages(
            page -> {
              List<Long> sequences =
                  page.stream().filter(filter).map(DeadLetter::sequence).toList();
              if (sequences.isEmpty()) {
                return CompletableFuture.completedFuture(true);
              }
              replayedCount.addAndGet(sequences.size());
              return store
                  .replayDeadLetters(
                      ReplayDeadLettersRequest.newBuilder()
                          .setPartition(firstPartition.toBuilder().setShard(page.get(0).shard()))
                          .addAllSequences(sequences)
                          .build())
                  .thenApply(unused -> true);
            })
        .thenApply(unused -> replayedCount.get())
        .whenCompleteAsync((result, error) -> {}, applicationExecutor);
  }

  @Override
  public long replayAll() {
    return BlockingCalls.awaitResult(this::replayAllAsync);
  }

  @Override
  public CompletableFuture<Long> replayAllAsync() {
    return replayAsync(deadLetter -> true);
  }

  private CompletableFuture<Void> visitAllPages(
      Function<List<DeadLetter>, CompletableFuture<Boolean>> visitor) {
    return runner == null
        ? visitPages(0, 0, visitor)
        : runner.runCall(() -> visitPages(0, 0, visitor));
  }

  /** Passes each page, which is within one shard, to {@code visitor} until it yields false. */
  private CompletableFuture<Void> visitPages(
      int shard,
      long afterSequence,
      Function<List<DeadLetter>, CompletableFuture<Boolean>> visitor) {
    if (shard == store.getShardCount()) {
      return CompletableFuture.allOf();
    }
    return readPage(shard, afterSequence)
        .whenCompleteAsync((page, error) -> {}, applicationExecutor)
        .thenCompose(
            page ->
                visitor
                    .apply(page)
                    .thenCompose(
                        continues -> {
                          if (!continues) {
                            return CompletableFuture.allOf();
                          }
                          return page.size() < QueueRules.MAX_PAGE_COUNT
                              ? visitPages(shard + 1, 0, visitor)
                              : visitPages(shard, page.get(page.size() - 1).sequence(), visitor);
                        }));
  }

  private CompletableFuture<List<DeadLetter>> readPage(int shard, long afterSequence) {
    return store
        .listDeadLetters(
            ListDeadLettersRequest.newBuilder()
                .setPartition(firstPartition.toBuilder().setShard(shard))
                .setAfterSequence(afterSequence)
                .setMaxCount(QueueRules.MAX_PAGE_COUNT)
                .build())
        .thenApply(
            page ->
                page.getEntriesList().stream().map(entry -> toDeadLetter(shard, entry)).toList());
  }

  private static DeadLetter toDeadLetter(int shard, DeadLetterEntry entry) {
    QueuedMessage message = entry.getMessage();
    return new DeadLetter(
        QueueRules.formatMessageId(shard, message.getProducer(), message.getProducerSequence()),
        shard,
        message.getSequence(),
        message.getAttemptCount(),
        entry.getReason());
  }
}
