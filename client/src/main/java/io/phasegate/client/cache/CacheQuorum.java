package io.phasegate.client.cache;

import io.phasegate.client.operation.Attempt;
import io.phasegate.core.Limits;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.Futures;
import io.phasegate.core.store.CacheStore;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FillToken;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.InvalidateEntryRequest;
import io.phasegate.protocol.WriteEntryRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;

/** Reads, writes and invalidates envelopes on a majority of cache replicas. Thread-safe. */
public final class CacheQuorum {
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_DELAY = Duration.ofMillis(10);

  private final Environment environment;
  private final CacheStore store;
  private final AtomicReferenceArray<FillToken> latestTokens;
  private final AtomicLong lastRevision;

  public CacheQuorum(Environment environment, CacheStore store) {
    this.environment = environment;
    this.store = store;
    this.latestTokens = QuorumWrite.createTokenArray(store.getShardCount());
    this.lastRevision = new AtomicLong(environment.nextRandomLong() >>> 2);
  }

  /**
   * Drops each key and revokes its tokens on a majority of its replicas. Not fenced, and follows a
   * replica map that is newer than that of {@code state}.
   */
  public CompletableFuture<Empty> invalidate(FleetState state, List<CacheKey> keys) {
    return Futures.whenAllComplete(
            keys.stream()
                .map(key -> retryOperation(() -> invalidateKey(state.getCacheReplicaMap(), key)))
                .toList())
        .thenApply(unused -> Empty.getDefaultInstance());
  }

  private CompletableFuture<Empty> invalidateKey(CacheReplicaMap replicaMap, CacheKey key) {
    return dropEntry(
            new ReplicaGroup(environment, store, replicaMap, key.getFormat(), key.getKey()),
            InvalidateEntryRequest.getDefaultInstance())
        .exceptionallyCompose(
            error -> {
              PhasegateException failure = PhasegateException.from(error);
              if (failure.getCode() != ErrorCode.STALE_REPLICA_MAP) {
                throw failure;
              }
              CacheReplicaMap currentMap = failure.getFailure().getFence().getCacheReplicaMap();
              if (currentMap.getSealed()) {
                throw new PhasegateException(
                    ErrorCode.UNAVAILABLE, failure.getFailure().getMessage());
              }
              return invalidateKey(currentMap, key);
            });
  }

  CompletableFuture<Empty> deleteEntry(Attempt attempt, String format, String key) {
    return retryWrite(
        () ->
            dropEntry(
                getGroup(attempt, format, key),
                InvalidateEntryRequest.newBuilder().setHeader(attempt.header()).build()));
  }

  private CompletableFuture<Empty> dropEntry(ReplicaGroup group, InvalidateEntryRequest template) {
    return QuorumRound.start(
            group,
            index ->
                store.invalidateEntry(
                    template.toBuilder().setAddress(group.getAddress(index)).build()),
            replies -> true)
        .getMajorityReplies()
        .thenApply(replies -> Empty.getDefaultInstance());
  }

  /** Makes one attempt to read a key from a majority. */
  CompletableFuture<QuorumRead> readEntry(Attempt attempt, Format<?> format, String key) {
    return QuorumRead.start(
        getGroup(attempt, format.getName(), key), attempt.header(), format.getVersions());
  }

  /** Writes a cache-only entry and completes with its revision. */
  <T> CompletableFuture<Long> writeEntry(
      Attempt attempt, Format<T> format, String key, T value, long ttlMillis) {
    FormatState state = attempt.getFormatState(format.getName());
    WriteEntryRequest template =
        WriteEntryRequest.newBuilder()
            .setHeader(attempt.header())
            .setTtlMillis(ttlMillis)
            .setMergeBelowVersion(format.isReadRequired(state) ? format.getNewestVersion() : 1)
            .addAllReadableVersions(format.getVersions())
            .build();
    QuorumWrite write =
        new QuorumWrite(
            getGroup(attempt, format.getName(), key),
            latestTokens,
            lastRevision::incrementAndGet,
            template,
            // A replica that missed a contract can still hold an entry of the removed version.
            previous ->
                format.encode(
                    value,
                    state,
                    previous != null && format.getVersions().contains(previous.getVersion())
                        ? previous
                        : null));
    return retryWrite(write::runRounds);
  }

  /** Replicas apply a write independently, so a refusal by some does not exclude an effect. */
  private <R> CompletableFuture<R> retryWrite(Supplier<CompletableFuture<R>> write) {
    return retryOperation(write)
        .exceptionally(
            error -> {
              throw PhasegateException.from(error).withUnknownOutcome();
            });
  }

  private ReplicaGroup getGroup(Attempt attempt, String format, String key) {
    Limits.checkKey(key);
    return new ReplicaGroup(environment, store, attempt.state().getCacheReplicaMap(), format, key);
  }

  /** Repeats {@code operation} while no majority is available, until the operation timeout. */
  <R> CompletableFuture<R> retryOperation(Supplier<CompletableFuture<R>> operation) {
    CompletableFuture<R> result = new CompletableFuture<>();
    runAttempt(operation, environment.getMonotonicNanos(), result);
    return result;
  }

  private <R> void runAttempt(
      Supplier<CompletableFuture<R>> operation, long startNanos, CompletableFuture<R> result) {
    operation
        .get()
        .whenComplete(
            (value, error) -> {
              if (error == null) {
                result.complete(value);
                return;
              }
              PhasegateException failure = PhasegateException.from(error);
              long elapsedNanos = environment.getMonotonicNanos() - startNanos;
              if (failure.isRetryable()
                  && failure.getCode() != ErrorCode.OVERLOADED
                  && elapsedNanos < OPERATION_TIMEOUT.toNanos()) {
                environment.schedule(
                    RETRY_DELAY.plusNanos(elapsedNanos / 8),
                    () -> runAttempt(operation, startNanos, result));
              } else {
                result.completeExceptionally(failure);
              }
            });
  }
}
