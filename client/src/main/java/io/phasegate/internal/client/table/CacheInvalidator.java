package io.phasegate.internal.client.table;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.TableRules;
import io.phasegate.core.store.TableStore;
import io.phasegate.internal.client.cache.CommittedRows;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.spi.BoundKeys;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.ChangedRows;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.CompletePendingWorkRequest;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RowWrite;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Invalidates the cache entries of committed rows, then removes the commits' pending invalidations
 * in batches. A removal that is lost only makes the invalidation run again. Thread-safe.
 */
public final class CacheInvalidator {
  private static final int MAX_BATCH_KEY_COUNT = 1_000;
  private static final Duration BATCH_DELAY = Duration.ofMillis(250);

  private final Environment environment;
  private final TableStore table;
  private final BiFunction<List<CacheKey>, CommittedRows, CompletableFuture<?>> cacheInvalidation;
  private final Map<Integer, CompletePendingWorkRequest.Builder> completionsByShard =
      new TreeMap<>();

  /** {@code cacheInvalidation} drops the given entries on a majority of their replicas. */
  public CacheInvalidator(
      Environment environment,
      TableStore table,
      BiFunction<List<CacheKey>, CommittedRows, CompletableFuture<?>> cacheInvalidation) {
    this.environment = environment;
    this.table = table;
    this.cacheInvalidation = cacheInvalidation;
  }

  /** Adds the keys that {@code state} binds to the written rows, whichever build declared them. */
  static void addInvalidations(FleetState state, CommitRequest.Builder request) {
    for (RowWrite write : request.getWritesList()) {
      for (CacheBinding binding : state.getCacheBindingsList()) {
        if ((write.hasPut() || write.hasDelete())
            && binding.getTableFormat().equals(write.getFormat())) {
          String cacheKey = BoundKeys.createCacheKey(state, binding.getKeyPrefix(), write.getKey());
          if (!Limits.isWithinKeyLimit(cacheKey)) {
            // No reader caches this row.
            continue;
          }
          request.addInvalidations(
              CacheKey.newBuilder().setFormat(binding.getCacheFormat()).setKey(cacheKey));
        }
      }
    }
  }

  /** Completes when the cache can return no value that the commit replaced. */
  CompletableFuture<?> invalidateCommit(CommitRequest request, CommitResponse response) {
    boolean committed = response.getOutcome() == CommitResponse.Outcome.COMMITTED;
    List<CacheKey> keys =
        committed
            ? request.getInvalidationsList()
            : response.getStoredMarker().getInvalidationsList();
    if (keys.isEmpty()) {
      return CompletableFuture.allOf();
    }
    return cacheInvalidation
        .apply(keys, committed ? new CommittedRows(request, response) : CommittedRows.UNKNOWN)
        .handle(
            (unused, error) -> {
              if (error != null) {
                // Not a refusal: the row is written, but a reader may still get the old value.
                throw PhasegateException.from(error).withUnknownOutcome();
              }
              if (committed) {
                addCompletion(request.getShard(), response.getRevision());
              }
              return response;
            });
  }

  /** Like {@link #invalidateCommit}, for the rows that the store itself changed in a commit. */
  CompletableFuture<?> invalidateChangedRows(FleetState state, int shard, ChangedRows rows) {
    if (rows.getRowsCount() == 0) {
      return CompletableFuture.allOf();
    }
    return invalidateKeys(TableRules.listCacheKeys(state, rows))
        .thenRun(() -> addCompletion(shard, rows.getInvalidationId()));
  }

  /** Drops the entries of {@code keys}. A failure has an unknown outcome. */
  public CompletableFuture<?> invalidateKeys(List<CacheKey> keys) {
    CompletableFuture<?> invalidated = CompletableFuture.allOf();
    for (int start = 0; start < keys.size(); start += MAX_BATCH_KEY_COUNT) {
      List<CacheKey> batch =
          keys.subList(start, Math.min(keys.size(), start + MAX_BATCH_KEY_COUNT));
      invalidated =
          invalidated.thenCompose(unused -> cacheInvalidation.apply(batch, CommittedRows.UNKNOWN));
    }
    return invalidated.handle(
        (unused, error) -> {
          if (error != null) {
            throw PhasegateException.from(error).withUnknownOutcome();
          }
          return keys;
        });
  }

  /** Removes the pending invalidation with the next batch. */
  public synchronized void addCompletion(int shard, long invalidationId) {
    if (completionsByShard.isEmpty()) {
      environment.schedule(BATCH_DELAY, this::sendCompletions);
    }
    completionsByShard
        .computeIfAbsent(shard, unused -> CompletePendingWorkRequest.newBuilder().setShard(shard))
        .addInvalidationIds(invalidationId);
  }

  private void sendCompletions() {
    List<CompletePendingWorkRequest.Builder> requests;
    synchronized (this) {
      requests = List.copyOf(completionsByShard.values());
      completionsByShard.clear();
    }
    requests.forEach(request -> table.completePendingWork(request.build()));
  }
}
