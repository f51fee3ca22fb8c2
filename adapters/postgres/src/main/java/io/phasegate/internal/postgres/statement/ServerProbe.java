package io.phasegate.internal.postgres.statement;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.BaseStatement;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.TransactionState;

/** Lets the server analyze queries without running them, and leaves the transaction as it was. */
final class ServerProbe {
  /** What would take the snapshot of an open transaction too early. */
  enum Restriction {
    NONE,
    /** The SQL begins with LOCK, which must precede a snapshot that lasts for the transaction. */
    LOCK,
    /** The SQL begins with SET TRANSACTION. */
    TRANSACTION_MODE
  }

  /**
   * @param state the SQLSTATE of the rejection, or empty
   * @param labels of the result's columns
   */
  record Verdict(String state, String message, List<String> labels) {
    static final Verdict UNAVAILABLE =
        new Verdict("0A000", "the server cannot analyze it in advance", List.of());

    boolean isAccepted() {
      return state.isEmpty();
    }
  }

  /** The server reports an untyped parameter only after it has resolved every name. */
  private static final Set<String> UNTYPED_PARAMETER_STATES = Set.of("42P08", "42P18");

  /** Unsupported features, invalid values or schemas, and class 42 without a duplicate name. */
  private static final Pattern ANALYSIS_STATES = Pattern.compile("(?!42P05)(0A|22|3F|42)...");

  private static final String INSUFFICIENT_PRIVILEGE = "42501";

  /** {@code getMetaData} lacks ONESHOT, so it would leave a named statement behind a pooler. */
  private static final int DESCRIBE_FLAGS =
      QueryExecutor.QUERY_ONESHOT
          | QueryExecutor.QUERY_DESCRIBE_ONLY
          | QueryExecutor.QUERY_SUPPRESS_BEGIN;

  final BaseConnection connection;
  private final Restriction restriction;
  private @Nullable Boolean canQuery;
  private boolean hasSessionVerdict;

  ServerProbe(BaseConnection connection, Restriction restriction) {
    this.connection = connection;
    this.restriction = restriction;
  }

  boolean canQuery() throws SQLException {
    if (canQuery == null) {
      canQuery =
          switch (connection.getTransactionState()) {
            case IDLE -> true;
            case FAILED -> false;
            case OPEN ->
                restriction == Restriction.NONE
                    || (restriction == Restriction.LOCK
                        && connection.getTransactionIsolation()
                            <= Connection.TRANSACTION_READ_COMMITTED);
          };
    }
    return canQuery;
  }

  /** Returns whether an answer so far depends on the transaction's state or on the role. */
  boolean isRestricted() {
    return hasSessionVerdict || (canQuery != null && !canQuery);
  }

  QueryTree parseStatement(String sql) {
    return QueryTree.parse(sql, connection.getStandardConformingStrings());
  }

  /** Analyzes the query in the statement {@code sql}, because the server would defer DDL. */
  Verdict describeStatement(String sql) throws SQLException {
    QueryTree tree = parseStatement(sql);
    return tree.firstQueryIndex() < tree.endQueryIndex()
        ? describeQuery(tree.formatRange(tree.firstQueryIndex(), tree.endQueryIndex() - 1))
        : Verdict.UNAVAILABLE;
  }

  Verdict describeQuery(String sql) throws SQLException {
    // The driver fails if the server finds a parameter that it does not know, such as $1.
    boolean hasNumberedParameter =
        parseStatement(sql).tokens().stream()
            .anyMatch(token -> token.text().equals("$") && token.endOffset() == token.offset() + 1);
    if (hasNumberedParameter || !canQuery()) {
      return Verdict.UNAVAILABLE;
    }
    boolean isInTransaction = connection.getTransactionState() != TransactionState.IDLE;
    if (isInTransaction) {
      connection.execSQLUpdate("SAVEPOINT phasegate_probe");
    }
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      boolean hasResult = statement.unwrap(BaseStatement.class).executeWithFlags(DESCRIBE_FLAGS);
      return new Verdict(
          "", "", hasResult ? listLabels(statement.getResultSet().getMetaData()) : List.of());
    } catch (SQLException e) {
      String state = String.valueOf(e.getSQLState());
      if (!ANALYSIS_STATES.matcher(state).matches()) {
        throw e;
      }
      hasSessionVerdict |= state.equals(INSUFFICIENT_PRIVILEGE);
      return new Verdict(
          UNTYPED_PARAMETER_STATES.contains(state) ? "" : state,
          String.valueOf(e.getMessage()).lines().findFirst().orElse(""),
          List.of());
    } finally {
      if (isInTransaction && !connection.isClosed()) {
        connection.execSQLUpdate("ROLLBACK TO phasegate_probe; RELEASE phasegate_probe");
      }
    }
  }

  static List<String> listLabels(ResultSetMetaData metadata) throws SQLException {
    List<String> labels = new ArrayList<>();
    while (labels.size() < metadata.getColumnCount()) {
      labels.add(metadata.getColumnLabel(labels.size() + 1));
    }
    return labels;
  }
}
