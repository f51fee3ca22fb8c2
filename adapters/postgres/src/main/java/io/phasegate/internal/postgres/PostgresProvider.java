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
import java.util.Map;
import java.util.function.Function;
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

  /** Opens a connection to the database of {@code config}, outside any pool. */
  public static Connection openConnection(StoreConfig config) throws SQLException {
    return new JdbcUrl(PostgresOptions.parse(config.options()).url())
        .openConnection(Map.of("targetServerType", "primary"));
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
    return kind == StoreKind.TABLE
        ? new PostgresTable(database)
        : new PostgresQueue(database, environment);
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
