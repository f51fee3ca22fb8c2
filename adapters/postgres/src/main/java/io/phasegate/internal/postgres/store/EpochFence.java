package io.phasegate.internal.postgres.store;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.StoreKind;
import java.sql.SQLException;

/**
 * The minimum epoch of one store inside the server. Each transaction holds a shared advisory lock
 * on its epoch, and then compares the epoch with a sequence.
 */
public record EpochFence(StoreKind kind) {
  /** Returns the first statement of a transaction that was checked against {@code fenceEpoch}. */
  public Sql createCheck(RequestHeader header, long fenceEpoch) {
    return Sql.of(
        "SELECT phasegate.lock_epoch($1, $2, $3, $4), set_config('phasegate.epoch', $2::text, true), phasegate.confirm_primary($5)",
        getSequenceId(),
        header.getEpoch(),
        fenceEpoch,
        header.getClusterId(),
        kind.name());
  }

  /** Durably refuses further transactions of the epochs below {@code epoch}. */
  public void raiseMinimumEpoch(Pipeline pipeline, long epoch) throws SQLException {
    // The update orders concurrent calls, and makes the commit flush the sequence's log record.
    addLogFlush(pipeline);
    pipeline.addStatement(
        Sql.of(
            "SELECT setval($1, greatest(last_value, $2)) FROM $3",
            getSequenceId(),
            epoch,
            getSequenceName()));
    if (kind == StoreKind.TABLE) {
      pipeline.addStatement(Sql.of("SELECT phasegate.publish_identity()"));
    }
    pipeline.commit();
  }

  /**
   * Follows {@link #raiseMinimumEpoch}, and returns when no transaction below {@code epoch} is in
   * progress. After a lock timeout it terminates them and throws, so the caller repeats the call.
   * It spares a statement that the server is executing, such as the commit of many rows, for up to
   * five minutes. It spares a commit that waits for a synchronous standby without a limit, because
   * the termination would show writes that a failover can undo.
   */
  public void drainEarlierEpochs(Pipeline pipeline, long epoch) throws SQLException {
    Sql staleLocks =
        Sql.of(
            """
        pg_locks WHERE locktype = 'advisory' AND objsubid = 2 AND mode = 'ShareLock' AND granted
          AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
          AND classid = $1 AND (($2 - objid::bigint) & 2147483647) BETWEEN 1 AND 1073741824
        """,
            getSequenceId(),
            epoch);
    try {
      pipeline.addStatement(
          Sql.of(
              """
          SELECT pg_advisory_xact_lock(classid::integer, objid::integer)
          FROM (SELECT DISTINCT classid, objid FROM $1 ORDER BY objid) epochs
          """,
              staleLocks));
      pipeline.commit();
    } catch (SQLException e) {
      if (SqlErrors.isLockTimeout(e)) {
        pipeline.addStatement(
            Sql.of(
                """
            SELECT pg_terminate_backend(pid) FROM $1
              AND pid NOT IN (SELECT pid FROM pg_stat_activity
                WHERE wait_event = 'SyncRep' OR state = 'active' AND query_start > now() - interval '5 minutes'
                  AND (wait_event_type IS NULL OR wait_event_type IN ('IO', 'LWLock')))
            """,
                staleLocks));
        pipeline.commit();
      }
      throw e;
    }
  }

  /** Adds a write, so that the commit waits until the log is durable up to this transaction. */
  void addLogFlush(Pipeline pipeline) {
    pipeline.addStatement(
        Sql.of("UPDATE phasegate.control SET revision = revision WHERE store = $1", kind.name()));
  }

  private Sql getSequenceName() {
    return Sql.of(kind == StoreKind.TABLE ? "phasegate.table_fence" : "phasegate.queue_fence");
  }

  private Sql getSequenceId() {
    return Sql.of("'$1'::regclass", getSequenceName());
  }
}
