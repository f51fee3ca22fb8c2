package io.phasegate.internal.postgres.column;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.phasegate.internal.postgres.jdbc.SqlNames;
import java.util.Collection;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * SQL that the server printed, with a marker in place of each reference to a column of the table.
 * So a column can be replaced without parsing the SQL.
 */
record RowExpression(String text) {
  private static final Pattern MARKER = Pattern.compile("phasegate_column_([0-9a-f]+)_");

  static RowExpression ofColumn(String name) {
    return new RowExpression(
        "phasegate_column_" + HexFormat.of().formatHex(name.getBytes(UTF_8)) + "_");
  }

  List<String> listColumns() {
    return MARKER.matcher(text).results().map(RowExpression::decodeName).distinct().toList();
  }

  boolean isColumn() {
    return MARKER.matcher(text).matches();
  }

  boolean usesAny(Collection<String> columns) {
    return !Collections.disjoint(listColumns(), columns);
  }

  /** Returns the column with which the text begins, if it begins with one. */
  Optional<String> findLeadingColumn() {
    Matcher marker = MARKER.matcher(text);
    return marker.lookingAt() ? Optional.of(decodeName(marker)) : Optional.empty();
  }

  RowExpression replaceColumns(Function<String, RowExpression> replacement) {
    return new RowExpression(
        MARKER
            .matcher(text)
            .replaceAll(
                marker -> Matcher.quoteReplacement(replacement.apply(decodeName(marker)).text())));
  }

  /** Returns SQL in which each column's name follows {@code prefix}, such as {@code NEW.}. */
  String toSql(String prefix) {
    return replaceColumns(name -> new RowExpression(prefix + SqlNames.quoteName(name))).text();
  }

  String toSql() {
    return toSql("");
  }

  private static String decodeName(MatchResult marker) {
    return new String(HexFormat.of().parseHex(marker.group(1)), UTF_8);
  }
}
