package io.phasegate.internal.postgres;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.StoreProvider;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import javax.sql.DataSource;

/** Opens a table or a queue of {@code type: postgres}. docs/postgresql.md lists the options. */
public final class PostgresProvider implements StoreProvider {
  @Override
  public String getType() {
    return "postgres";
  }

  @Override
  public FencedStore openStore(StoreKind kind, StoreConfig config, Environment environment) {
    return openStore(
        kind, config, environment, options -> new ConnectionPool(new JdbcUrl(options.url())));
  }

  @Override
  public FencedStore openStore(
      StoreKind kind, StoreConfig config, Environment environment, DataSource dataSource) {
    return openStore(kind, config, environment, options -> new ApplicationConnections(dataSource));
  }

  @Override
  public void checkConfig(StoreKind kind, StoreConfig config) {
    checkKindAndShards(kind, config);
    JdbcUrl unused = new JdbcUrl(PostgresOptions.parse(config.options()).url());
  }

  /** Opens a connection to the database of {@code table}, outside any pool. */
  public static Connection openConnection(StoreConfig config, PostgresTable table)
      throws SQLException {
    JdbcUrl url = new JdbcUrl(PostgresOptions.parse(config.options()).url());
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
    return ServerSurvey.readHighestEpoch(
        new JdbcUrl(PostgresOptions.parse(config.options()).url()));
  }

  private static FencedStore openStore(
      StoreKind kind,
      StoreConfig config,
      Environment environment,
      Function<PostgresOptions, ConnectionSource> connectionFactory) {
    checkKindAndShards(kind, config);
    PostgresOptions options = PostgresOptions.parse(config.options());
    Database database =
        new Database(connectionFactory.apply(options), options.connections(), environment);
    LongSupplier serverSurvey = () -> readHighestEpoch(config);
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
