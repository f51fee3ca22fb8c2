package io.phasegate.internal.postgres.application;

import static java.util.Objects.requireNonNull;

import io.phasegate.protocol.ChangedRows;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Reads the notices in which {@code phasegate.record_change} reports the rows of a commit. */
final class ChangedRowNotices {
  /** The message has the invalidation ID, the format and the key, separated by spaces. */
  private static final String ROW_STATE = "PG100";

  /** The message is the {@code marker_id} of the rows that got no notice. */
  private static final String OVERFLOW_STATE = "PG101";

  private static final int PAGE_ROW_COUNT = 1_000;

  private ChangedRowNotices() {}

  static boolean isNotice(SQLWarning warning) {
    return ROW_STATE.equals(warning.getSQLState()) || OVERFLOW_STATE.equals(warning.getSQLState());
  }

  /** Returns a notice for the rows with {@code label}, which the server does not report. */
  static SQLWarning createLabelNotice(String label) {
    return new SQLWarning(label, OVERFLOW_STATE);
  }

  static void readRows(
      Connection connection, List<SQLWarning> warnings, Consumer<ChangedRows> consumer)
      throws SQLException {
    ChangedRows.Builder page = ChangedRows.newBuilder();
    Set<String> readLabels = new HashSet<>();
    for (SQLWarning warning : warnings) {
      if (ROW_STATE.equals(warning.getSQLState())) {
        String[] fields = requireNonNull(warning.getMessage()).split(" ", 3);
        page.setInvalidationId(Long.parseLong(fields[0]))
            .addRowsBuilder()
            .setFormat(fields[1])
            .setKey(fields[2]);
      } else if (OVERFLOW_STATE.equals(warning.getSQLState())
          && readLabels.add(requireNonNull(warning.getMessage()))) {
        readLabelledRows(connection, requireNonNull(warning.getMessage()), page, consumer);
      }
    }
    if (page.getRowsCount() > 0) {
      consumer.accept(page.build());
    }
  }

  /**
   * Leaves the last rows in {@code page}. An absent row has been invalidated by the coordinator.
   */
  private static void readLabelledRows(
      Connection connection, String label, ChangedRows.Builder page, Consumer<ChangedRows> consumer)
      throws SQLException {
    boolean autoCommit = connection.getAutoCommit();
    // The driver uses a cursor only in a transaction.
    connection.setAutoCommit(false);
    try (PreparedStatement query =
        connection.prepareStatement(
            "SELECT format, key FROM phasegate.changed_rows WHERE marker_id = ?")) {
      query.setString(1, label);
      query.setFetchSize(PAGE_ROW_COUNT);
      for (ResultSet rows = query.executeQuery(); rows.next(); ) {
        if (page.getRowsCount() == PAGE_ROW_COUNT) {
          consumer.accept(page.build());
          page.clearRows();
        }
        page.addRowsBuilder().setFormat(rows.getString(1)).setKey(rows.getString(2));
      }
    } finally {
      connection.rollback();
      connection.setAutoCommit(autoCommit);
    }
  }
}
