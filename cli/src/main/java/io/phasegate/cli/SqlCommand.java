package io.phasegate.cli;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.SqlSession;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.client.cache.CacheQuorum;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.client.sql.FencedConnection;
import io.phasegate.internal.client.table.CacheInvalidator;
import io.phasegate.internal.client.table.RowCommitter;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.postgres.PostgresProvider;
import io.phasegate.internal.postgres.table.PostgresTable;
import io.phasegate.internal.store.driver.SecretReferences;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "sql",
    description = {
      "Runs SQL on the table's PostgreSQL database, as one fenced transaction.",
      "It returns when the cache entries of the changed rows are invalidated."
    },
    footer = {
      "%nExamples:",
      "  phasegate sql 'UPDATE products SET stock = 0 WHERE id = 7'",
      "  phasegate sql --file import.sql --table-version products=3 --dry-run"
    })
final class SqlCommand extends OperatorCommand {
  @Parameters(
      paramLabel = "SQL",
      arity = "0..1",
      description = "Statements, separated by semicolons.")
  private @Nullable String statements;

  @Option(names = "--file", paramLabel = "FILE", description = "Read the statements from FILE.")
  private @Nullable Path file;

  @Option(
      names = "--table-version",
      paramLabel = "TABLE=VERSION",
      description =
          "The version whose columns or payload the SQL uses. An INSERT needs it during a change.")
  private Map<String, Integer> tableVersions = new TreeMap<>();

  @Option(names = "--dry-run", description = "Print the results, and roll back.")
  private boolean dryRun;

  private final ArrayNode results = JsonNodeFactory.instance.arrayNode();
  private final List<String> lines = new ArrayList<>();

  @Override
  int runCommand(AdminClient admin) throws IOException {
    if ((statements == null) == (file == null)) {
      throw new PhasegateException(ErrorCode.INVALID_ARGUMENT, "pass either SQL or --file");
    }
    if (statements != null && statements.indexOf('\uFFFD') >= 0) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "SQL has bytes that the locale's encoding cannot decode; use a UTF-8 locale or --file");
    }
    String sql = statements == null ? Files.readString(requireNonNull(file)) : statements;
    return callStores(
        (environment, stores) -> {
          try {
            runTransaction(environment, stores, sql);
          } catch (SQLException e) {
            String message = e.getMessage() + " (sqlState=" + e.getSQLState() + ")";
            // The classes of a lost connection and of a server shutdown.
            throw String.valueOf(e.getSQLState()).matches("08...|57P..")
                ? PhasegateException.createUnknownOutcome(ErrorCode.UNAVAILABLE, message)
                : new PhasegateException(ErrorCode.FAILED_PRECONDITION, message);
          }
          lines.add(dryRun ? "rolled back" : "committed");
          printResult(
              results.objectNode().put("committed", !dryRun).<JsonNode>set("results", results),
              lines);
          return ExitCode.SUCCESS;
        });
  }

  private void runTransaction(Environment environment, Stores stores, String sql)
      throws SQLException {
    PostgresTable table = BaselineCommand.getPostgresTable(stores);
    OperationRunner runner = OperationRunner.createWithoutSession(environment);
    CacheInvalidator invalidator =
        new CacheInvalidator(
            environment,
            table,
            (keys, rows) ->
                new CacheQuorum(environment, stores.getCache())
                    .invalidate(runner.getState(), keys));
    StoreConfig config = requireNonNull(options.loadCluster().stores().get(StoreKind.TABLE));
    try (Connection delegate =
        PostgresProvider.openConnection(SecretReferences.resolveOptions(config), table)) {
      SqlSession session = table.openSqlSession(delegate, new TreeMap<>(tableVersions));
      if (session.tagStatements(sql, null).controlsTransaction()) {
        throw new PhasegateException(
            ErrorCode.FAILED_PRECONDITION,
            "the command has its own transaction, so omit BEGIN and COMMIT; for statement=ROLLBACK, use --dry-run");
      }
      Map<String, String> earlierStamps = table.computeTableStamps().join();
      Connection connection =
          FencedConnection.wrapConnection(
              delegate, session, runner, new RowCommitter(runner, table, invalidator));
      connection.setAutoCommit(false);
      try (Statement start = connection.createStatement()) {
        // start_edit refuses a higher default_transaction_isolation.
        start.execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
      }
      try (PreparedStatement start =
              connection.prepareStatement(
                  "SELECT phasegate.start_edit(?), set_config('statement_timeout', ?, true), set_config('phasegate.assumes_write_version', 'on', true)");
          Statement statement = connection.createStatement()) {
        start.setString(
            1,
            tableVersions.entrySet().stream()
                .map(entry -> entry.getKey() + "=" + entry.getValue())
                .collect(Collectors.joining(" ")));
        start.setString(2, Long.toString(options.getTimeout(Duration.ZERO).toMillis()));
        start.execute();
        statement.setEscapeProcessing(false);
        for (boolean hasRows = statement.execute(sql);
            hasRows || statement.getUpdateCount() >= 0;
            hasRows = statement.getMoreResults()) {
          if (hasRows) {
            addRows(statement.getResultSet());
          } else {
            results.addObject().put("rowCount", statement.getLargeUpdateCount());
            lines.add("rowCount=" + statement.getLargeUpdateCount());
          }
        }
      }
      if (!dryRun) {
        commitTransaction(connection);
        CacheRenewal.awaitRenewal(environment, table, runner.getState(), earlierStamps, options);
      }
    }
  }

  /** No timeout of the server ends the wait for a synchronous standby. */
  private void commitTransaction(Connection connection) throws SQLException {
    Duration timeout = options.getTimeout(Duration.ZERO);
    if (!timeout.isZero()) {
      connection.setNetworkTimeout(
          Runnable::run, (int) Math.min(Integer.MAX_VALUE, timeout.toMillis()));
    }
    try {
      connection.commit();
    } catch (SQLException e) {
      if (e.getCause() instanceof SocketTimeoutException && !timeout.isZero()) {
        throw PhasegateException.createUnknownOutcome(
            ErrorCode.TIMEOUT,
            "the database has not answered within timeout=%s, and may have committed the command; check its synchronous standbys"
                .formatted(timeout));
      }
      throw e;
    }
  }

  private void addRows(ResultSet rows) throws SQLException {
    ResultSetMetaData metadata = rows.getMetaData();
    String[] columns = new String[metadata.getColumnCount()];
    ObjectNode result = results.addObject();
    ArrayNode columnsJson = result.putArray("columns");
    for (int index = 0; index < columns.length; index++) {
      columns[index] = metadata.getColumnLabel(index + 1);
      columnsJson.add(columns[index]);
    }
    TextTable table = new TextTable(columns);
    ArrayNode rowsJson = result.putArray("rows");
    while (rows.next()) {
      Object[] cells = new Object[columns.length];
      ArrayNode rowJson = rowsJson.addArray();
      for (int index = 0; index < columns.length; index++) {
        String value = rows.getString(index + 1);
        cells[index] = value;
        rowJson.add(value);
      }
      table.addRow(cells);
    }
    lines.addAll(table.formatLines());
  }
}
