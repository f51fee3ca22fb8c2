package io.phasegate.internal.postgres;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.StoreProvider;
import io.phasegate.internal.postgres.application.ApplicationConnections;
import io.phasegate.internal.postgres.jdbc.ConnectionPool;
import io.phasegate.internal.postgres.jdbc.ConnectionSource;
import io.phasegate.internal.postgres.jdbc.Database;
import io.phasegate.internal.postgres.jdbc.JdbcUrl;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.PostgresOptions;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.postgres.queue.PostgresQueue;
import io.phasegate.internal.postgres.recovery.ServerSurvey;
import io.phasegate.internal.postgres.table.PostgresTable;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import javax.sql.DataSource;

/** Opens a table or a queue of {@code type: postgres}. docs/postgresql.md lists the options. */
public final class PostgresProvider implements StoreProvider {
  @Override
  public String getType() {
    return "postgres";
  }

  @Override
  public FencedStore openStore(StoreKind kind, StoreConfig config, Environment environment) {
    return openStore(kind, () -> config, environment);
  }

  @Override
  public FencedStore openStore(
      StoreKind kind, Supplier<StoreConfig> config, Environment environment) {
    checkConfig(kind, config.get());
    return createStore(
        kind, config, environment, new ConnectionPool(() -> parseUrl(config.get()), environment));
  }

  @Override
  public FencedStore openStore(
      StoreKind kind, StoreConfig config, Environment environment, DataSource dataSource) {
    checkKindAndShards(kind, config);
    return createStore(
        kind, () -> config, environment, new ApplicationConnections(dataSource, environment));
  }

  @Override
  public FencedStore openStoreBeside(
      FencedStore table, StoreKind kind, Supplier<StoreConfig> config, Environment environment) {
    checkConfig(kind, config.get());
    return createStore(kind, config, environment, ((PostgresTable) table).getConnections());
  }

  @Override
  public void checkConfig(StoreKind kind, StoreConfig config) {
    checkKindAndShards(kind, config);
    JdbcUrl unused = parseUrl(config);
  }

  @Override
  public void checkUpgrade(StoreKind kind, StoreConfig config) {
    if (kind == StoreKind.TABLE) {
      JdbcUrl url = new JdbcUrl(PostgresOptions.parse(config.options()).url());
      try (Connection connection =
          url.openConnection(Map.of("targetServerType", "primary"), /* firstHostIndex= */ 0)) {
        UpgradeCheck.checkDatabase(Pipeline.createUnchecked(connection));
      } catch (SQLException e) {
        throw SqlErrors.createRefusal(e);
      }
    }
  }

  /** Opens a connection to the database of {@code table}, outside any pool. */
  public static Connection openConnection(StoreConfig config, PostgresTable table)
      throws SQLException {
    JdbcUrl url = parseUrl(config);
    for (int hostIndex = 0; ; hostIndex++) {
      Connection connection = url.openConnection(Map.of("targetServerType", "primary"), hostIndex);
      try {
        new Pipeline(connection, List.of(table.createIdentityCheck())).commit();
        return connection;
      } catch (SQLException e) {
        connection.close();
        if (hostIndex + 1 == url.getHostCount()) {
          throw e;
        }
      }
    }
  }

  /** Returns the highest fence of the servers in the URL, or 0 if it has only one. Blocks. */
  public static long readHighestEpoch(StoreConfig config) {
    return new ServerSurvey(() -> parseUrl(config)).readHighestEpoch();
  }

  private static JdbcUrl parseUrl(StoreConfig config) {
    return new JdbcUrl(PostgresOptions.parse(config.options()).url());
  }

  private static FencedStore createStore(
      StoreKind kind,
      Supplier<StoreConfig> config,
      Environment environment,
      ConnectionSource connections) {
    PostgresOptions options = PostgresOptions.parse(config.get().options());
    Database database = new Database(connections, options.connections(), environment);
    ServerSurvey serverSurvey =
        new ServerSurvey(() -> parseUrl(config.get()), options.acceptDataLoss());
    return kind == StoreKind.TABLE
        ? new PostgresTable(database, serverSurvey)
        : new PostgresQueue(database, serverSurvey, environment);
  }

  private static void checkKindAndShards(StoreKind kind, StoreConfig config) {
    if (kind != StoreKind.TABLE && kind != StoreKind.QUEUE) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "type=postgres provides a table or a queue, not kind=" + kind);
    }
    if (config.shardCount() != 1) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "type=postgres has one shard, not shards=" + config.shardCount());
    }
  }
}
