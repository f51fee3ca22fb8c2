package io.phasegate.internal.client.cache;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.internal.client.operation.Attempt;
import io.phasegate.internal.client.operation.BlockingCalls;
import io.phasegate.internal.client.operation.Destination;
import io.phasegate.internal.client.operation.Operation;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.client.operation.OperationType;
import io.phasegate.internal.client.operation.PendingRead;
import io.phasegate.internal.client.sql.NonPrimaryReads;
import io.phasegate.internal.format.ValueSnapshot;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs the operations of a {@link Cache} on a majority of its replicas. */
public final class DefaultCache<T> extends Cache<T> {

  private static final Duration MAX_TTL = Duration.ofDays(3650);

  private final OperationRunner runner;
  private final CacheQuorum quorum;
  private final Format<T> format;
  private final List<CacheBinding> declaredBindings;
  private final HitDecoder<T> decoder;
  private final ReadEncoder readEncoder;

  public DefaultCache(
      OperationRunner runner,
      CacheQuorum quorum,
      Format<T> format,
      List<CacheBinding> declaredBindings) {
    this.declaredBindings = declaredBindings;
    this.runner = runner;
    this.quorum = quorum;
    this.format = format;
    this.readEncoder = new ReadEncoder(format);
    this.decoder = new HitDecoder<>(runner, format, quorum.conversionLimiter);
  }

  @Override
  public ReadResult<T> get(String key) {
    return PendingRead.awaitResult(() -> startRead(key), ReadResult::fromError);
  }

  @Override
  public CompletableFuture<ReadResult<T>> getAsync(String key) {
    return startRead(key).decodeAsync(runner.getApplicationExecutor());
  }

  private PendingRead<ReadResult<T>> startRead(String key) {
    NonPrimaryReads.recordRead();
    return new PendingRead<>(
        runWithRetries(
            OperationType.CACHE_READ,
            key,
            attempt -> readEntry(attempt, key),
            error -> () -> ReadResult.fromError(error)),
        ReadResult::fromError);
  }

  @Override
  public WriteResult set(String key, T value) {
    return BlockingCalls.awaitResult(() -> writeEntry(key, value, 0), WriteResult::fromError);
  }

  @Override
  public WriteResult set(String key, T value, Duration ttl) {
    return BlockingCalls.awaitResult(
        () -> writeExpiringEntry(key, value, ttl), WriteResult::fromError);
  }

  @Override
  public CompletableFuture<WriteResult> setAsync(String key, T value) {
    return runner.completeOnApplicationThread(writeEntry(key, value, 0));
  }

  @Override
  public CompletableFuture<WriteResult> setAsync(String key, T value, Duration ttl) {
    return runner.completeOnApplicationThread(writeExpiringEntry(key, value, ttl));
  }

  private CompletableFuture<WriteResult> writeExpiringEntry(String key, T value, Duration ttl) {
    if (ttl.compareTo(Duration.ofMillis(1)) < 0 || ttl.compareTo(MAX_TTL) > 0) {
      return CompletableFuture.completedFuture(
          new WriteResult.Refused(
              ErrorCode.INVALID_ARGUMENT,
              "ttl=" + ttl + " must be from 1 ms to " + MAX_TTL.toDays() + " days"));
    }
    return writeEntry(key, value, ttl.toMillis());
  }

  @Override
  public WriteResult delete(String key) {
    return BlockingCalls.awaitResult(() -> deleteEntry(key), WriteResult::fromError);
  }

  @Override
  public CompletableFuture<WriteResult> deleteAsync(String key) {
    return runner.completeOnApplicationThread(deleteEntry(key));
  }

  private CompletableFuture<WriteResult> deleteEntry(String key) {
    WriteProgress progress = new WriteProgress();
    return runWithRetries(
        OperationType.CACHE_WRITE,
        key,
        attempt -> quorum.deleteEntry(attempt, progress, format, key),
        WriteResult::fromError);
  }

  private CompletableFuture<Supplier<ReadResult<T>>> readEntry(Attempt attempt, String key) {
    return quorum.readEntry(
        attempt,
        readEncoder,
        key,
        replies -> ReadRules.findReadResult(replies, /* earlier= */ null) != null,
        replies -> handleReplies(attempt, key, replies),
        CompletableFuture::failedFuture);
  }

  private CompletableFuture<Supplier<ReadResult<T>>> handleReplies(
      Attempt attempt, String key, Replies replies) {
    EntryReply current = ReadRules.findCurrentReply(replies);
    if (current == null || !ReadRules.isEntry(current)) {
      return CompletableFuture.completedFuture(ReadResult.Miss::new);
    }
    Function<EntryReply, Supplier<ReadResult<T>>> resultFactory =
        entry ->
            entry.getDeleted()
                ? ReadResult.Miss::new
                : decoder.deferDecoding(attempt, replies.getGroup(), key, entry);
    return ReadRules.isChosen(replies, current)
        ? CompletableFuture.completedFuture(resultFactory.apply(current))
        : quorum
            .readChosenEntry(attempt, format, key, current)
            .thenApply(chosen -> chosen.map(resultFactory).orElse(ReadResult.Miss::new));
  }

  private CompletableFuture<WriteResult> writeEntry(String key, T value, long ttlMillis) {
    ValueSnapshot<T> snapshot = ValueSnapshot.capture(format, value, runner.getState());
    WriteProgress progress = new WriteProgress();
    return runWithRetries(
        OperationType.CACHE_WRITE,
        key,
        attempt -> {
          checkCacheOnly(key);
          return quorum.writeEntry(attempt, progress, format, key, snapshot, ttlMillis);
        },
        WriteResult::fromError);
  }

  private <R> CompletableFuture<R> runWithRetries(
      OperationType type, String key, Operation<R> operation, Function<Throwable, R> errorMapper) {
    Destination destination = Destination.forKey(type, format, key, quorum.getGroupCount());
    return runner.runWithRetries(
        destination, quorum.getAnswerNanos(destination.shard()), operation, errorMapper);
  }

  /** The binding of another build must not break this one. */
  private void checkCacheOnly(String key) {
    for (CacheBinding binding : declaredBindings) {
      if (binding.getCacheFormat().equals(format.getName())
          && key.startsWith(binding.getKeyPrefix())) {
        throw new PhasegateException(
            ErrorCode.FAILED_PRECONDITION,
            "key="
                + key
                + " of format="
                + format.getName()
                + " caches a row of format="
                + binding.getTableFormat()
                + "; write the row instead");
      }
    }
  }
}
