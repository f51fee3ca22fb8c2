package io.phasegate.client.cache;

import io.phasegate.client.operation.Attempt;
import io.phasegate.core.Limits;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.Futures;
import io.phasegate.core.store.CacheStore;
import io.phasegate.protocol.CacheEntry;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.InvalidateEntryRequest;
import io.phasegate.protocol.WriteEntryRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads, writes and invalidates envelopes on a majority of cache replicas. Thread-safe. */
public final class CacheQuorum {
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_DELAY = Duration.ofMillis(10);

  private final Environment environment;
  private final CacheStore store;
  private final ReplicaKnowledge knowledge;
  private final HybridClock clock;
  private final AtomicLong lastRevision;

  public CacheQuorum(Environment environment, CacheStore store) {
    this.environment = environment;
    this.store = store;
    this.knowledge = new ReplicaKnowledge(store.getShardCount());
    this.clock = new HybridClock(environment);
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
    ReplicaGroup group =
        new ReplicaGroup(environment, store, replicaMap, key.getFormat(), key.getKey());
    return QuorumRound.start(
            group,
            index ->
                store.invalidateEntry(
                    InvalidateEntryRequest.newBuilder()
                        .setAddress(group.getAddress(index))
                        .build()),
            replies -> true)
        .getMajorityReplies()
        .thenApply(replies -> Empty.getDefaultInstance())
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

  CompletableFuture<?> deleteEntry(Attempt attempt, String format, String key) {
    return runWrite(
        getGroup(attempt, format, key),
        WriteEntryRequest.newBuilder().setHeader(attempt.header()),
        previous -> {
          throw new IllegalStateException("a replica asked for a merge in a delete of key=" + key);
        });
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
    return runWrite(
        getGroup(attempt, format.getName(), key),
        WriteEntryRequest.newBuilder()
            .setHeader(attempt.header())
            .setEntry(createEntry(format.encode(value, state, null)))
            .setTtlMillis(ttlMillis)
            .setMergeBelowVersion(format.isReadRequired(state) ? format.getNewestVersion() : 1)
            .addAllReadableVersions(format.getVersions()),
        previous -> createEntry(format.encode(value, state, previous)));
  }

  private CacheEntry createEntry(Envelope envelope) {
    return CacheEntry.newBuilder()
        .setRevision(lastRevision.incrementAndGet())
        .setEnvelope(envelope)
        .build();
  }

  /** Replicas apply a write independently, so a refusal by some does not exclude an effect. */
  private CompletableFuture<Long> runWrite(
      ReplicaGroup group,
      WriteEntryRequest.Builder request,
      Function<Envelope, CacheEntry> merger) {
    return retryOperation(new QuorumWrite(group, knowledge, clock, request, merger)::runRounds)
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
