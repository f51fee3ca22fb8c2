package io.phasegate.internal.postgres.statement;

import io.phasegate.core.store.SqlSession.Property;
import io.phasegate.core.store.SqlSession.TaggedSql;
import io.phasegate.internal.postgres.jdbc.SessionQueries;
import io.phasegate.internal.postgres.jdbc.SqlNames;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** Classifies a CALL by its procedure's body, because the statement does not show DDL. */
public final class ProcedureCalls {
  private static final Pattern PROCEDURE_NAME =
      Pattern.compile("(?U)((?<=\")[^\".]++(?=\")|\\b\\w++)\"?\\s*+\\(");

  private ProcedureCalls() {}

  /**
   * Adds MAY_CHANGE_SCHEMA if {@code sql} calls a procedure with DDL, or with a further CALL, and
   * the role may record rows early.
   */
  public static TaggedSql addSchemaProperty(TaggedSql sql, BaseConnection connection)
      throws SQLException {
    if (!sql.text().startsWith("call ")
        || connection.getTransactionState() == TransactionState.FAILED) {
      return sql;
    }
    Matcher name = PROCEDURE_NAME.matcher(sql.text());
    if (!name.find()) {
      return sql;
    }
    // Unlike a statement, this begins no transaction.
    try (ResultSet row =
        SessionQueries.executeQuery(
            connection,
            """
            SELECT 1 FROM pg_proc WHERE proname IN (%1$s::name, lower(%1$s)::name) AND prokind = 'p'
              AND prosrc ~* '[[:<:]]((alter|drop|create|unique)[[:space:]]+(table|index)|cluster|reindex|call)[[:>:]]'
              AND EXISTS (SELECT FROM pg_class WHERE relname = 'commit_guards' AND relnamespace = to_regnamespace('phasegate')
                AND has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(oid, 'INSERT'))
            """
                .formatted(SqlNames.quoteLiteral(name.group(1))))) {
      if (!row.next()) {
        return sql;
      }
    }
    Set<Property> properties = EnumSet.of(Property.MAY_CHANGE_SCHEMA);
    properties.addAll(sql.properties());
    return new TaggedSql(sql.text(), properties, sql.adaptedSql(), sql.columnStamp());
  }
}
