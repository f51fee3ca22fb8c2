package io.phasegate.internal.postgres.table;

import io.phasegate.internal.postgres.jdbc.Sql;

/** A subscription's worker records no row, so its writes invalidate no cache entry. */
public final class Subscriptions {
  private Subscriptions() {}

  /**
   * Returns a subquery of the subscriptions that fill a table, or another of its partition tree.
   */
  public static Sql selectIds(Sql tableId) {
    return Sql.of(
        """
        (SELECT srsubid FROM pg_subscription_rel WHERE coalesce(pg_partition_root(srrelid)::oid, srrelid)
          = (SELECT coalesce(pg_partition_root(id)::oid, id) FROM (SELECT ($1)::oid) own(id)) ORDER BY srsubid)
        """,
        tableId);
  }
}
