package io.phasegate.internal.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.phasegate.internal.postgres.InsertColumnList.Column;
import io.phasegate.internal.postgres.InsertColumnList.Insert;
import io.phasegate.internal.postgres.SqlLexer.LexedStatement;
import io.phasegate.internal.postgres.SqlLexer.Token;
import io.phasegate.internal.postgres.TableReferences.Reference;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.jdbc.PreferQueryMode;

/**
 * The INSERTs without a column list of one SQL string, while a table may have a column that the
 * build has dropped. Each gets a column list if its text and the current catalog determine one. A
 * comment describes all of them to phasegate.check_positional_inserts, which knows the names and
 * the version at the time of execution, and refuses one whose values reach other columns.
 */
final class PositionalInserts {
  private static final Set<String> SCHEMA_COMMANDS = Set.of("CREATE", "ALTER", "DROP");
  private static final Set<String> TRANSACTION_SETTINGS =
      Set.of("TRANSACTION", "TRANSACTION_ISOLATION");

  private final String sql;
  private final List<LexedStatement> statements;
  private final BaseConnection connection;
  private final Map<String, Integer> versions;
  private final TableCopies copies;
  private final NavigableMap<Integer, String> columnListsByOffset = new TreeMap<>();
  private final Map<Integer, Set<String>> entriesByStatement = new HashMap<>();

  /** Whether the names of the current statement denote the tables that they do now. */
  private boolean hasCurrentNames = true;

  private boolean canQuery;

  PositionalInserts(
      String sql,
      List<LexedStatement> statements,
      BaseConnection connection,
      Map<String, Integer> versions,
      TableCopies copies) {
    this.sql = sql;
    this.statements = statements;
    this.connection = connection;
    this.versions = versions;
    this.copies = copies;
  }

