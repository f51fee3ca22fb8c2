package io.phasegate.internal.postgres.jdbc;

import io.phasegate.internal.postgres.table.TableMapping;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** DDL on a table that applications are using. */
public final class TableDdl {
  /**
   * The longest time for which other clients queue behind a DDL statement that waits for its lock.
   */
  private static final String LOCK_TIMEOUT = "50ms";

  /** The lock timeout applies to each table and partition separately. */
  private static final String TOTAL_LOCK_TIMEOUT = "60ms";

  private TableDdl() {}

  /**
   * Takes each table's exclusive lock. The first lock blocks no reader or writer, so it can wait
   * long enough for the server to cancel an autovacuum.
   */
  public static void addTableLocks(Pipeline pipeline, Collection<TableName> tables) {
    Sql names = Sql.join(", ", tables.stream().map(TableName::quoteTableName));
    pipeline.addStatement(Sql.of("LOCK $1 IN SHARE UPDATE EXCLUSIVE MODE", names));
    addLockTimeout(pipeline);
    pipeline.addSetting("statement_timeout", TOTAL_LOCK_TIMEOUT);
    pipeline.addStatement(Sql.of("LOCK $1 IN ACCESS EXCLUSIVE MODE", names));
    pipeline.addSetting("statement_timeout", "0");
  }

  public static void addLockTimeout(Pipeline pipeline) {
    pipeline.addSetting("lock_timeout", LOCK_TIMEOUT);
  }

  public static void addTableLock(Pipeline pipeline, TableMapping mapping) {
    addTableLocks(pipeline, List.of(mapping.toTableName()));
  }

  /** Adds one ALTER TABLE statement, unless {@code actions} is empty. */
  public static void addAlteration(Pipeline pipeline, TableMapping mapping, Stream<Sql> actions) {
    Sql actionList = Sql.join(", ", actions);
    if (!actionList.text().isEmpty()) {
      addTableLock(pipeline, mapping);
      pipeline.addStatement(Sql.of("ALTER TABLE $1 $2", mapping.quoteTableName(), actionList));
    }
  }
}
