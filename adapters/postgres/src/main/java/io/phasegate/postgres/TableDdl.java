package io.phasegate.postgres;

import java.util.stream.Stream;

/** DDL on a table that applications are using. */
final class TableDdl {
  /**
   * The longest time for which other clients queue behind a DDL statement that waits for its lock.
   */
  private static final String LOCK_TIMEOUT = "50ms";

  private TableDdl() {}

  /**
   * Takes the table's exclusive lock. The first lock blocks no reader or writer, so it can wait
   * long enough for the server to cancel an autovacuum.
   */
  static void addTableLock(Pipeline pipeline, TableMapping mapping) {
    addTableLock(pipeline, mapping.quoteTableName());
  }

  static void addTableLock(Pipeline pipeline, Sql tableName) {
    pipeline.addStatement(Sql.of("LOCK $1 IN SHARE UPDATE EXCLUSIVE MODE", tableName));
    pipeline.addSetting("lock_timeout", LOCK_TIMEOUT);
    pipeline.addStatement(Sql.of("LOCK $1 IN ACCESS EXCLUSIVE MODE", tableName));
  }

  /** Adds one ALTER TABLE statement, unless {@code actions} is empty. */
  static void addAlteration(Pipeline pipeline, TableMapping mapping, Stream<Sql> actions) {
    Sql actionList = Sql.join(", ", actions);
    if (!actionList.text().isEmpty()) {
      addTableLock(pipeline, mapping);
      pipeline.addStatement(Sql.of("ALTER TABLE $1 $2", mapping.quoteTableName(), actionList));
    }
  }
}
