package io.phasegate.internal.client.queue;

import io.phasegate.core.store.QueueStore;
import io.phasegate.core.store.Stores;
import io.phasegate.core.store.TableStore;
import io.phasegate.internal.client.operation.Attempt;
import io.phasegate.internal.client.operation.Operation;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.spi.ExemptMessages;
import io.phasegate.internal.spi.OutboxPosition;
import io.phasegate.protocol.CompletePendingWorkRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EnqueueRequest;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.ListOutboxRequest;
import io.phasegate.protocol.ListOutboxResponse;
import io.phasegate.protocol.OutboxEntry;
import io.phasegate.protocol.OutboxMessage;
import io.phasegate.protocol.ProducerId;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.VersionLayout;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Moves the outbox entries of one table shard to the queue. An entry's message ID derives from its
 * shard, writer and sequence, so it is enqueued once however many processes relay it. Not for
 * applications.
 *
 * <p>An entry is read, enqueued and removed in one generation, because a recovery can undo its
 * commit or its enqueue. An entry that remains is relayed again.
 */
public final class OutboxRelay {
  /** Decides which entries stay in the outbox after the queue has accepted them. */
  public interface Retention {
    /** Completes with the sequence below which the entries of {@code format} stay, or with 0. */
    CompletableFuture<Long> getSequenceEnd(String format);
  }

  private static final int PAGE_ENTRY_COUNT = 256;
  private static final long RETAINED_RELAY_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private final OperationRunner runner;
  private final TableStore table;
  private final QueueStore queue;
  private final int shard;

  /** When this instance last relayed a retained entry. */
  private volatile @Nullable Long retainedRelayNanos;

  public OutboxRelay(OperationRunner runner, Stores stores, int shard) {
    this.runner = runner;
    this.table = stores.getTable();
    this.queue = stores.getQueue();
    this.shard = shard;
  }

  /**
   * Relays, without a codec, the entries of {@code format} that have the write version or are
   * exempt. The others wait for the backfill. Moving one unconverted could take it from a table
   * shard that has not yet been counted to a queue shard that has counted zero, and the contract
   * would miss it. Repeats the relay of retained entries every 10 s, so use one instance per
   * format.
   */
  public CompletableFuture<Void> relayStoredEntries(String format, Retention retention) {
    Long relayNanos = retainedRelayNanos;
    if (relayNanos == null
        || runner.getEnvironment().getMonotonicNanos() - relayNanos
            >= RETAINED_RELAY_INTERVAL_NANOS) {
      return relayPages(format, 0, retention);
    }
    return retention.getSequenceEnd(format).thenCompose(end -> relayPages(format, end, retention));
  }

  /**
   * Relays an entry that this process has committed. Never fails, because the store maintenance
   * relays each entry that remains in the outbox.
   */
  CompletableFuture<?> relayFollowUp(
      long generation, OutboxPosition position, FollowUp<?> followUp) {
    long sequence = position.sequence();
    return runInGeneration(
            generation,
            attempt ->
                enqueueEntry(
                    attempt, position.writerId(), sequence, followUp.encodeMessage(attempt)))
        .thenCompose(
            unused ->
                runInGeneration(
                    generation,
                    attempt ->
                        removeEntry(attempt, followUp.queue().getFormat().getName(), sequence)))
        .exceptionally(error -> Empty.getDefaultInstance());
  }

  /** Does nothing in a later generation. */
  private CompletableFuture<Empty> runInGeneration(long generation, Operation<Empty> operation) {
    return runner.run(
        attempt ->
            attempt.getGeneration() == generation
                ? operation.startAttempt(attempt)
                : CompletableFuture.completedFuture(Empty.getDefaultInstance()));
  }

