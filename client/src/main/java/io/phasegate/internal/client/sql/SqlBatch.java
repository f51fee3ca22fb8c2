package io.phasegate.internal.client.sql;

import io.phasegate.core.store.SqlSession;
import io.phasegate.core.store.SqlSession.Property;
import io.phasegate.core.store.SqlSession.TaggedSql;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** The batch of a statement that is not prepared. Its strings are tagged before the first runs. */
final class SqlBatch {
  private static final String WRONG_VERSION = "PG011";

  private final SqlSession session;
  private final List<String> sqlStrings = new ArrayList<>();
  private final List<TaggedSql> statements = new ArrayList<>();

  /** During a column change, the strings that can change what a later one must look like. */
  private final StringBuilder catalogChanges = new StringBuilder();

  private long firstColumnStamp;

  SqlBatch(SqlSession session) {
    this.session = session;
  }

  void addSql(Statement statement, String sql) throws SQLException {
    TaggedSql tagged = session.tagStatements(sql, null);
    if (tagged.controlsTransaction()) {
      throw new SQLException(
          "statement=BEGIN, COMMIT or ROLLBACK would let the rest of a batch bypass the fence; run it by itself",
          FencedStatement.INVALID_TRANSACTION_TERMINATION);
    }
    if (!catalogChanges.isEmpty()
        && tagged.properties().contains(Property.DEPENDS_ON_CATALOG)
        && !session
            .tagStatements(catalogChanges + sql, null)
            .adaptedSql()
            .endsWith(tagged.adaptedSql())) {
      throw new SQLException(
          "WRONG_VERSION: during a column change, the statement depends on an earlier one of its batch; run it after that batch",
          WRONG_VERSION);
    }
    statement.addBatch(tagged.text());
    firstColumnStamp = sqlStrings.isEmpty() ? tagged.columnStamp() : firstColumnStamp;
    sqlStrings.add(sql);
    statements.add(tagged);
    if (tagged.properties().contains(Property.CHANGES_NAMES)) {
      catalogChanges.append(sql).append("\n;");
    }
  }

  /** Tags the strings again if a column change has begun, and returns them. */
  List<TaggedSql> finishBatch(Statement statement) throws SQLException {
    if (!sqlStrings.isEmpty() && firstColumnStamp != session.getColumnStamp()) {
      List<String> outdated = List.copyOf(sqlStrings);
      statement.clearBatch();
      clear();
      try {
        for (String sql : outdated) {
          addSql(statement, sql);
        }
      } catch (SQLException e) {
        statement.clearBatch();
        clear();
        throw e;
      }
    }
    List<TaggedSql> result = List.copyOf(statements);
    clear();
    return result;
  }

  void clear() {
    sqlStrings.clear();
    statements.clear();
    catalogChanges.setLength(0);
  }
}
