package io.phasegate.client.cache;

import com.google.protobuf.ByteString;
import io.phasegate.client.operation.Attempt;
import io.phasegate.core.Limits;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.Futures;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.Sharding;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Reads, writes and invalidates envelopes on a majority of cache replicas. Thread-safe. */
public final class CacheQuorum {
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(15);

  /** A replica also sheds the backlog of a short stall, which must not become an error. */
  private static final Duration OVERLOAD_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration RETRY_DELAY = Duration.ofMillis(10);

  /** Limits the extra load right after a switch, when every entry has the old version. */
  private static final Duration CONVERSION_INTERVAL = Duration.ofMillis(50);

  private static final Duration REFILL_INTERVAL = Duration.ofMillis(5);

  final IntervalLimiter conversionLimiter;
  final IntervalLimiter refillLimiter;
  private final Environment environment;
  private final CacheStore store;
  private final List<ReplicaGroup> groups;
  private final HybridClock clock;
  private final AtomicLong lastRevision;

  public CacheQuorum(Environment environment, CacheStore store) {
    this.environment = environment;
    this.store = store;
    MinorityTimer minorityTimer = new MinorityTimer(environment);
    this.groups =
        IntStream.range(0, store.getShardCount() / store.getReplicaCount())
            .mapToObj(index -> new ReplicaGroup(store, minorityTimer, index))
            .toList();
    this.clock = new HybridClock(environment);
    this.lastRevision = new AtomicLong(environment.nextRandomLong() >>> 2);
    this.conversionLimiter = new IntervalLimiter(environment, CONVERSION_INTERVAL);
    this.refillLimiter = new IntervalLimiter(environment, REFILL_INTERVAL);
  }

  /**
   * Drops each key and revokes its tokens on a majority of its replicas. Not fenced, and follows a
   * replica map that is newer than that of {@code state}.
   */
  public CompletableFuture<Empty> invalidate(FleetState state, List<CacheKey> keys) {
    return invalidate(state, keys, CommittedRows.UNKNOWN);
  }

  /**
   * Like {@link #invalidate(FleetState, List)}, but a cached copy of one of {@code rows} is
   * updated.
   */
  public CompletableFuture<Empty> invalidate(
      FleetState state, List<CacheKey> keys, CommittedRows rows) {
    List<CompletableFuture<Replies>> invalidations = new ArrayList<>(keys.size());
    for (CacheKey key : keys) {
      EntryCommand.Builder command = rows.createInvalidation(state, key);
      invalidations.add(
          retryOperation(() -> invalidateKey(state.getCacheReplicaMap(), key.getKey(), command)));
    }
    return Futures.whenAllComplete(invalidations).thenApply(unused -> Empty.getDefaultInstance());
  }

  private CompletableFuture<Replies> invalidateKey(
      CacheReplicaMap replicaMap, String key, EntryCommand.Builder command) {
    return getGroup(replicaMap, key)
        .sendCommand(command.setGeneration(replicaMap.getGeneration()).build(), replies -> true)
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
              return invalidateKey(currentMap, key, command);
            });
  }

  CompletableFuture<?> deleteEntry(Attempt attempt, Format<?> format, String key) {
    return runWrite(
        attempt,
        key,
        createCommand(EntryCommand.Kind.DELETE, attempt, format, key),
        previous -> {});
  }

  /** Makes one attempt to read a key from a majority. */
  CompletableFuture<Replies> readEntry(
      Attempt attempt, Format<?> format, String key, Predicate<Replies> isDecided) {
    EntryCommand command = createCommand(EntryCommand.Kind.READ, attempt, format, key).build();
    return getGroup(attempt.state().getCacheReplicaMap(), key).sendCommand(command, isDecided);
  }

  /** Writes a cache-only entry and completes with its revision. */
  <T> CompletableFuture<Long> writeEntry(
      Attempt attempt, Format<T> format, String key, T value, long ttlMillis) {
    FormatState state = attempt.getFormatState(format.getName());
    EntryCommand.Builder command =
        createCommand(EntryCommand.Kind.SET, attempt, format, key)
            .setTtlMillis(ttlMillis)
            .setMergeBelowVersion(format.isReadRequired(state) ? format.getNewestVersion() : 1);
    setEnvelope(command, format.encode(value, state, null));
    return runWrite(
        attempt,
        key,
        command,
        previous -> setEnvelope(command, format.encode(value, state, previous)));
  }

  static EntryCommand.Builder createCommand(
      EntryCommand.Kind kind, Attempt attempt, Format<?> format, String key) {
    Limits.checkKey(key);
    EntryCommand.Builder command =
        EntryCommand.newBuilder()
            .setKind(kind)
            .setHeader(attempt.header())
            .setGeneration(attempt.state().getCacheReplicaMap().getGeneration())
            .setFormat(format.getName())
            .setKey(ByteString.copyFromUtf8(key));
    for (int version : format.getVersions()) {
      command.addReadableVersions(version);
    }
    return command;
  }

  private void setEnvelope(EntryCommand.Builder command, Envelope envelope) {
    command.setRevision(lastRevision.incrementAndGet()).setEnvelope(envelope);
  }

  /** Replicas apply a write independently, so a refusal by some does not exclude an effect. */
  private CompletableFuture<Long> runWrite(
      Attempt attempt, String key, EntryCommand.Builder command, Consumer<Envelope> merger) {
    ReplicaGroup group = getGroup(attempt.state().getCacheReplicaMap(), key);
    return retryOperation(new QuorumWrite(group, clock, command, merger)::runRounds)
        .exceptionally(
            error -> {
              throw PhasegateException.from(error).withUnknownOutcome();
            });
  }

  private ReplicaGroup getGroup(CacheReplicaMap replicaMap, String key) {
    store.adoptReplicaMap(replicaMap);
    return groups.get(Sharding.getShard(key, groups.size()));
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
              Duration timeout =
                  failure.getCode() == ErrorCode.OVERLOADED ? OVERLOAD_TIMEOUT : OPERATION_TIMEOUT;
              if (failure.isRetryable() && elapsedNanos < timeout.toNanos()) {
                environment.schedule(
                    RETRY_DELAY.plusNanos(elapsedNanos / 8),
                    () -> runAttempt(operation, startNanos, result));
              } else {
                result.completeExceptionally(failure);
              }
            });
  }
}
