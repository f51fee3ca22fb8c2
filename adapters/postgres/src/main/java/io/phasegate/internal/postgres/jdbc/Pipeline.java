package io.phasegate.internal.postgres.jdbc;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Collects the statements of a transaction, and sends them with BEGIN and COMMIT in one round trip.
 * The server evaluates the conditions, so it holds no lock while this process computes or is
 * paused. After {@link #commit}, further statements form another transaction.
 */
public final class Pipeline {
  private static final Sql OUTPUT_SETTINGS =
      Sql.of(
          """
      set_config('extra_float_digits', '3', true), set_config('IntervalStyle', 'iso_8601', true),
        set_config('bytea_output', 'hex', true)
      """);

  /**
   * Every statement has one intended plan, by index or tuple ID. The planner settings keep that
   * plan when a table's statistics are out of date, as those of a queue usually are. The lock
   * timeout exceeds the default deadlock_timeout, after which the server cancels a blocking
   * autovacuum. A role's statement_timeout would end counts, and the lock waits after which a
   * paused client is terminated. client_min_messages could hide the warning of an unreplicated
   * commit. The suffix of application_name marks a transaction that may be terminated if it stalls.
   */
  private static final Sql BEGIN =
      Sql.of(
          """
      BEGIN ISOLATION LEVEL READ COMMITTED;
      SELECT set_config('lock_timeout', '1500ms', true), set_config('jit', 'off', true),
        set_config('enable_seqscan', 'off', true), set_config('enable_bitmapscan', 'off', true),
        set_config('enable_hashjoin', 'off', true), set_config('enable_mergejoin', 'off', true),
        set_config('statement_timeout', '0', true), set_config('client_min_messages', 'warning', true),
        set_config('application_name', left(current_setting('application_name'), 51) || ' (phasegate)', true),
        $1
      """,
          OUTPUT_SETTINGS);

  /**
   * Makes a commit wait for the synchronous standbys, which it does only if it has a log record. A
   * write that changes nothing has none, and can depend on a visible commit that they lack. The
   * block needs no privilege in the schema, nor one on the function if there is no such standby.
   */
  public static final Sql STANDBY_WAIT =
      new Sql(
          """
          DO $$ BEGIN
            IF current_setting('synchronous_standby_names') <> '' AND current_setting('transaction_read_only') = 'off' THEN
              PERFORM set_config('client_min_messages', 'warning', true), pg_logical_emit_message(true, 'phasegate', '');
            END IF;
          END $$
          """,
          List.of());

  /** Maps the current row of a result. */
  @FunctionalInterface
  public interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  private record Query<T>(RowMapper<T> mapper, List<T> rows) {
    void readRows(ResultSet result) throws SQLException {
      while (result.next()) {
        rows.add(mapper.mapRow(result));
      }
    }
  }

  /** The statements that make the others atomic. */
  private record Boundaries(Sql begin, String commit, String rollback) {}

  private static final Boundaries UNCHECKED_TRANSACTION =
      new Boundaries(BEGIN, "COMMIT", "ROLLBACK");

  /** The wait is the last call, because the restore replaces every function. */
  private static final Boundaries TRANSACTION =
      new Boundaries(
          Sql.of("$1, phasegate.check_server(), phasegate.wait_for_restore()", BEGIN),
          "COMMIT",
          "ROLLBACK");

  private static final Boundaries SAVEPOINT =
      new Boundaries(
          Sql.of(
              "SAVEPOINT phasegate; SELECT $1 FROM phasegate.start_library_call()",
              OUTPUT_SETTINGS),
          "SELECT phasegate.finish_library_call(); RELEASE phasegate",
          "ROLLBACK TO phasegate; RELEASE phasegate");
  private static final int BEGIN_STATEMENT_COUNT = 2;

  private final Connection connection;
  private final Boundaries boundaries;
  private final List<Sql> preamble;
  private final List<Sql> statements = new ArrayList<>();
  private final Map<Integer, Query<?>> queriesByResultIndex = new HashMap<>();

  /** Creates a pipeline that starts each transaction with the statements of {@code preamble}. */
  public Pipeline(Connection connection, List<Sql> preamble) {
    this(connection, TRANSACTION, preamble);
  }

  private Pipeline(Connection connection, Boundaries boundaries, List<Sql> preamble) {
    this.connection = connection;
    this.boundaries = boundaries;
    this.preamble = preamble;
  }

  /** Returns an empty pipeline whose transactions also start with {@code statement}. */
  public Pipeline withPreamble(Sql statement) {
    return new Pipeline(
        connection, boundaries, Stream.concat(preamble.stream(), Stream.of(statement)).toList());
  }

  /** Creates a pipeline that needs nothing of the schema {@code phasegate}. */
  public static Pipeline createUnchecked(Connection connection) {
    return new Pipeline(connection, UNCHECKED_TRANSACTION, List.of());
  }

  /**
   * Creates a pipeline whose transactions are savepoints in an application's transaction. They use
   * its timeouts, and leave its settings unchanged.
   */
  public static Pipeline createNested(Connection connection) {
    return new Pipeline(connection, SAVEPOINT, List.of());
  }

  /**
   * Commits, and waits until the synchronous standbys have all that this connection has read. A
   * commit is visible without them after its wait was cancelled, or after a restart.
   */
  public void awaitReplication() throws SQLException {
    // A row lock is written to the log, and this mode blocks no other caller.
    addStatement(Sql.of("SELECT FROM phasegate.schema_version FOR KEY SHARE"));
    commit();
  }

  public Connection getConnection() {
    return connection;
  }

  public boolean isNested() {
    return boundaries.equals(SAVEPOINT);
  }

  /** Adds one statement, and ignores its result. */
  public void addStatement(Sql statement) {
    statements.add(statement);
  }

  /** Changes a server setting for the rest of the transaction. */
  public void addSetting(String name, String value) {
    addStatement(Sql.of("SELECT set_config($1, $2, true)", name, value));
  }

  /**
   * Aborts the transaction unless {@code condition} holds; see {@link
   * SqlErrors#findFailedCondition}.
   */
  public void addCondition(String name, Sql condition) {
    addStatement(Sql.of("SELECT phasegate.require_condition($1, $2)", condition, name));
  }

  /** Adds one statement, and returns the list to which {@link #commit} adds its rows. */
  public <T> List<T> addQuery(Sql statement, RowMapper<T> mapper) {
    Query<T> query = new Query<>(mapper, new ArrayList<>());
    queriesByResultIndex.put(BEGIN_STATEMENT_COUNT + preamble.size() + statements.size(), query);
    addStatement(statement);
    return query.rows();
  }

  /** Adds {@code statement}, commits, and returns its rows. */
  public <T> List<T> commitQuery(Sql statement, RowMapper<T> mapper) throws SQLException {
    List<T> rows = addQuery(statement, mapper);
    commit();
    return rows;
  }

  /** Like {@link #commitQuery}, for a statement with one column of text. */
  public List<String> commitTextQuery(Sql statement) throws SQLException {
    return commitQuery(statement, row -> row.getString(1));
  }

  public void commit() throws SQLException {
    Sql transaction =
        Sql.of(
            "$1; $2; $3",
            boundaries.begin(),
            Sql.join(";", Stream.concat(preamble.stream(), statements.stream())),
            Sql.of(boundaries.commit()));
    try (PreparedStatement prepared = connection.prepareStatement(transaction.text())) {
      // With an application's defaultRowFetchSize, a query would stop after that many rows.
      prepared.setFetchSize(0);
      transaction.bindParameters(prepared);
      prepared.execute();
      SqlErrors.checkReplicated(prepared.getWarnings());
      for (int index = 0; !queriesByResultIndex.isEmpty(); index++) {
        Query<?> query = queriesByResultIndex.remove(index);
        if (query != null) {
          query.readRows(prepared.getResultSet());
        }
        prepared.getMoreResults();
      }
    } catch (SQLException e) {
      SQLException failure = SqlErrors.classifyCommitError(e, connection);
      try (Statement rollback = connection.createStatement()) {
        rollback.execute(boundaries.rollback());
      } catch (SQLException rollbackError) {
        failure.addSuppressed(rollbackError);
      }
      throw failure;
    } finally {
      statements.clear();
      queriesByResultIndex.clear();
    }
  }
}
