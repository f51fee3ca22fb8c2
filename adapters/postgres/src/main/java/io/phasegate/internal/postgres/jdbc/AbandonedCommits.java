package io.phasegate.internal.postgres.jdbc;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The backends whose commit outlasted the response timeout. One that waits for a synchronous
 * standby does not notice its closed socket, so further writes would use up the server's
 * connections. Cancelling the wait would show a commit that a failover can undo. Thread-safe.
 */
final class AbandonedCommits {
  private final Set<Integer> backendIds = ConcurrentHashMap.newKeySet();

  void addBackend(int backendId) {
    backendIds.add(backendId);
  }

  boolean isEmpty() {
    return backendIds.isEmpty();
  }

  /** Forgets the backends that no longer wait for a standby. */
  void removeEnded(Pipeline pipeline) throws SQLException {
    if (!isEmpty()) {
      List<Integer> endedIds =
          pipeline.commitQuery(
              Sql.of(
                  "SELECT unnest($1) EXCEPT SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'",
                  Sql.bindIntegers(List.copyOf(backendIds))),
              row -> row.getInt(1));
      endedIds.forEach(backendIds::remove);
    }
  }

  /** Returns {@code pipeline}, with read-only transactions while a backend remains. */
  Pipeline restrictPipeline(Pipeline pipeline) {
    return isEmpty() ? pipeline : pipeline.withPreamble(Sql.of("SET TRANSACTION READ ONLY"));
  }
}
