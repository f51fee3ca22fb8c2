package io.phasegate.client.cache;

import io.phasegate.client.operation.Attempt;
import io.phasegate.client.operation.BlockingCalls;
import io.phasegate.client.operation.OperationRunner;
import io.phasegate.client.operation.OperationType;
import io.phasegate.client.result.ReadResult;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Futures;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.CacheEntry;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.GetRowResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads rows, or values derived from rows, through the cache. Thread-safe.
 *
 * <p>A read never returns a value that an acknowledged table write has replaced. A miss means that
 * the row does not exist. Without a cache majority, reads go to the table.
 */
public final class ReadThroughCache<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReadThroughCache.class);
  private static final int MAX_READ_COUNT = 2;
  private static final Duration FILL_WAIT = Duration.ofNanos(300_000);
  private static final Duration REPAIR_INTERVAL = Duration.ofMillis(20);

  private final OperationRunner runner;
  private final CacheQuorum quorum;
  private final RowSource<T> source;
  private final String keyPrefix;
  private final HitDecoder<T> decoder;
  private final IntervalLimiter repairLimiter;

  /** A read's result, and whether the cache served it. */
  public record Lookup<T>(ReadResult<T> result, boolean cacheHit) {}

  /** Applications get an instance from {@code Phasegate.getReadThroughCache}. */
  public ReadThroughCache(
      OperationRunner runner, CacheQuorum quorum, RowSource<T> source, String keyPrefix) {
    this.runner = runner;
    this.quorum = quorum;
    this.source = source;
    this.keyPrefix = keyPrefix;
    this.decoder = new HitDecoder<>(runner, source.cacheFormat);
    this.repairLimiter = new IntervalLimiter(runner.getEnvironment(), REPAIR_INTERVAL);
  }

  public ReadResult<T> get(String rowKey) {
    return BlockingCalls.awaitResult(() -> getAsync(rowKey));
  }

  /** The future never fails, and completes on an I/O thread, so its callbacks must not block. */
  public CompletableFuture<ReadResult<T>> getAsync(String rowKey) {
    return lookUpAsync(rowKey).thenApply(Lookup::result);
  }

  /** Like {@link #getAsync}, and also reports whether the read was a cache hit. */
  public CompletableFuture<Lookup<T>> lookUpAsync(String rowKey) {
    return runner
        .run(
            OperationType.CACHE_READ,
            attempt ->
                isBindingComplete(attempt.state())
                    ? readEntry(attempt, rowKey, 1)
                    : readRow(attempt, rowKey, null))
        .exceptionally(error -> new Lookup<>(ReadResult.fromError(error), false));
  }

  /** Until the binding's step is complete, a writer of an older epoch may skip the invalidation. */
  private boolean isBindingComplete(FleetState state) {
    for (CacheBinding binding : state.getCacheBindingsList()) {
      if (binding.getTableFormat().equals(source.tableFormat.getName())
          && binding.getCacheFormat().equals(source.cacheFormat.getName())
          && binding.getKeyPrefix().equals(keyPrefix)) {
        return binding.getFirstEpoch() <= runner.getCompletedEpoch();
      }
    }
    return false;
  }

  private CompletableFuture<Lookup<T>> readEntry(Attempt attempt, String rowKey, int readCount) {
    return quorum
        .readEntry(attempt, source.cacheFormat, keyPrefix + rowKey)
        .handle(
            (read, error) ->
                error == null
                    ? handleReplies(attempt, rowKey, read, readCount)
                    : readRow(attempt, rowKey, null))
        .thenCompose(Function.identity());
  }

  private CompletableFuture<Lookup<T>> handleReplies(
      Attempt attempt, String rowKey, QuorumRead read, int readCount) {
    CacheEntry hit = read.findHit();
    if (hit != null && hit.getTableBacked()) {
      // The repair reads the table. A copy from another replica could restore an invalidated entry.
      read.awaitAllReplies()
          .thenAccept(
              fullRead -> {
                if (!fullRead.isUnanimous() && repairLimiter.tryAcquire()) {
                  readRow(attempt, rowKey, fullRead);
                }
              });
      return CompletableFuture.completedFuture(
          new Lookup<>(decoder.decodeHit(attempt, read, hit), true));
    }
    if (readCount < MAX_READ_COUNT && read.isFillInProgress()) {
      return Futures.createDelay(runner.getEnvironment(), FILL_WAIT)
          .thenCompose(unused -> readEntry(attempt, rowKey, readCount + 1));
    }
    return readRow(attempt, rowKey, read);
  }

  private CompletableFuture<Lookup<T>> readRow(
      Attempt attempt, String rowKey, @Nullable QuorumRead precedingRead) {
    return source
        .readRow(attempt, rowKey)
        .thenApply(
            row -> {
              if (!row.hasEnvelope()) {
                return new Lookup<>(new ReadResult.Miss<>(), false);
              }
              T value = source.decodeRow(runner.getMetrics(), row.getEnvelope());
              if (precedingRead != null) {
                fillReplicas(attempt, precedingRead, row, value);
              }
              return new Lookup<>(
                  new ReadResult.Value<>(value, row.getRevision(), row.getEnvelope().getVersion()),
                  false);
            });
  }

  private void fillReplicas(
      Attempt attempt, QuorumRead precedingRead, GetRowResponse row, T value) {
    try {
      precedingRead.fillReplicas(
          attempt.header(),
          CacheEntry.newBuilder()
              .setRevision(row.getRevision())
              .setTableBacked(true)
              .setEnvelope(source.encodeEntry(attempt, row.getEnvelope(), value))
              .build());
    } catch (PhasegateException e) {
      LOGGER.debug(
          "Not caching a value that cannot be encoded in format={}",
          source.cacheFormat.getName(),
          e);
    }
  }
}
