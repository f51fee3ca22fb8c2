package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.jdbc.TableName;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * An empty temporary copy of a table, in a transaction that is rolled back. The server parses and
 * tries a change's SQL on it, which takes no lock that an application waits for.
 */
final class ScratchTable implements AutoCloseable {
  private static final Pattern TEMPORARY_NAME = Pattern.compile("phasegate_scratch_(\\d+)_");
  private static final String PROBE_COLUMN = "phasegate_probe";

  private final Connection connection;
  private final TableName name;

  @FunctionalInterface
  interface Trial<R> {
    R runTrial() throws SQLException;
  }

  /** A type without its domains. {@code name} has no length or precision. */
  record BaseType(String name, String nameWithModifier) {}

  /** The copy has the table's own name, from which the server derives those of new constraints. */
  ScratchTable(Connection connection, TableName source) {
    this.connection = connection;
    name = new TableName("pg_temp", source.table());
  }

  void copyColumns(TableName source) throws SQLException {
    executeStatement(
        "BEGIN; SET LOCAL lock_timeout = '1500ms'; SET LOCAL idle_in_transaction_session_timeout = '10s'; SET LOCAL jit = off; SET LOCAL extra_float_digits = 3");
    executeStatement(
        "CREATE TABLE %s (LIKE %s INCLUDING DEFAULTS INCLUDING COMMENTS)".formatted(name, source));
  }

  TableName getName() {
    return name;
  }

  void alterTable(String action) throws SQLException {
    executeStatement("ALTER TABLE " + name + " " + action);
  }

  /** Creates the index or the check of {@code object}, with {@code objectName}. */
  void createObject(TableObject object, String objectName) throws SQLException {
    TableObject copy = object.withIdentity(object.kind(), name, objectName, objectName);
    executeStatement(
        copy.hasIndex() ? copy.formatIndexCreation(name, "") : copy.formatConstraintAddition(name));
  }

  /** Returns {@code object} as the server prints it, with markers. */
  TableObject parseObject(TableObject object) throws SQLException {
    if (object.kind() == TableObject.Kind.FOREIGN_KEY) {
      return object;
    }
    return rollBackAfter(
        () -> {
          createObject(object, "phasegate_trial");
          return readObjects()
              .get(0)
              .withIdentity(object.kind(), object.table(), object.name(), object.finalName());
        });
  }

  /** Returns false also if a column or a function of either definition no longer exists. */
  boolean haveSameDefinition(TableObject first, TableObject second) throws SQLException {
    if (first.kind() != second.kind()) {
      return false;
    }
    try {
      // The server prints some casts differently once it has parsed its own text.
      TableObject parsedFirst = parseObject(parseObject(first));
      TableObject parsedSecond = parseObject(parseObject(second));
      return parsedFirst.definition().equals(parsedSecond.definition())
          && parsedFirst.predicate().equals(parsedSecond.predicate());
    } catch (SQLException e) {
      if (SqlErrors.createRefusal(e).isRetryable()) {
        throw e;
      }
      return false;
    }
  }

  /** Returns whether {@code action} rewrites the table or an index. */
  boolean isRewrittenBy(String action) throws SQLException {
    Sql query =
        Sql.of(
            """
        SELECT relfilenode FROM pg_class
        WHERE oid = $1 OR oid IN (SELECT indexrelid FROM pg_index WHERE indrelid = $1) ORDER BY 1
        """,
            name.getTableId());
    return rollBackAfter(
        () -> {
          List<Long> files = queryRows(query, row -> row.getLong(1));
          alterTable(action);
          return !queryRows(query, row -> row.getLong(1)).equals(files);
        });
  }

  /**
   * Fails unless {@code expression} reads only one row, is assignable to {@code type}, and is
   * immutable together with that assignment.
   */
  RowExpression parseExpression(String expression, String type) throws SQLException {
    return rollBackAfter(
        () -> {
          String addition = "ADD %s %s GENERATED ALWAYS AS (%s) STORED";
          alterTable(addition.formatted(PROBE_COLUMN, type, expression));
          RowExpression parsed =
              rollBackAfter(
                  () -> {
                    Function<String, RowExpression> parser = renameColumns();
                    List<ColumnDefinition> columns = List.copyOf(readColumns().values());
                    return parser.apply(columns.get(columns.size() - 1).defaultValue());
                  });
          // The server checks the expression before it adds the cast, which can depend on TimeZone.
          alterTable(
              addition.formatted(
                  PROBE_COLUMN + "_cast", type, "CAST(%s AS %s)".formatted(parsed.toSql(), type)));
          return parsed;
        });
  }

  /** Returns whether the planner proves that {@code expression} is NULL for every row. */
  boolean isAlwaysNull(RowExpression expression) throws SQLException {
    return queryRows(
            Sql.ofVerbatim(
                "EXPLAIN SELECT FROM %s WHERE (%s) IS DISTINCT FROM NULL"
                    .formatted(name, expression.toSql())),
            row -> row.getString(1))
        .stream()
        .anyMatch(line -> line.strip().equals("One-Time Filter: false"));
  }

