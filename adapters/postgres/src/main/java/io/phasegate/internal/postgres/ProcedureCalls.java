package io.phasegate.internal.postgres;

import io.phasegate.core.store.SqlSession.Property;
import io.phasegate.core.store.SqlSession.TaggedSql;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.EnumSet;
import java.util.Set;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** Classifies a CALL by its procedure's body, because the statement does not show DDL. */
final class ProcedureCalls {
  private ProcedureCalls() {}

  /** Adds MAY_CHANGE_SCHEMA if {@code sql} calls a procedure with DDL, or with a further CALL. */
  static TaggedSql addSchemaProperty(TaggedSql sql, BaseConnection connection) throws SQLException {
    if (!sql.text().startsWith("call ")
        || connection.getTransactionState() == TransactionState.FAILED) {
      return sql;
    }
    String head = sql.text().substring(0, Math.max(0, sql.text().lastIndexOf('(', 4096)));
    // Unlike a statement, this begins no transaction.
    try (ResultSet row =
        connection.execSQLQuery(
            """
            SELECT 1 FROM pg_proc WHERE CASE WHEN prokind = 'p' THEN strpos(lower(%s), lower(proname)) > 0
              AND prosrc ~* '[[:<:]](alter|drop|cluster|reindex|index|call)[[:>:]]' END
            """
                .formatted(SqlNames.quoteLiteral(head)))) {
      if (!row.next()) {
        return sql;
      }
    }
    Set<Property> properties = EnumSet.of(Property.MAY_CHANGE_SCHEMA);
    properties.addAll(sql.properties());
    return new TaggedSql(sql.text(), properties);
  }
}
