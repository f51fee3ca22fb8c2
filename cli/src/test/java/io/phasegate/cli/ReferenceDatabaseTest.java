package io.phasegate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.phasegate.client.Phasegate;
import io.phasegate.core.format.SqlTable;
import io.phasegate.harness.servers.PgBouncer;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.StringJoiner;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * During a column change, a script of either build fails, or has the result that it has on a
 * database with only that build's columns. {@code -Dsql.seed} and {@code -Dsql.count} select the
 * generated scripts.
 */
class ReferenceDatabaseTest {
  private static final String ERROR_PREFIX = "error ";

  /** The SQLSTATEs that docs/reference/column-changes.md lists for a refused statement. */
  private static final String REFUSAL = "(?s)error (PG011|42702|42803|42501).*";

  private static final String KEYS_PREFIX = "KEYS ";
  private static final List<String> TABLES = List.of("items", "events");

  @TempDir private Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final List<Build> builds = new ArrayList<>();

  private record Build(Connection wrapped, Connection reference) {}

  @AfterEach
  void closeResources() throws Exception {
    Collections.reverse(resources);
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.add(resource);
    return resource;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void givesResultOfReferenceOrRefuses(boolean addsColumn) throws Exception {
    startBuilds(addsColumn, /* usesPooler= */ false);
    SoftAssertions assertions = new SoftAssertions();
    checkForms(addsColumn, assertions);
    checkGeneratedScripts(assertions);
    assertions.assertAll();
  }

  @Test
  void leavesNoPreparedStatementBehindPooler() throws Exception {
    ServerAssumptions.assumePgBouncerInstalled();
    startBuilds(/* addsColumn= */ true, /* usesPooler= */ true);
    SoftAssertions assertions = new SoftAssertions();
    checkForms(/* addsColumn= */ true, assertions);
    assertions
        .assertThat(runScript(builds.get(0).wrapped(), "SELECT name FROM pg_prepared_statements"))
        .isEqualTo("[name] []");
    assertions.assertAll();
  }

  private void checkForms(boolean addsColumn, SoftAssertions assertions) throws Exception {
    for (String line : readResource("forms.txt").lines().skip(3).toList()) {
      for (char digit : line.substring(0, line.indexOf(';')).toCharArray()) {
        checkForm(line, digit - '0', addsColumn, assertions);
      }
    }
  }

  private void checkForm(String line, int version, boolean addsColumn, SoftAssertions assertions)
      throws SQLException {
    String[] fields = line.split(";", 4);
    String description = "version=" + version + " " + line;
    Build build = builds.get(version - 1);
    String expected = runScript(build.reference(), fields[3]);
    if (expected.startsWith(ERROR_PREFIX)
        && ((!addsColumn && fields[3].contains("name"))
            || (fields[2].startsWith("SQL/JSON")
                && build.reference().getMetaData().getDatabaseMajorVersion() < 17))) {
      return;
    }
    assertions.assertThat(expected).as(description).doesNotStartWith(ERROR_PREFIX);
    boolean isRefused =
        addsColumn ? !fields[1].isEmpty() : version == 2 && fields[1].equals("always");
    // The second run uses what the first has cached.
    for (int runCount = 0; runCount < 2; runCount++) {
      String actual = runScript(build.wrapped(), fields[3]);
      if (isRefused) {
        assertions.assertThat(actual).as(description).matches(REFUSAL);
      } else {
        assertions.assertThat(actual).as(description).isEqualTo(expected);
      }
    }
  }

  private void checkGeneratedScripts(SoftAssertions assertions) throws SQLException {
    long seed = Long.getLong("sql.seed", 1);
    int scriptCount = Integer.getInteger("sql.count", 1_000);
    Random random = new Random(seed);
    int errorCount = 0;
    for (int validCount = 0; validCount < scriptCount; ) {
      int version = 1 + random.nextInt(2);
      String script = new RandomSql(random).createScript();
      String expected = runScript(builds.get(version - 1).reference(), script);
      if (!expected.startsWith(ERROR_PREFIX)) {
        validCount++;
        String actual = runScript(builds.get(version - 1).wrapped(), script);
        if (actual.matches(REFUSAL)) {
          errorCount++;
        } else {
          assertions
              .assertThat(actual)
              .as("seed=%d version=%d %s", seed, version, script)
              .isEqualTo(expected);
        }
      }
    }
    System.out.printf("seed=%d scriptCount=%d errorCount=%d%n", seed, scriptCount, errorCount);
    assertions.assertThat(errorCount).as("refused scripts").isLessThan(scriptCount / 10);
  }

  private void startBuilds(boolean addsColumn, boolean usesPooler) throws Exception {
    PostgresCluster cluster = addResource(new PostgresCluster(directory));
    cluster.executeSql("CREATE ROLE reader; " + readResource("schema.sql"));
    TABLES.forEach(table -> cluster.nodes.runSuccessfully("enforce " + table));
    String url = cluster.server.getUri() + "&prepareThreshold=0&defaultRowFetchSize=1";
    String poolUrl =
        usesPooler ? addResource(new PgBouncer(directory, cluster.server)).getUri() : url;
    for (int version = 1; version <= 2; version++) {
      List<SqlTable> tables = new ArrayList<>();
      StringBuilder referenceSchema = new StringBuilder(readResource("schema.sql"));
      for (String name : TABLES) {
        tables.add(version == 1 ? SqlTable.of(name) : declareChange(name, addsColumn));
        if (version == 2) {
          referenceSchema.append(
              (addsColumn
                      ? "ALTER TABLE %1$s DROP fax, ADD name text; UPDATE %1$s SET name = 'n' || id;"
                      : "ALTER TABLE %s DROP fax;")
                  .formatted(name));
        }
      }
      cluster.nodes.runSuccessfully(
          "apply " + cluster.writeManifest(tables.toArray(SqlTable[]::new)));
      PGSimpleDataSource pool = new PGSimpleDataSource();
      pool.setUrl(poolUrl);
      Phasegate.Builder builder = cluster.createBuilder("v" + version).dataSource(pool);
      tables.forEach(builder::sqlTable);
      Phasegate session = addResource(builder.connect());
      cluster.executeSql("CREATE DATABASE reference" + version);
      Connection reference =
          addResource(
              DriverManager.getConnection(url.replace("/postgres?", "/reference" + version + "?")));
      PostgresCluster.executeSql(reference, referenceSchema + readResource("functions.sql"));
      Connection wrapped = addResource(session.getDataSource().getConnection());
      reference.setAutoCommit(false);
      wrapped.setAutoCommit(false);
      builds.add(new Build(wrapped, reference));
    }
    cluster.executeSql(readResource("functions.sql"));
  }

  private static SqlTable declareChange(String table, boolean addsColumn) {
    return SqlTable.of(table)
        .addVersion(
            2,
            columns ->
                (addsColumn ? columns.addColumn("name", "text", "'n' || id::text") : columns)
                    .dropColumnAcceptingLoss("fax", "'none'"));
  }

  private static String readResource(String name) throws IOException {
    try (InputStream input =
        requireNonNull(ReferenceDatabaseTest.class.getResourceAsStream("/statements/" + name))) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  /** Returns the labels and the sorted rows of the last result, and rolls back. */
  private static String runScript(Connection connection, String script) throws SQLException {
    String result = "";
    try {
      for (String call : script.split(" \\| ", -1)) {
        result = runCall(connection, call).orElse(result);
      }
      return result;
    } catch (SQLException e) {
      return ERROR_PREFIX + e.getSQLState() + ": " + e.getMessage();
    } finally {
      connection.rollback();
    }
  }

  private static Optional<String> runCall(Connection connection, String call) throws SQLException {
    boolean returnsKeys = call.startsWith(KEYS_PREFIX);
    String[] parts = call.replace(KEYS_PREFIX, "").split(" @@ ", -1);
    try (PreparedStatement statement =
        connection.prepareStatement(
            parts[0],
            returnsKeys ? Statement.RETURN_GENERATED_KEYS : Statement.NO_GENERATED_KEYS)) {
      for (int index = 1; index < parts.length; index++) {
        statement.setInt(index, Integer.parseInt(parts[index]));
      }
      boolean hasRows = statement.execute();
      return hasRows || returnsKeys
          ? Optional.of(
              formatRows(returnsKeys ? statement.getGeneratedKeys() : statement.getResultSet()))
          : Optional.empty();
    }
  }

  private static String formatRows(ResultSet result) throws SQLException {
    List<String> labels = new ArrayList<>();
    while (labels.size() < result.getMetaData().getColumnCount()) {
      labels.add(result.getMetaData().getColumnLabel(labels.size() + 1));
    }
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int column = 1; column <= labels.size(); column++) {
        row.add(
            result.getMetaData().getColumnType(column) == Types.REF_CURSOR
                ? formatRows((ResultSet) result.getObject(column))
                : result.getString(column));
      }
      rows.add(
          row
              + " by label "
              + (labels.isEmpty() ? "" : result.getString(labels.get(labels.size() - 1))));
    }
    Collections.sort(rows);
    return labels + " " + rows;
  }
}
