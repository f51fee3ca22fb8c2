import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.ds.PGSimpleDataSource;

/** Plain SQL on the server that run-case.sh starts with STORE=postgres. */
final class Postgres {
  private Postgres() {}

  static PGSimpleDataSource createDataSource(String role) {
    PGSimpleDataSource dataSource = new PGSimpleDataSource();
    dataSource.setUrl("jdbc:postgresql://127.0.0.1:" + System.getProperty("case.postgresPort") + "/shop?user=" + role);
    return dataSource;
  }

  static Connection openConnection(String role) throws SQLException {
    return createDataSource(role).getConnection();
  }

  /** Returns the rows of the first result as text, or the update count. */
  static String executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        return "count=" + statement.getUpdateCount();
      }
      ResultSet result = statement.getResultSet();
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        List<String> values = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          values.add(result.getString(column));
        }
        rows.add(String.join("|", values));
      }
      return String.join(", ", rows);
    }
  }

  static String executeSql(String role, String sql) throws SQLException {
    try (Connection connection = openConnection(role)) {
      return executeSql(connection, sql);
    }
  }

  /** Runs the documented edit of a client without the library. Returns "acknowledged" or the error. */
  static String tryEdit(String versions, String sql) throws SQLException {
    String outcome = "acknowledged";
    try (Connection connection = openConnection("shop")) {
      executeSql(connection, "BEGIN");
      String editId = executeSql(connection, "SELECT phasegate.start_edit('" + versions + "')");
      executeSql(connection, sql);
      executeSql(connection, "COMMIT");
      executeSql(connection, "SELECT phasegate.wait_for_invalidation('" + editId + "')");
    } catch (SQLException e) {
      outcome = e.getMessage().lines().findFirst().orElse("");
    }
    System.out.println("start_edit('" + versions + "'); " + sql + " -> " + outcome);
    return outcome;
  }

  /** Baselines and enforces {@code table} as {@code format}. {@code mapping} has the remaining YAML entries. */
  static void enforceTable(String format, String table, String mapping) throws Exception {
    Files.writeString(
        Path.of(format + ".yaml"),
        "{format: %s, table: %s, keyColumns: [id], baselineVersion: 1, %s}".formatted(format, table, mapping));
    Fixture.runCommand("baseline", format + ".yaml");
    Fixture.runCommand("enforce", format);
  }
}
