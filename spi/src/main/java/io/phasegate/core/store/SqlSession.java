package io.phasegate.core.store;

import io.phasegate.protocol.ChangedRows;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.GetRowResponse;
import io.phasegate.protocol.OutboxMessage;
import io.phasegate.protocol.RequestHeader;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The database's side of one application connection. Each call blocks. Not thread-safe.
 *
 * <p>A call that the fence refuses throws a {@code PhasegateException} with STALE_EPOCH, and leaves
 * the transaction as it was, so it can be repeated with another epoch.
 */
public interface SqlSession {
  /** The state of the connection, as the server last reported it. */
  enum TransactionState {
    IDLE,
    OPEN,
    FAILED
  }

  /** What the wrapper must know about the statements of one SQL string. */
  enum Property {
    /** A statement is not a plain query. */
    MAY_WRITE,
    /** A statement is DML or a procedure, so its acknowledgement confirms a write. */
    WRITES_ROWS,
    /** A result has all columns of a table, so a new column changes its type. */
    SELECTS_ALL_COLUMNS,
    /** In autocommit mode, a part can commit before the rest fails. */
    MAY_COMMIT_PARTLY,
    ROLLS_BACK,
    /** The last statement rolls back the whole transaction, not only to a savepoint. */
    ENDS_TRANSACTION,
    /** A statement can be DDL, which needs {@link #prepareSchemaChange} in a transaction. */
    MAY_CHANGE_SCHEMA,
    /** No statement takes a snapshot, as SHOW, SET, LOCK and SAVEPOINT do not. */
    TAKES_NO_SNAPSHOT,
    /** A statement has RETURNING, so the driver adds none for the generated keys. */
    HAS_RETURNING,
    /** An asterisk can put columns into a result that {@link #findHiddenColumns} finds. */
    MAY_RETURN_HIDDEN_COLUMNS,
    /** During a column change, the SQL must be tagged again for each execution. */
    DEPENDS_ON_CATALOG,
    /** During a column change, it alters a table, the search path or the version. */
    CHANGES_NAMES,
    /** The only statement begins a transaction. */
    BEGINS_TRANSACTION,
    /** The only statement commits, so {@link #commit} must precede it. */
    COMMITS
  }

  /**
   * An application's SQL with the version comment in each statement.
   *
   * @param adaptedSql the text without the comments, which sees only the build's columns
   * @param columnStamp the value of {@link #getColumnStamp} for which it was adapted
   */
  record TaggedSql(String text, Set<Property> properties, String adaptedSql, long columnStamp) {
    /** Returns whether the SQL begins, commits or rolls back a whole transaction. */
    public boolean controlsTransaction() {
      return properties.contains(Property.BEGINS_TRANSACTION)
          || properties.contains(Property.COMMITS)
          || properties.contains(Property.ENDS_TRANSACTION);
    }
  }

  /**
   * The result of a commit, whose {@code warnings} are for {@link #readChangedRows}. The other
   * components are as in {@link CommitResponse}.
   */
  record Commit(long outboxWriterId, long firstOutboxSequence, @Nullable SQLWarning warnings) {
    /** Creates the result for a store whose outbox has one writer. */
    public Commit(long firstOutboxSequence, @Nullable SQLWarning warnings) {
      this(0, firstOutboxSequence, warnings);
    }
  }

  TransactionState getTransactionState();

  /**
   * Returns why the connection's database is not that of the cluster and generation of {@code
   * header}, if it is not. Begins no transaction, and asks the server once in each generation.
   */
  default Optional<String> findDatabaseMismatch(RequestHeader header) throws SQLException {
    return Optional.empty();
  }

  /**
   * Returns false while another server may have replaced the connection's; the caller then repeats
   * the call. Leaves no transaction open, and checks nothing inside one.
   */
  default boolean confirmPrimary() throws SQLException {
    return true;
  }

  /** Returns whether {@link #confirmPrimary} has found a standby, whose rows can be outdated. */
  default boolean isStandby() {
    return false;
  }

  /** Returns false only if the server confirms that the open transaction has written nothing. */
  default boolean mayHaveWritten() {
    return true;
  }

  /**
   * Starts a READ COMMITTED transaction that can write and has a lock timeout, whatever the
   * defaults of the connection, which is idle and not in autocommit mode.
   */
  default void startLibraryTransaction() throws SQLException {
    throw new SQLFeatureNotSupportedException("the store cannot start its own transaction");
  }

