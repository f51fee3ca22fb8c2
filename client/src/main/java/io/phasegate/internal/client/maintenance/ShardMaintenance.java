package io.phasegate.internal.client.maintenance;

import io.phasegate.core.store.Stores;
import io.phasegate.core.store.TableStore;
import io.phasegate.internal.client.cache.CacheQuorum;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.client.queue.OutboxRelay;
import io.phasegate.internal.protocol.StoreError;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.CompletePendingWorkRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ListPendingWorkRequest;
import io.phasegate.protocol.ListPendingWorkResponse;
import io.phasegate.protocol.PendingInvalidation;
import io.phasegate.protocol.StoreKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The maintenance of one table shard. Each kind of work is its own job, so an unavailable cache, an
 * unavailable queue or a blocked format delays no other.
 */
final class ShardMaintenance {
  private static final int MAX_INVALIDATION_COUNT = 1_000;

  /** The keys of one shard that are invalidated at once. A replay of more is large. */
  private static final int MAX_BATCH_KEY_COUNT = 1_000;

  /** After this many listings, a shard leaves its permit to the others until its next poll. */
  private static final int MAX_BACKLOG_LISTING_COUNT = 25;

  private static final String INVALIDATION_JOB = "Invalidation replay";
  private static final String RELAY_JOB_PREFIX = "Outbox relay for format=";

  private final OperationRunner runner;
  private final Stores stores;
  private final TableStore table;
  private final @Nullable CacheQuorum cache;
  private final MarkerCleanup markerCleanup;
  private final int shard;
  private final Map<String, ExclusiveJob> jobs = new ConcurrentHashMap<>();
  private final Map<String, OutboxRelay> relaysByFormat = new ConcurrentHashMap<>();

  /** Shared by the shards of the process. */
  private final Semaphore largeReplayPermits;

  private volatile long invalidationIdLimit;

  /** The number of keys in the latest listing of invalidations. */
  private volatile int pendingKeyCount;

  /** The jobs for which the latest poll found work. The failure of any other is outdated. */
  private volatile List<String> pendingJobNames = List.of();

  ShardMaintenance(
      OperationRunner runner,
      Stores stores,
      @Nullable CacheQuorum cache,
      Semaphore largeReplayPermits,
      MarkerCleanup markerCleanup,
      int shard) {
    this.largeReplayPermits = largeReplayPermits;
    this.runner = runner;
    this.stores = stores;
    this.table = stores.getTable();
    this.cache = cache;
    this.markerCleanup = markerCleanup;
    this.shard = shard;
  }

  void pollShard(OutboxRelay.Retention retention) {
    pollPendingWork(work -> startPendingWork(work, retention));
  }

  /** Returns the failures that keep invalidations or follow-ups in this shard. */
  Stream<StoreError> streamErrors() {
    return pendingJobNames.stream()
        .flatMap(name -> Stream.ofNullable(jobs.get(name)))
        .flatMap(job -> job.findError(StoreKind.TABLE, shard).stream());
  }

  void pollInvalidations() {
    pollPendingWork(work -> {});
  }

  private void pollPendingWork(Consumer<ListPendingWorkResponse> handler) {
    boolean listsInvalidations =
        !getJob(INVALIDATION_JOB).isRunning()
            && (pendingKeyCount <= MAX_BATCH_KEY_COUNT
                || largeReplayPermits.availablePermits() > 0);
    ListPendingWorkRequest request =
        ListPendingWorkRequest.newBuilder()
            .setShard(shard)
            .setInvalidationIdLimit(invalidationIdLimit)
            .setMaxInvalidationCount(listsInvalidations ? MAX_INVALIDATION_COUNT : 0)
            .build();
    startJob(
        "Polling",
        () ->
            table
                .listPendingWork(request)
                .thenAccept(
                    work -> {
                      invalidationIdLimit = work.getNextInvalidationId();
                      if (listsInvalidations) {
                        startInvalidations(request, work.getInvalidationsList());
                      }
                      handler.accept(work);
                    }));
  }

  private void startInvalidations(
      ListPendingWorkRequest request, List<PendingInvalidation> invalidations) {
    pendingKeyCount = countKeys(invalidations);
    CacheQuorum quorum = cache;
    if (quorum != null && !invalidations.isEmpty()) {
      startJob(INVALIDATION_JOB, () -> startReplay(quorum, request, invalidations));
    }
  }

