package io.phasegate.internal.postgres;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.postgresql.core.BaseConnection;

/** A COPY without a column list has the columns of every live version. This names the build's. */
final class CopyColumnList {
  private static final String NAME = "(?:[\\p{L}_][\\p{L}\\w$]*+|(?:\"[^\"]*+\")++)";
  private static final Pattern COPY_WITHOUT_LIST =
      Pattern.compile(
          "(?is)(?:\\s|--[^\\n]*+|/\\*.*?\\*/){0,200}+copy\\s++(%1$s(?:\\.%1$s)?)\\s*+(?:from|to)\\b"
              .formatted(NAME));

  private CopyColumnList() {}

  /** Returns {@code sql} unchanged unless it is such a COPY of a table in {@code versions}. */
  static String addColumnList(String sql, BaseConnection connection, Map<String, Integer> versions)
      throws SQLException {
    Matcher copy = COPY_WITHOUT_LIST.matcher(sql);
    if (versions.isEmpty() || !copy.lookingAt() || !ColumnReadiness.canReadChanges(connection)) {
      return sql;
    }
    String query =
        """
        SELECT ' (' || string_agg(quote_ident(attname), ', ' ORDER BY attnum) || ')'
        FROM (VALUES %s) build(format, version) JOIN pg_attribute
          ON phasegate.find_sql_table(format) IN (attrelid, pg_partition_root(attrelid))
        WHERE attrelid = to_regclass(%s) AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
          AND attname NOT IN (SELECT hidden ->> 'name' FROM phasegate.column_changes stored,
              json_array_elements(plan::json -> CASE WHEN stored.version > build.version THEN 'added' ELSE 'dropped' END) hidden
            WHERE stored.format = build.format AND stage <> 'CONTRACTED')
        GROUP BY format
        """
            .formatted(formatVersionRows(versions), SqlNames.quoteLiteral(copy.group(1)));
    try (ResultSet row = connection.execSQLQuery(query)) {
      return row.next()
          ? sql.substring(0, copy.end(1)) + row.getString(1) + sql.substring(copy.end(1))
          : sql;
    }
  }

  /** Returns the expression of a statement's version, in which phasegate.versions has priority. */
  static String formatVersion(String format, int buildVersion) {
    return "coalesce(substring(' ' || current_setting('phasegate.versions', true) FROM %s)::integer, %d)"
        .formatted(SqlNames.quoteLiteral(" " + format + "=([0-9]{1,9})"), buildVersion);
  }

  static String formatVersionRows(Map<String, Integer> versions) {
    return versions.entrySet().stream()
        .map(
            entry ->
                "("
                    + SqlNames.quoteLiteral(entry.getKey())
                    + ", "
                    + formatVersion(entry.getKey(), entry.getValue())
                    + ")")
        .collect(Collectors.joining(", "));
  }
}
