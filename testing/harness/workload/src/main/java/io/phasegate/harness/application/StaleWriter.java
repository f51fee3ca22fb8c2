package io.phasegate.harness.application;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.QueueStore;
import io.phasegate.core.store.Stores;
import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Operation;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.internal.spi.EntryBatches;
import io.phasegate.internal.spi.Sharding;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.EnqueueRequest;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.OpenProducerRequest;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.RowWrite;
import io.phasegate.protocol.StoreKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Sends writes with an old epoch and version straight to the stores, as a process would that was
 * paused between the client's own check and the send. It alternates between row commits, cache
 * fills, cache sets and enqueues.
 */
final class StaleWriter implements LoadGenerator.Sender {
  private interface StoreWrite {
    CompletableFuture<?> sendWrite(RecordedDataset<?> dataset, long key, Envelope envelope);
  }

  private final Stores stores;
  private final Recorder recorder;
  private final FleetState state;
  private final RequestHeader header;
  private final List<Supplier<CompletableFuture<?>>> writes = new ArrayList<>();
  private final AtomicLong missingRefusalCount;
  private int nextWriteIndex;

  /**
   * Creates a sender that continues until fences have refused {@code minRefusalCount} writes. A
   * resumed process can spend any part of a fixed time on its backlog and its reconnections.
   */
  StaleWriter(
      Application application, Session session, FleetState state, long minRefusalCount, long seed) {
    missingRefusalCount = new AtomicLong(minRefusalCount);
    stores = application.stores;
    recorder = application.recorder;
    this.state = state;
    header = session.createHeader(state);
    for (RecordedDataset<?> dataset : application.datasets) {
      if (dataset.definition instanceof Dataset.Messages) {
        addWrite(dataset, recorder::allocateWriteId, this::enqueueMessage);
        continue;
      }
      LongSupplier ordinals =
          new KeySampler(dataset.sliceSize, application.spec.data().zipfExponent(), seed)
              ::sampleOrdinal;
      if (dataset.definition instanceof Dataset.Rows) {
        addWrite(dataset, ordinals, this::commitRow);
      }
      if (stores.getAll().containsKey(StoreKind.CACHE)) {
        addWrite(dataset, ordinals, this::writeCacheEntry);
      }
    }
  }

  @Override
  public CompletableFuture<?> sendOperation(long scheduledMicros) {
    nextWriteIndex = (nextWriteIndex + 1) % writes.size();
    return writes.get(nextWriteIndex).get();
  }

  @Override
  public boolean needsMoreOperations() {
    return missingRefusalCount.get() > 0;
  }

  private void addWrite(RecordedDataset<?> dataset, LongSupplier ordinals, StoreWrite write) {
    writes.add(
        () -> {
          long key = dataset.getKey(ordinals.getAsLong());
          long writeId = recorder.allocateWriteId();
          Envelope envelope = dataset.createEnvelope(key, writeId, state);
          HistoryEntry entry = dataset.beginEntry(Operation.STALE_WRITE, key, writeId);
          entry.setEpoch(state.getEpoch());
          entry.setVersion(envelope.getVersion());
          return write
              .sendWrite(dataset, key, envelope)
              .whenComplete((unused, error) -> dataset.completeEntry(entry, error))
              .exceptionally(
                  error -> {
                    if (PhasegateException.from(error).getCode() == ErrorCode.STALE_EPOCH) {
                      missingRefusalCount.decrementAndGet();
                    }
                    return null;
                  });
        });
  }

  private CompletableFuture<?> commitRow(RecordedDataset<?> dataset, long key, Envelope envelope) {
    String rowKey = dataset.formatKey(key);
    return stores
        .getTable()
        .commit(
            CommitRequest.newBuilder()
                .setHeader(header)
                .setShard(stores.getTable().getShard(rowKey))
                .addWrites(
                    RowWrite.newBuilder()
                        .setFormat(dataset.definition.format().getName())
                        .setKey(rowKey)
                        .setPut(envelope))
                .build());
  }

  private CompletableFuture<?> enqueueMessage(
      RecordedDataset<?> dataset, long key, Envelope envelope) {
    QueueStore queue = stores.getQueue();
    int shard = Sharding.getShard(Long.toString(key), queue.getShardCount());
    EnqueueRequest.Builder request =
        EnqueueRequest.newBuilder()
            .setHeader(header)
            .setPartition(dataset.getPartition(shard))
            .setFirstProducerSequence(1)
            .addEnvelopes(envelope);
    return queue
        .openProducer(OpenProducerRequest.newBuilder().setHeader(header).setShard(shard).build())
        .thenCompose(producer -> queue.enqueueMessages(request.setProducer(producer).build()));
  }

  /** Succeeds if a majority of the key's replicas lets the write pass the fence. */
  private CompletableFuture<?> writeCacheEntry(
      RecordedDataset<?> dataset, long key, Envelope envelope) {
    CacheStore cache = stores.getCache();
    boolean tableBacked = !(dataset.definition instanceof Dataset.CacheEntries);
    String cacheKey =
        (tableBacked ? Application.getCacheKeyPrefix(dataset.definition) : "")
            + dataset.formatKey(key);
    EntryBatch.Builder batch =
        EntryBatch.newBuilder()
            .addCommands(
                EntryCommand.newBuilder()
                    .setKind(tableBacked ? EntryCommand.Kind.FILL : EntryCommand.Kind.SET)
                    .setHeader(header)
                    .setGeneration(state.getCacheReplicaMap().getGeneration())
                    .setFormat(dataset.definition.format().getName())
                    .setKey(ByteString.copyFromUtf8(cacheKey))
                    .setRevision(1)
                    .setEnvelope(envelope));
    int replicaCount = cache.getReplicaCount();
    int firstShard =
        replicaCount * Sharding.getShard(cacheKey, cache.getShardCount() / replicaCount);
    CompletableFuture<?>[] replies = new CompletableFuture<?>[replicaCount];
    for (int index = 0; index < replicaCount; index++) {
      replies[index] =
          cache
              .runBatch(batch.setShard(firstShard + index).build())
              .thenApply(EntryBatches::getOnlyReply);
    }
    return CompletableFuture.allOf(replies)
        .exceptionally(
            error -> {
              if (Stream.of(replies).filter(reply -> !reply.isCompletedExceptionally()).count()
                  < cache.getQuorumSize()) {
                // The failure of a lost replica must not hide that the write reached the others.
                throw Stream.of(replies)
                    .map(reply -> reply.handle((value, failure) -> failure).join())
                    .filter(Objects::nonNull)
                    .map(PhasegateException::from)
                    .filter(failure -> failure.getFailure().hasFence())
                    .findFirst()
                    .orElse(PhasegateException.from(error));
              }
              return null;
            });
  }
}
