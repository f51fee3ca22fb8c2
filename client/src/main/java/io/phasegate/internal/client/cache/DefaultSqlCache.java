package io.phasegate.internal.client.cache;

import io.phasegate.client.cache.SqlCache;
import io.phasegate.internal.client.operation.BlockingCalls;
import io.phasegate.internal.client.sql.JoinedTransactions;
import io.phasegate.internal.client.sql.NonPrimaryReads;
import io.phasegate.internal.client.sql.SqlTransaction;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the protocol of a read-through cache, with the application's load in place of the row. */
public final class DefaultSqlCache<T> extends SqlCache<T> {
  private final DefaultReadThroughCache<T> entries;
  private final JoinedTransactions transactions;
  private final Consumer<T> discardingFiller = DefaultSqlCache::discardValue;

  public DefaultSqlCache(DefaultReadThroughCache<T> entries, JoinedTransactions transactions) {
    this.entries = entries;
    this.transactions = transactions;
  }

  @Override
  public <E extends Exception> Optional<T> get(String rowKey, Loader<T, E> loader) throws E {
    SqlCache.Lookup<T> lookup = lookUp(rowKey);
    if (lookup.value().isPresent()) {
      return lookup.value();
    }
    RowLoad load = startLoad(rowKey, lookup);
    try (load) {
      Optional<T> loaded = loader.loadValue();
      loaded.ifPresent(lookup.filler());
      return loaded;
    }
  }

  /** Marks the start of the loader that follows {@code miss}, a result of {@link #lookUp}. */
  public RowLoad startLoad(String rowKey, SqlCache.Lookup<T> miss) {
    return RowLoad.startLoad(
        miss.filler().equals(discardingFiller) ? null : entries.identifyEntry(rowKey));
  }

  @Override
  public Optional<T> getIfPresent(String rowKey) {
    return entries.lookUp(rowKey, /* fillListener= */ null).result().getOrThrow();
  }

  @Override
  public SqlCache.Lookup<T> lookUp(String rowKey) {
    if (transactions.findCalls().isEmpty() && !transactions.listReadingTransactions().isEmpty()) {
      // The loader would read in a transaction whose snapshot no check can see.
      return new SqlCache.Lookup<>(getIfPresent(rowKey), discardingFiller);
    }
    Optional<SqlTransaction> joined = transactions.findTransaction();
    AtomicReference<@Nullable Consumer<T>> fill = new AtomicReference<>();
    Optional<T> cached = entries.lookUp(rowKey, fill::set).result().getOrThrow();
    Consumer<T> filler = fill.get();
    if (filler == null) {
      return new SqlCache.Lookup<>(cached, discardingFiller);
    }
    BooleanSupplier hasNonPrimaryRead = NonPrimaryReads.watchThread();
    return new SqlCache.Lookup<>(
        cached,
        value -> {
          // The loader may have read a replaced row, or an uncommitted write.
          if (!hasNonPrimaryRead.getAsBoolean()
              && joined.stream().allMatch(SqlTransaction::isOpen)
              && transactions.listReadingTransactions().stream()
                  .noneMatch(SqlTransaction::mayHaveWritten)) {
            filler.accept(value);
          }
        });
  }

  private static void discardValue(Object unusedValue) {}

  @Override
  public void invalidateEntry(String rowKey) {
    BlockingCalls.awaitResult(() -> entries.invalidateEntry(rowKey));
  }
}