  String readType(RowExpression expression) throws SQLException {
    return queryRows(
            Sql.ofVerbatim(
                "SELECT format_type(pg_typeof((SELECT %s FROM %s)), -1)"
                    .formatted(expression.toSql(), name)),
            row -> row.getString(1))
        .get(0);
  }

  /** The names are independent of the search path. */
  BaseType readBaseType(String type) throws SQLException {
    Sql query =
        Sql.of(
            """
        WITH RECURSIVE types(id, modifier, depth) AS (
          SELECT atttypid, atttypmod, 0 FROM pg_attribute WHERE attrelid = $1 AND attname = $2
          UNION ALL SELECT typbasetype, typtypmod, depth + 1 FROM types JOIN pg_type ON oid = id AND typtype = 'd')
        SELECT format_type(id, -1), format_type(id, modifier) FROM types ORDER BY depth DESC LIMIT 1
        """,
            name.getTableId(),
            PROBE_COLUMN);
    return rollBackAfter(
        () -> {
          alterTable("ADD " + PROBE_COLUMN + " " + type);
          clearSearchPath();
          return queryRows(query, row -> new BaseType(row.getString(1), row.getString(2))).get(0);
        });
  }

  boolean supportsEqualNulls() throws SQLException {
    return connection.getMetaData().getDatabaseMajorVersion() >= 15;
  }

  boolean areSameBaseType(String firstType, String secondType) throws SQLException {
    return queryRows(
            Sql.of("SELECT $1::regtype = $2::regtype", firstType, secondType),
            row -> row.getBoolean(1))
        .get(0);
  }

  /** Returns the columns in order. Their SQL is independent of the search path. */
  Map<String, ColumnDefinition> readColumns() throws SQLException {
    Sql query =
        Sql.of(
            """
        SELECT attname, format_type(atttypid, atttypmod),
          CASE WHEN attcollation = typcollation THEN '' ELSE ' COLLATE ' || attcollation::regcollation END,
          attnotnull, phasegate.get_column_default(attrelid, attname),
          EXISTS (SELECT FROM regexp_matches(coalesce(adbin, typdefaultbin), 'funcid ([0-9]+)', 'g') id
            JOIN pg_proc p ON p.oid = id[1]::oid WHERE provolatile = 'v'),
          coalesce(col_description(attrelid, attnum), '')
        FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
          LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
        WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped ORDER BY attnum
        """,
            name.getTableId());
    return rollBackAfter(
        () -> {
          clearSearchPath();
          Map<String, ColumnDefinition> columns = new LinkedHashMap<>();
          queryRows(
                  query,
                  row ->
                      Map.entry(
                          row.getString(1),
                          new ColumnDefinition(
                              row.getString(2),
                              row.getString(3),
                              row.getBoolean(4),
                              row.getString(5),
                              row.getBoolean(6),
                              row.getString(7))))
              .forEach(entry -> columns.put(entry.getKey(), entry.getValue()));
          return columns;
        });
  }

  /** Returns the indexes and constraints. Their SQL is independent of the search path. */
  List<TableObject> readObjects() throws SQLException {
    return rollBackAfter(
        () -> {
          Function<String, RowExpression> parser = renameColumns();
          clearSearchPath();
          return queryRows(
              TableObjectQuery.createQuery(name),
              row -> TableObjectQuery.readRow(row, parser).object());
        });
  }

  /** Gives each column a name that no other text has, and returns the parser of such names. */
  private Function<String, RowExpression> renameColumns() throws SQLException {
    List<String> columns = List.copyOf(readColumns().keySet());
    executeStatement(
        IntStream.range(0, columns.size())
            .mapToObj(
                index ->
                    "ALTER TABLE %s RENAME %s TO phasegate_scratch_%d_"
                        .formatted(name, SqlNames.quoteName(columns.get(index)), index))
            .collect(Collectors.joining(";")));
    return text ->
        new RowExpression(
            TEMPORARY_NAME
                .matcher(text)
                .replaceAll(
                    match ->
                        RowExpression.ofColumn(columns.get(Integer.parseInt(match.group(1))))
                            .text()));
  }

  private void clearSearchPath() throws SQLException {
    executeStatement("SET LOCAL search_path = ''");
  }

  <R> R rollBackAfter(Trial<R> trial) throws SQLException {
    executeStatement("SAVEPOINT trial");
    try {
      return trial.runTrial();
    } finally {
      executeStatement("ROLLBACK TO trial; RELEASE trial");
    }
  }

  <T> List<T> queryRows(Sql query, Pipeline.RowMapper<T> mapper) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(query.text())) {
      for (int index = 0; index < query.parameters().size(); index++) {
        statement.setObject(index + 1, query.parameters().get(index));
      }
      List<T> rows = new ArrayList<>();
      for (ResultSet result = statement.executeQuery(); result.next(); ) {
        rows.add(mapper.mapRow(result));
      }
      return rows;
    }
  }

  void executeStatement(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  @Override
  public void close() throws SQLException {
    executeStatement("ROLLBACK");
  }
}