  /** Returns whether the string may have such an INSERT, and a query may precede it. */
  boolean needsQueries() {
    if (connection.getTransactionState() == TransactionState.FAILED) {
      return false;
    }
    for (LexedStatement statement : statements) {
      if (forbidsQueries(statement.tokens())) {
        return false;
      }
      if (statement.tokens().get(0).text().equals("DO")
          || !InsertColumnList.listInserts(sql, statement.tokens()).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Sends no query unless {@code canReadPlans}. */
  void adaptStatements(boolean canReadPlans) throws SQLException {
    canQuery = canReadPlans;
    // The string itself can set another version.
    boolean setsVersions = sql.contains("phasegate.versions");
    for (int index = 0; index < statements.size(); index++) {
      List<Token> tokens = statements.get(index).tokens();
      canQuery &= !forbidsQueries(tokens);
      hasCurrentNames &=
          !SCHEMA_COMMANDS.contains(tokens.get(0).text())
              && !hasSetting(tokens, Set.of("SEARCH_PATH"))
              && !hasSetting(tokens, TRANSACTION_SETTINGS);
      if (tokens.get(0).text().equals("DO")) {
        for (CodeBlocks.Statement nested :
            CodeBlocks.listStatements(sql, tokens, connection.getStandardConformingStrings())) {
          adaptStatement(nested.sql(), nested.tokens(), index, false);
        }
      } else {
        // In a block, the target of SELECT INTO is a variable.
        copies.recordSelectInto(sql, tokens, versions.keySet());
        adaptStatement(sql, tokens, index, hasCurrentNames && !setsVersions);
      }
    }
  }

  /** A query takes the transaction's snapshot, which must follow SET TRANSACTION and LOCK. */
  private boolean forbidsQueries(List<Token> tokens) {
    return connection.getTransactionState() != TransactionState.IDLE
        && (hasSetting(tokens, TRANSACTION_SETTINGS) || tokens.get(0).text().equals("LOCK"));
  }

  private static boolean hasSetting(List<Token> tokens, Set<String> names) {
    return tokens.get(0).text().equals("SET")
        && tokens.stream().anyMatch(token -> names.contains(token.text()));
  }

  private void adaptStatement(
      String text, List<Token> tokens, int statementIndex, boolean canAddList) throws SQLException {
    copies.recordCreation(text, tokens, versions.keySet());
    for (Insert insert : InsertColumnList.listInserts(text, tokens)) {
      InsertSource source = new InsertSource(text, tokens, insert);
      Optional<Integer> valueCount = insert.valueCount();
      Optional<Reference> sourceTable = Optional.empty();
      List<String> names = List.of();
      if (valueCount.isEmpty()) {
        sourceTable = source.findExpandedTable();
        if (canQuery && (canAddList || sourceTable.isEmpty()) && mayBeAffected(insert.target())) {
          valueCount = source.loadColumnCount(connection);
        }
      } else if (canQuery && canAddList) {
        names = addColumnList(insert.target(), tokens.get(insert.listIndex()), valueCount.get());
      }
      checkInsertIntoCopy(insert, source);
      // Without splitting by the driver, a trigger reads the first comment for every statement.
      entriesByStatement
          .computeIfAbsent(
              connection.getPreferQueryMode().compareTo(PreferQueryMode.EXTENDED) < 0
                  ? 0
                  : statementIndex,
              unused -> new LinkedHashSet<>())
          .add(
              String.join(
                  ":",
                  encodeHex(insert.target().formatName()),
                  valueCount.map(String::valueOf).orElse(""),
                  encodeHex(sourceTable.map(Reference::formatName).orElse("")),
                  encodeHex(String.join(", ", names))));
    }
  }

  private boolean mayBeAffected(Reference target) throws SQLException {
    return TableCopies.mayDenoteFormat(target, versions.keySet())
        || InsertColumnList.loadColumns(connection, target, target, versions).stream()
            .anyMatch(Column::isHidden);
  }

  /** Returns the names in the list, which is empty if the INSERT needs none. */
  private List<String> addColumnList(Reference target, Token next, int valueCount)
      throws SQLException {
    List<Column> columns = InsertColumnList.loadColumns(connection, target, target, versions);
    List<String> names = InsertColumnList.listColumnNames(columns, valueCount);
    if (!names.isEmpty()) {
      InsertColumnList.checkOrderIsUnambiguous(target, columns, valueCount);
      columnListsByOffset.put(
          next.offset(),
          names.stream().map(SqlNames::quoteName).collect(Collectors.joining(", ", " (", ") ")));
    }
    return names;
  }

  /** A copy has no trigger that could check the INSERT. */
  private void checkInsertIntoCopy(Insert insert, InsertSource source) throws SQLException {
    Optional<Reference> original = copies.findOriginal(insert.target());
    if (!canQuery || original.isEmpty() || sql.contains("phasegate.versions")) {
      return;
    }
    Optional<Integer> valueCount =
        insert.valueCount().isPresent() ? insert.valueCount() : source.loadColumnCount(connection);
    List<Column> columns =
        InsertColumnList.loadColumns(connection, original.get(), insert.target(), versions);
    if (valueCount.isPresent()
        && !InsertColumnList.listColumnNames(columns, valueCount.get()).isEmpty()) {
      throw new SQLException(
          "WRONG_VERSION: an INSERT into table=%s needs a column list, because that copy of table=%s has columns=%s of another version"
              .formatted(
                  insert.target().table(),
                  original.get().table(),
                  columns.stream().filter(Column::isHidden).map(Column::name).toList()),
          InsertColumnList.WRONG_VERSION);
    }
  }

  private static String encodeHex(String text) {
    return HexFormat.of().formatHex(text.getBytes(UTF_8));
  }

  /** Returns the string with the column lists. */
  String addColumnLists() {
    if (columnListsByOffset.isEmpty()) {
      return sql;
    }
    StringBuilder text = new StringBuilder(sql);
    columnListsByOffset.descendingMap().forEach((offset, list) -> text.insert(offset, list));
    return text.toString();
  }

  /** Returns what follows the version comment of a statement. */
  String formatComment(int statementIndex) {
    Set<String> entries = entriesByStatement.get(statementIndex);
    return entries == null ? "" : "/*phasegate-inserts " + String.join(" ", entries) + "*/";
  }
}
