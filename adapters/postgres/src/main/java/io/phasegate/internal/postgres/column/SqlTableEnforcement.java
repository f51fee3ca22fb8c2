package io.phasegate.internal.postgres.column;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.TableDdl;
import io.phasegate.internal.postgres.jdbc.TableName;
import io.phasegate.internal.postgres.table.TableStamps;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.VersionLayout;
import java.sql.SQLException;
import java.util.List;

/** Brings a table under the fence that applications write only with their own SQL. */
public final class SqlTableEnforcement {
  private SqlTableEnforcement() {}

  /** Returns false, and changes nothing, if no table has {@code name}. Safe to repeat. */
  public static boolean enforceTable(Pipeline pipeline, String name) throws SQLException {
    List<String> problems =
        pipeline.commitTextQuery(
            Sql.of(
                """
                SELECT CASE
                  WHEN relkind NOT IN ('r', 'p') THEN 'is not an ordinary or partitioned table'
                  WHEN relpersistence <> 'p' THEN 'is UNLOGGED, so a crash would empty it but not its cache'
                  WHEN relispartition THEN 'is a partition; enforce its root'
                  WHEN relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE c.oid IN (inhrelid, inhparent))
                    THEN 'uses inheritance, so its triggers would miss writes'
                  WHEN EXISTS (SELECT FROM phasegate.formats WHERE phasegate.find_table(definition) = c.oid)
                    THEN 'has a baseline; enforce its format'
                  ELSE '' END
                FROM pg_class c WHERE oid = phasegate.find_sql_table($1)
                """,
                name));
    if (problems.isEmpty()) {
      return false;
    }
    if (!problems.get(0).isEmpty()) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "table=" + name + " " + problems.get(0));
    }
    // The triggers record rows under this name, so it must be the one that builds declare.
    SqlTableRules.checkCapability(
        FormatCapability.newBuilder()
            .setFormat(name)
            .addVersions(VersionLayout.newBuilder().setVersion(1))
            .build());
    TableDdl.addTableLocks(pipeline, List.of(TableName.ofSqlTable(name)));
    // No row is cached while the triggers are missing.
    TableStamps.addHarmlessAlteration(
        pipeline,
        name,
        () -> pipeline.addStatement(Sql.of("SELECT phasegate.enforce_sql_table($1)", name)));
    pipeline.commit();
    return true;
  }
}
