package io.phasegate.internal.store.table;

import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.store.replicated.Keys;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.ListPendingWorkRequest;
import io.phasegate.protocol.PendingInvalidation;
import java.util.Collection;
import java.util.List;

/** The cache invalidations that commits require and that nobody has reported complete. */
final class PendingInvalidations {
  private PendingInvalidations() {}

  static void add(ShardTransaction transaction, List<CacheKey> keys) {
    if (!keys.isEmpty()) {
      long id = transaction.getCommandSequence();
      getEntries(transaction)
          .addEntry(id, PendingInvalidation.newBuilder().setId(id).addAllKeys(keys).build());
    }
  }

  static Collection<PendingInvalidation> list(
      ShardTransaction transaction, ListPendingWorkRequest request) {
    long idLimit =
        request.hasInvalidationIdLimit() ? request.getInvalidationIdLimit() : Long.MAX_VALUE;
    return getEntries(transaction)
        .listEntries(
            /* minSequence= */ 0,
            idLimit,
            request.getMaxInvalidationCount(),
            Limits.MAX_LISTED_INVALIDATION_BYTES,
            PendingInvalidation.parser())
        .values();
  }

  static void remove(ShardTransaction transaction, List<Long> ids) {
    getEntries(transaction).removeEntries(ids);
  }

  private static SequencedEntries getEntries(ShardTransaction transaction) {
    return new SequencedEntries(transaction, Keys.createKey(TableKeys.INVALIDATION));
  }
}