  private CompletableFuture<Empty> enqueueEntry(
      Attempt attempt, long writerId, long sequence, OutboxMessage message) {
    return queue.enqueueMessages(
        EnqueueRequest.newBuilder()
            .setHeader(attempt.header())
            .setPartition(
                QueuePartition.newBuilder()
                    .setShard(shard % queue.getShardCount())
                    .setFormat(message.getFormat())
                    .setQueue(message.getQueue()))
            .setProducer(ProducerId.newBuilder().setOutboxId(writerId + shard))
            .setFirstProducerSequence(sequence)
            .addEnvelopes(message.getEnvelope())
            .setDelayMillis(message.getDelayMillis())
            .build());
  }

  /** Removes an entry that the queue has accepted. */
  private CompletableFuture<Empty> removeEntry(Attempt attempt, String format, long sequence) {
    return table.completePendingWork(
        CompletePendingWorkRequest.newBuilder()
            .setHeader(attempt.header())
            .setShard(shard)
            .setOutboxFormat(format)
            .addOutboxSequences(sequence)
            .build());
  }

  private CompletableFuture<Void> relayPages(String format, long minSequence, Retention retention) {
    return runner
        .run(
            attempt ->
                listPage(attempt, format, minSequence)
                    .thenApply(page -> Map.entry(attempt.getGeneration(), page)))
        .thenCompose(
            listing -> {
              ListOutboxResponse page = listing.getValue();
              if (page.getEntriesCount() == 0) {
                return CompletableFuture.allOf();
              }
              long nextSequence = page.getEntries(page.getEntriesCount() - 1).getSequence() + 1;
              CompletableFuture<Void> relayed =
                  // After the listing, which may be the first since a recovery.
                  retention
                      .getSequenceEnd(format)
                      .thenCompose(retainedEnd -> relayPage(listing.getKey(), page, retainedEnd));
              // An entry that the queue refuses must not hide the pages behind it.
              return relayed
                  .handle((unused, error) -> relayPages(format, nextSequence, retention))
                  .thenCompose(remainder -> CompletableFuture.allOf(relayed, remainder));
            });
  }

  private CompletableFuture<ListOutboxResponse> listPage(
      Attempt attempt, String format, long minSequence) {
    FormatState state =
        attempt.state().getFormatsOrDefault(format, FormatState.getDefaultInstance());
    return table.listOutbox(
        ListOutboxRequest.newBuilder()
            .setHeader(attempt.header())
            .setShard(shard)
            .setFormat(format)
            .addAllReadableVersions(state.getLiveVersionsList())
            .addAllReadableVersions(
                state.getRegisteredVersionsList().stream().map(VersionLayout::getVersion).toList())
            .setMinSequence(minSequence)
            .setMaxCount(PAGE_ENTRY_COUNT)
            .build());
  }

  private CompletableFuture<Void> relayPage(
      long generation, ListOutboxResponse page, long retainedEnd) {
    return CompletableFuture.allOf(
        page.getEntriesList().stream()
            .map(entry -> relayStoredEntry(generation, entry, entry.getSequence() < retainedEnd))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Empty> retainEntry() {
    retainedRelayNanos = runner.getEnvironment().getMonotonicNanos();
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  private CompletableFuture<Empty> relayStoredEntry(
      long generation, OutboxEntry entry, boolean isRetained) {
    OutboxMessage message = entry.getMessage();
    return runInGeneration(
        generation,
        attempt ->
            isRelayable(
                    message.getEnvelope(),
                    attempt.getFormatState(message.getFormat()).getWriteVersion())
                ? enqueueEntry(attempt, entry.getWriterId(), entry.getSequence(), message)
                    .thenCompose(
                        unused ->
                            isRetained
                                ? retainEntry()
                                : removeEntry(attempt, message.getFormat(), entry.getSequence()))
                : CompletableFuture.completedFuture(Empty.getDefaultInstance()));
  }

  private static boolean isRelayable(Envelope envelope, int writeVersion) {
    return envelope.getVersion() == writeVersion || ExemptMessages.isExempt(envelope, writeVersion);
  }
}
