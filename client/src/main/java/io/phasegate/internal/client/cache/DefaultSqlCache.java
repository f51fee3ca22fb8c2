package io.phasegate.internal.client.cache;

import io.phasegate.client.cache.SqlCache;
import io.phasegate.internal.client.operation.BlockingCalls;
import io.phasegate.internal.client.sql.JoinedTransactions;
import io.phasegate.internal.client.sql.SqlTransaction;
import io.phasegate.internal.client.sql.StandbyReads;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the protocol of a read-through cache, with the application's load in place of the row. */
public final class DefaultSqlCache<T> extends SqlCache<T> {
  private final DefaultReadThroughCache<T> entries;
  private final JoinedTransactions transactions;

  public DefaultSqlCache(DefaultReadThroughCache<T> entries, JoinedTransactions transactions) {
    this.entries = entries;
    this.transactions = transactions;
  }

  @Override
  public Optional<T> getIfPresent(String rowKey) {
    return entries.lookUp(rowKey, /* fillListener= */ null).result().getOrThrow();
  }

  @Override
  public SqlCache.Lookup<T> lookUp(String rowKey) {
    if (transactions.findCalls().isEmpty() && !transactions.listReadingTransactions().isEmpty()) {
      // The loader would read in a transaction whose snapshot no check can see.
      return new SqlCache.Lookup<>(getIfPresent(rowKey), value -> {});
    }
    Optional<SqlTransaction> joined = transactions.findTransaction();
    BooleanSupplier hasReadStandby = StandbyReads.watchThread();
    AtomicReference<@Nullable Consumer<T>> fill = new AtomicReference<>();
    return new SqlCache.Lookup<>(
        entries.lookUp(rowKey, fill::set).result().getOrThrow(),
        value -> {
          Consumer<T> filler = fill.get();
          // The loader may have read a replaced row, or an uncommitted write.
          if (filler != null
              && !hasReadStandby.getAsBoolean()
              && joined.stream().allMatch(SqlTransaction::isOpen)
              && transactions.listReadingTransactions().stream()
                  .noneMatch(SqlTransaction::mayHaveWritten)) {
            filler.accept(value);
          }
        });
  }

  @Override
  public void invalidateEntry(String rowKey) {
    BlockingCalls.awaitResult(() -> entries.invalidateEntry(rowKey));
  }
}
