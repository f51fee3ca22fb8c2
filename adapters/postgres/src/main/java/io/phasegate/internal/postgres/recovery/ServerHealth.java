package io.phasegate.internal.postgres.recovery;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.protocol.ErrorCode;
import java.sql.SQLException;
import java.util.List;

/** Finds the states in which a server answers reads, but no write succeeds. */
public final class ServerHealth {
  private ServerHealth() {}

  public static void checkWritable(Pipeline pipeline) throws SQLException {
    List<String> problems =
        pipeline.commitTextQuery(
            Sql.of(
                """
                SELECT 'transaction_read_only=on' WHERE current_setting('transaction_read_only') = 'on'
                UNION SELECT 'commits wait for synchronous_standby_names='
                    || current_setting('synchronous_standby_names')
                  FROM pg_stat_activity
                  WHERE wait_event = 'SyncRep' AND query_start < now() - interval '2 seconds'
                """));
    if (!problems.isEmpty()) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE, "PostgreSQL: " + String.join("; ", problems));
    }
  }
}