  private CompletableFuture<?> startReplay(
      CacheQuorum quorum, ListPendingWorkRequest request, List<PendingInvalidation> invalidations) {
    int keyCount = countKeys(invalidations);
    if (keyCount >= MAX_BATCH_KEY_COUNT && largeReplayPermits.tryAcquire()) {
      return replayBacklog(quorum, request, invalidations, MAX_BACKLOG_LISTING_COUNT)
          .whenComplete((unused, error) -> largeReplayPermits.release());
    }
    return keyCount > MAX_BATCH_KEY_COUNT
        ? CompletableFuture.allOf()
        : replayInvalidations(quorum, invalidations);
  }

  /** Repeats {@code request} without waiting for a poll, while its listings are large. */
  private CompletableFuture<Empty> replayBacklog(
      CacheQuorum quorum,
      ListPendingWorkRequest request,
      List<PendingInvalidation> invalidations,
      int listingCount) {
    if (invalidations.isEmpty()) {
      return CompletableFuture.completedFuture(Empty.getDefaultInstance());
    }
    CompletableFuture<Empty> replay = replayInvalidations(quorum, invalidations);
    return listingCount == 1 || countKeys(invalidations) < MAX_BATCH_KEY_COUNT
        ? replay
        : replay
            .thenCompose(unused -> table.listPendingWork(request))
            .thenCompose(
                work ->
                    replayBacklog(quorum, request, work.getInvalidationsList(), listingCount - 1));
  }

  private static int countKeys(List<PendingInvalidation> invalidations) {
    return invalidations.stream().mapToInt(PendingInvalidation::getKeysCount).sum();
  }

  private void startPendingWork(ListPendingWorkResponse work, OutboxRelay.Retention retention) {
    pendingJobNames =
        Stream.concat(
                pendingKeyCount > 0 ? Stream.of(INVALIDATION_JOB) : Stream.empty(),
                work.getOutboxFormatsList().stream().map(format -> RELAY_JOB_PREFIX + format))
            .toList();
    for (String format : work.getOutboxFormatsList()) {
      startJob(
          RELAY_JOB_PREFIX + format,
          () ->
              relaysByFormat
                  .computeIfAbsent(format, unused -> new OutboxRelay(runner, stores, shard))
                  .relayStoredEntries(format, retention));
    }
    markerCleanup.startRound(work.getInboxSourcesList());
  }

  private void startJob(String name, Supplier<CompletableFuture<?>> run) {
    getJob(name).startIfIdle(run);
  }

  private ExclusiveJob getJob(String name) {
    return jobs.computeIfAbsent(name, unused -> new ExclusiveJob(name + " of tableShard=" + shard));
  }

  private CompletableFuture<Empty> replayInvalidations(
      CacheQuorum quorum, List<PendingInvalidation> invalidations) {
    List<CacheKey> keys =
        invalidations.stream()
            .flatMap(pending -> pending.getKeysList().stream())
            .distinct()
            .toList();
    CompletePendingWorkRequest completion =
        CompletePendingWorkRequest.newBuilder()
            .setShard(shard)
            .addAllInvalidationIds(invalidations.stream().map(PendingInvalidation::getId).toList())
            .build();
    List<CompletableFuture<?>> batches = new ArrayList<>();
    CompletableFuture<?> previousEnd = CompletableFuture.allOf();
    for (int start = 0; start < keys.size(); start += MAX_BATCH_KEY_COUNT) {
      List<CacheKey> batch =
          keys.subList(start, Math.min(keys.size(), start + MAX_BATCH_KEY_COUNT));
      CompletableFuture<?> invalidated =
          previousEnd.thenCompose(unused -> quorum.invalidate(runner.getState(), batch));
      batches.add(invalidated);
      // After a failure too, because the other cache groups may be available.
      previousEnd = invalidated.handle((unused, error) -> batch);
    }
    return CompletableFuture.allOf(batches.toArray(CompletableFuture<?>[]::new))
        .thenCompose(unused -> table.completePendingWork(completion));
  }
}
