package io.phasegate.internal.client.cache;

import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.client.result.ReadResult;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.client.operation.Attempt;
import io.phasegate.internal.client.operation.Destination;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.client.operation.OperationType;
import io.phasegate.internal.client.operation.PendingRead;
import io.phasegate.internal.client.sql.JoinedTransactions;
import io.phasegate.internal.client.sql.NonPrimaryReads;
import io.phasegate.internal.client.sql.SqlCalls;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.internal.spi.BoundKeys;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.FillToken;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.GetRowResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads an entry from a majority of its replicas, and fills it from the table after a miss. */
public final class DefaultReadThroughCache<T> extends ReadThroughCache<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReadThroughCache.class);
  private static final int MAX_READ_COUNT = 5;
  private static final int ABSENT_ROW_SLOT_COUNT = 64;
  private static final Duration FIRST_FILL_WAIT = Duration.ofNanos(300_000);

  private final OperationRunner runner;
  private final CacheQuorum quorum;
  private final RowSource<T> source;
  private final String keyPrefix;
  private final HitDecoder<T> decoder;
  private final ReadEncoder readEncoder;
  private final JoinedTransactions transactions;
  private final AtomicBoolean hasReportedEncodingFailure = new AtomicBoolean();

  /** The hashes of keys that recently had no row. No fill would end a wait for them. */
  private final AtomicIntegerArray absentRowHashes = new AtomicIntegerArray(ABSENT_ROW_SLOT_COUNT);

  /** The completed epoch only rises, so the entries stay readable for that attempt. */
  private record ReadablePrefix(Attempt attempt, String prefix) {}

  private volatile @Nullable ReadablePrefix readablePrefix;

  /**
   * The caller's part in a miss.
   *
   * @param transaction the one in which the table is read
   * @param fillListener for a SQL table: receives the function that caches the caller's value
   */
  private record Caller<T>(
      @Nullable SqlCalls transaction, @Nullable Consumer<Consumer<T>> fillListener) {}

  public DefaultReadThroughCache(
      OperationRunner runner,
      CacheQuorum quorum,
      RowSource<T> source,
      String keyPrefix,
      JoinedTransactions transactions) {
    this.transactions = transactions;
    this.runner = runner;
    this.quorum = quorum;
    this.source = source;
    this.readEncoder = new ReadEncoder(source.cacheFormat);
    this.keyPrefix = keyPrefix;
    this.decoder = new HitDecoder<>(runner, source.cacheFormat, quorum.conversionLimiter);
  }

  @Override
  public ReadResult<T> get(String rowKey) {
    return lookUp(rowKey, /* fillListener= */ null).result();
  }

  CompletableFuture<Empty> invalidateEntry(String rowKey) {
    return runner.run(
        attempt ->
            quorum.invalidate(
                attempt.state(),
                List.of(
                    CacheKey.newBuilder()
                        .setFormat(source.cacheFormat.getName())
                        .setKey(createCacheKey(attempt, rowKey))
                        .build())));
  }

  Lookup<T> lookUp(String rowKey, @Nullable Consumer<Consumer<T>> fillListener) {
    Caller<T> caller = new Caller<>(transactions.findCalls().orElse(null), fillListener);
    Lookup<T> lookup =
        PendingRead.awaitResult(() -> startRead(rowKey, caller), this::toFailedLookup);
    if (lookup.cacheHit()) {
      NonPrimaryReads.recordRead();
    }
    return lookup;
  }

  RowLoad.Entry identifyEntry(String rowKey) {
    return new RowLoad.Entry(
        new RowLoad.Row(source.tableFormat, rowKey), source.cacheFormat.getName(), keyPrefix);
  }

  @Override
  public CompletableFuture<ReadResult<T>> getAsync(String rowKey) {
    return lookUpAsync(rowKey).thenApply(Lookup::result);
  }

  @Override
  public CompletableFuture<Lookup<T>> lookUpAsync(String rowKey) {
    if (transactions.findCalls().isPresent()) {
      return CompletableFuture.completedFuture(lookUp(rowKey, /* fillListener= */ null));
    }
    if (!RowLoad.isRunningOnThread()) {
      // Only another thread learns whether this is a hit.
      NonPrimaryReads.recordRead();
    }
    return startRead(rowKey, new Caller<>(null, null)).decodeAsync(runner.getApplicationExecutor());
  }

  private PendingRead<Lookup<T>> startRead(String rowKey, Caller<T> caller) {
    return new PendingRead<>(fetchRow(rowKey, caller), this::toFailedLookup);
  }

  private Lookup<T> toFailedLookup(Throwable error) {
    return new Lookup<>(ReadResult.fromError(error), false);
  }

  private CompletableFuture<Supplier<Lookup<T>>> fetchRow(String rowKey, Caller<T> caller) {
    boolean bypassesCache =
        TableReadScope.isActive()
            || RowLoad.mayDependOn(identifyEntry(rowKey))
            || (caller.transaction() != null && caller.transaction().mayHaveWritten());
    return runner.run(
        // A read falls back from the cache to the table, so only the table shard can stall it.
        Destination.forKey(
            OperationType.CACHE_READ, source.tableFormat, rowKey, source.getShardCount()),
        attempt -> {
          String prefix = bypassesCache ? null : findReadablePrefix(attempt);
          String cacheKey = prefix == null ? null : prefix.concat(rowKey);
          return cacheKey != null && Limits.isWithinKeyLimit(cacheKey)
              ? readEntry(attempt, rowKey, cacheKey, 1, caller)
              : readRow(attempt, rowKey, null, caller);
        },
        error -> () -> toFailedLookup(error));
  }

  /** Returns what precedes a row's key in its entry's key, if {@code attempt} may read entries. */
  @SuppressWarnings("ReferenceEquality") // A session has one attempt object for each epoch.
  private @Nullable String findReadablePrefix(Attempt attempt) {
    ReadablePrefix known = readablePrefix;
    if (known == null || known.attempt() != attempt) {
      if (!isBindingComplete(attempt.state())) {
        return null;
      }
      known = new ReadablePrefix(attempt, createCacheKey(attempt, /* rowKey= */ ""));
      readablePrefix = known;
    }
    return known.prefix();
  }

  /** Until the binding's step is complete, a writer of an older epoch may skip the invalidation. */
  private boolean isBindingComplete(FleetState state) {
    if (!BoundKeys.areKeysReadable(state, keyPrefix, runner.getCompletedEpoch())) {
      return false;
    }
    for (CacheBinding binding : state.getCacheBindingsList()) {
      if (binding.getTableFormat().equals(source.tableFormat)
          && binding.getCacheFormat().equals(source.cacheFormat.getName())
          && binding.getKeyPrefix().equals(keyPrefix)) {
        return binding.getFirstEpoch() <= runner.getCompletedEpoch();
      }
    }
    return false;
  }

  private CompletableFuture<Supplier<Lookup<T>>> readEntry(
      Attempt attempt, String rowKey, String cacheKey, int readCount, Caller<T> caller) {
    return quorum.readEntry(
        attempt,
        readEncoder,
        cacheKey,
        ReadRules::isRowReadDecided,
        replies -> handleReplies(attempt, rowKey, cacheKey, replies, readCount, caller),
        failure -> readRow(attempt, rowKey, null, caller));
  }

  private CompletableFuture<Supplier<Lookup<T>>> handleReplies(
      Attempt attempt,
      String rowKey,
      String cacheKey,
      Replies replies,
      int readCount,
      Caller<T> caller) {
    EntryReply hit = ReadRules.findRowEntry(replies);
    if (hit != null && !source.isComplete(attempt, hit)) {
      return readRow(attempt, rowKey, replies, caller);
    }
    if (hit != null) {
      replies.handleAllReplies(all -> refillReplicas(attempt, rowKey, all));
      return CompletableFuture.completedFuture(
          () ->
              new Lookup<>(
                  // A conversion would make a derived entry a miss.
                  source.copiesRows()
                      ? decoder.decodeHit(attempt, replies.getGroup(), cacheKey, hit)
                      : decoder.decodeWithoutConversion(hit),
                  true));
    }
    if (readCount < MAX_READ_COUNT
        && absentRowHashes.get(getSlot(rowKey)) != rowKey.hashCode()
        && !isFillNeeded(replies)) {
      return Futures.createDelay(
              runner.getEnvironment(), FIRST_FILL_WAIT.multipliedBy(1L << (readCount - 1)))
          .thenCompose(unused -> readEntry(attempt, rowKey, cacheKey, readCount + 1, caller));
    }
    return readRow(attempt, rowKey, replies, caller);
  }

  /** Returns whether a replica lacks the entry and expects no other reader to fill it. */
  private static boolean isFillNeeded(Replies replies) {
    return replies.countReplies(reply -> !reply.getTableBacked() && !reply.getFillInProgress()) > 0;
  }

  /**
   * Starts a fill if one is needed. The fill reads the table, because a copy from another replica
   * could restore an invalidated entry.
   */
  private void refillReplicas(Attempt attempt, String rowKey, Replies replies) {
    if (isFillNeeded(replies) && quorum.refillLimiter.tryAcquire()) {
      readRow(attempt, rowKey, replies, new Caller<>(null, null))
          .thenApplyAsync(Supplier::get, runner.getApplicationExecutor());
    }
  }

  /**
   * Reads the table, and offers the row to the replicas that gave {@code replies} unless that is
   * null.
   */
  private CompletableFuture<Supplier<Lookup<T>>> readRow(
      Attempt attempt, String rowKey, @Nullable Replies replies, Caller<T> caller) {
    if (source.isSqlTable() && (replies == null || caller.fillListener() == null)) {
      return CompletableFuture.completedFuture(() -> new Lookup<>(new ReadResult.Miss<>(), false));
    }
    SqlCalls transaction = caller.transaction();
    // The tokens are taken first, so an invalidation either precedes the table read or revokes
    // them.
    List<FillToken> tokens = replies == null ? List.of() : replies.getGroup().listTokens();
    if (transaction != null) {
      // The supplier runs on the calling thread, which owns the transaction's connection.
      return CompletableFuture.completedFuture(
          () ->
              decodeAndFill(
                  attempt,
                  rowKey,
                  transaction.readRow(source.createRequest(rowKey)),
                  replies,
                  tokens,
                  caller));
    }
    return source
        .readRow(attempt, rowKey)
        .thenApply(row -> () -> decodeAndFill(attempt, rowKey, row, replies, tokens, caller));
  }

  private Lookup<T> decodeAndFill(
      Attempt attempt,
      String rowKey,
      GetRowResponse row,
      @Nullable Replies replies,
      List<FillToken> tokens,
      Caller<T> caller) {
    if (caller.fillListener() != null && replies != null && !row.getUncacheable()) {
      caller
          .fillListener()
          .accept(value -> fillReplicas(attempt, replies, tokens, rowKey, row, value));
      return new Lookup<>(new ReadResult.Miss<>(), false);
    }
    if (!row.hasEnvelope()) {
      absentRowHashes.set(getSlot(rowKey), rowKey.hashCode());
      return new Lookup<>(new ReadResult.Miss<>(), false);
    }
    absentRowHashes.compareAndSet(getSlot(rowKey), rowKey.hashCode(), 0);
    T value = source.decodeRow(runner.getMetrics(), row.getEnvelope());
    if (replies != null && !row.getUncacheable()) {
      fillReplicas(attempt, replies, tokens, rowKey, row, value);
    }
    return new Lookup<>(
        new ReadResult.Value<>(value, row.getRevision(), row.getEnvelope().getVersion()), false);
  }

  private String createCacheKey(Attempt attempt, String rowKey) {
    return BoundKeys.createCacheKey(attempt.state(), keyPrefix, rowKey);
  }

  private static int getSlot(String rowKey) {
    return Math.floorMod(rowKey.hashCode(), ABSENT_ROW_SLOT_COUNT);
  }

  private void fillReplicas(
      Attempt attempt,
      Replies replies,
      List<FillToken> tokens,
      String rowKey,
      GetRowResponse row,
      T value) {
    try {
      replies
          .getGroup()
          .startCall(
              QuorumCall.of(
                  source
                      .setEntry(
                          CacheQuorum.createCommand(
                              EntryCommand.Kind.FILL,
                              attempt,
                              source.cacheFormat,
                              createCacheKey(attempt, rowKey)),
                          attempt,
                          row,
                          value,
                          ReadRules.findRowEntry(replies))
                      .setRevision(row.getRevision())
                      .addAllTokens(tokens)
                      .build()));
    } catch (PhasegateException e) {
      String message = "Not caching a value that cannot be encoded in format={}";
      if (hasReportedEncodingFailure.getAndSet(true)) {
        LOGGER.debug(message, source.cacheFormat.getName(), e);
      } else {
        LOGGER.warn(message, source.cacheFormat.getName(), e);
      }
    }
  }
}