  /**
   * Adds the version comment, and hides the columns of other versions. Refuses a statement that
   * could still see them, or that starts or commits a transaction.
   *
   * @param header with which the statement passes the fence in autocommit mode
   */
  TaggedSql tagStatements(String sql, @Nullable RequestHeader header) throws SQLException;

  /** Returns 0 if no table of the build is changing, and otherwise a value for those changes. */
  default long getColumnStamp() throws SQLException {
    return 0;
  }

  /** Returns the 1-based indexes of the result's columns that belong to other versions. */
  default BitSet findHiddenColumns(ResultSetMetaData metadata) throws SQLException {
    return new BitSet();
  }

  /** Returns the result of {@code DatabaseMetaData.getColumns} for the build's versions. */
  default ResultSet filterCatalogColumns(ResultSet columns) throws SQLException {
    return columns;
  }

  /** Makes {@link #tagStatements} know the column changes of {@code state}, or of a later one. */
  default void adoptColumnChanges(FleetState state) {}

  /**
   * Returns a table that has columns which {@code state} does not announce, or has dropped those of
   * the build's version. Begins no transaction, and may repeat a recent answer.
   */
  default Optional<String> findNewerTable(FleetState state) throws SQLException {
    return Optional.empty();
  }

  /**
   * Makes later comments depend on the column types of {@code state}. A widening makes each
   * statement fail that the server prepared before it, so the driver must not find such a statement
   * by its text. Returns false while a type can change, when no statement may be prepared.
   */
  boolean adoptColumnTypes(FleetState state);

  /**
   * Lets the open transaction alter the tables that it writes. Returns a warning that {@link
   * #readChangedRows} needs after the commit, or null.
   */
  default @Nullable SQLWarning prepareSchemaChange() throws SQLException {
    return null;
  }

  /**
   * Runs {@code action}, whose store calls make their first attempt on this connection instead of
   * another of its pool. The connection is in no transaction.
   */
  default <R> R lendConnection(Supplier<R> action) {
    return action.get();
  }

  /** Stops the epoch in an earlier statement's comment from letting the open transaction commit. */
  default void revokeAutocommitEpoch() throws SQLException {}

  /**
   * Returns a table for which the database lacks the filled columns that {@code state} gives the
   * build's version. Begins no transaction, and may repeat a recent answer.
   */
  default Optional<String> findUnfilledTable(FleetState state) throws SQLException {
    return Optional.empty();
  }

  /**
   * Like {@link #findUnfilledTable}, but repeats no answer if the query that has just run can have
   * reached another server.
   */
  default Optional<String> findUnfilledTableAfterQuery(FleetState state) throws SQLException {
    return findUnfilledTable(state);
  }

  /** Stops the server from keeping the result type of {@code statement}. */
  void disableServerPreparation(Statement statement) throws SQLException;

  /** Makes the driver parse each statement again that the server has prepared. */
  default void discardServerPreparations() throws SQLException {}

  /** Returns whether the fence aborted a statement in autocommit mode with {@code error}. */
  boolean isFenceRefusal(SQLException error);

  /** Reads in the open transaction. A row that may be uncommitted or outdated is uncacheable. */
  GetRowResponse getRow(GetRowRequest request);

  /** Applies all writes and the marker of {@code request} in the open transaction, or nothing. */
  CommitResponse writeRows(CommitRequest request);

  /**
   * Adds {@code messages} to the outbox or to their queues, checks the fence and commits, in one
   * round trip. After an error of class 08 or 57P, the transaction may have committed.
   *
   * @param state that of the epoch of {@code header}
   */
  Commit commit(RequestHeader header, FleetState state, List<OutboxMessage> messages)
      throws SQLException;

  /**
   * Makes the open transaction's commit wait for the synchronous standbys, also if it changes
   * nothing. In autocommit mode it waits itself, and returns warnings for {@link #readChangedRows}.
   */
  default @Nullable SQLWarning requireStandbyWait() throws SQLException {
    return null;
  }

  /** Returns whether {@code warning} is for {@link #readChangedRows}, not for the application. */
  boolean isChangedRowNotice(SQLWarning warning);

  /**
   * After a commit, passes the rows that it changed to {@code consumer}, in pages with one
   * invalidation ID. Throws if a warning says that the commit is not durable.
   */
  void readChangedRows(List<SQLWarning> warnings, Consumer<ChangedRows> consumer)
      throws SQLException;
}
