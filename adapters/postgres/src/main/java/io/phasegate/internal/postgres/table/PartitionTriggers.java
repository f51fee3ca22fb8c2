package io.phasegate.internal.postgres.table;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.protocol.Empty;
import java.sql.SQLException;
import java.util.List;

/** Gives a new partition its parent's statement trigger, which refuses TRUNCATE. */
final class PartitionTriggers {
  /** Each row has a parent, and the DDL for one of its partitions. */
  private static final Sql MISSING_TRIGGERS =
      Sql.of(
          """
          SELECT inhparent::regclass::text, format(
            'CREATE TRIGGER phasegate_fence BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s %s; ALTER TABLE ONLY %s ENABLE ALWAYS TRIGGER phasegate_fence',
            inhrelid::regclass, substring(pg_get_triggerdef(t.oid) FROM 'FOR EACH STATEMENT.*'), inhrelid::regclass) AS ddl
          FROM pg_partitioned_table JOIN pg_trigger t ON tgrelid = partrelid AND tgname = 'phasegate_fence'
            JOIN pg_inherits ON inhparent = partrelid JOIN pg_class child ON child.oid = inhrelid
          WHERE child.relkind <> 'f' AND pg_has_role(child.relowner, 'USAGE')
            AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = inhrelid AND tgname = 'phasegate_fence')
          """);

  private record MissingTrigger(String parentName, String ddl) {}

  private PartitionTriggers() {}

  /** Adds the triggers of one level of partitions, and skips a partition that stays locked. */
  static Empty addMissingTriggers(Pipeline pipeline) throws SQLException {
    List<MissingTrigger> triggers =
        pipeline.commitQuery(
            MISSING_TRIGGERS, row -> new MissingTrigger(row.getString(1), row.getString(2)));
    for (MissingTrigger trigger : triggers) {
      // The partition's writers queue behind the lock.
      pipeline.addSetting("lock_timeout", "100ms");
      // The lock keeps release_table from dropping the parent's trigger meanwhile.
      pipeline.addStatement(
          Sql.of("LOCK TABLE ONLY $1 IN ACCESS SHARE MODE", Sql.ofVerbatim(trigger.parentName())));
      pipeline.addCondition(
          "the trigger is still missing",
          Sql.of("$1 IN (SELECT ddl FROM ($2) missing)", trigger.ddl(), MISSING_TRIGGERS));
      pipeline.addStatement(Sql.ofVerbatim(trigger.ddl()));
      try {
        pipeline.commit();
      } catch (SQLException e) {
        if (!SqlErrors.isLockTimeout(e) && SqlErrors.findFailedCondition(e).isEmpty()) {
          throw e;
        }
      }
    }
    return Empty.getDefaultInstance();
  }
}
