package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.store.FencedStore;
import io.phasegate.harness.servers.PostgresServer;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.SystemEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * A server in its own temporary directory, with direct SQL access as code without the library has.
 */
public final class TestDatabase implements AutoCloseable {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);

  final PostgresServer server;
  final SystemEnvironment environment = new SystemEnvironment();

  TestDatabase(Path directory, String... settings) throws IOException, InterruptedException {
    server = PostgresServer.start(directory, ProcessBuilder::start, List.of(settings));
  }

  FencedStore openStore(StoreKind kind) {
    return openStore(kind, server.getUri());
  }

  /** The store resumes a restored or promoted database without an operator. */
  FencedStore openStore(StoreKind kind, String url) {
    return openStore(
        kind, JsonNodeFactory.instance.objectNode().put("url", url).put("acceptDataLoss", true));
  }

  FencedStore openStore(StoreKind kind, JsonNode options) {
    return new PostgresProvider()
        .openStore(kind, new StoreConfig("postgres", 1, 1, List.of(), options), environment);
  }

  void checkUpgrade() {
    JsonNode options = JsonNodeFactory.instance.objectNode().put("url", server.getUri());
    new PostgresProvider()
        .checkUpgrade(StoreKind.TABLE, new StoreConfig("postgres", 1, 1, List.of(), options));
  }

  public Connection openConnection() throws SQLException {
    return DriverManager.getConnection(server.getUri());
  }

  /** Returns a connection with an open transaction in which {@code sql} has run. */
  Connection beginTransaction(String isolationLevel, String sql) throws SQLException {
    Connection connection = openConnection();
    executeSql(connection, "BEGIN ISOLATION LEVEL " + isolationLevel + "; " + sql);
    return connection;
  }

  /** Runs {@code sql} on a new connection, and returns the first column of its first result. */
  List<String> executeSql(String sql) throws SQLException {
    try (Connection connection = openConnection()) {
      return executeSql(connection, sql);
    }
  }

  static List<String> executeSql(Connection connection, String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      if (statement.execute(sql)) {
        ResultSet rows = statement.getResultSet();
        while (rows.next()) {
          values.add(rows.getString(1));
        }
      }
    }
    return values;
  }

  /** A backend outlives its closed connection until its statement ends, and could deadlock. */
  void dropAllTables() throws SQLException {
    executeSql(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()");
    executeSql("DROP SCHEMA IF EXISTS phasegate, public CASCADE; CREATE SCHEMA public");
  }

  static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw PhasegateException.from(e);
    }
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadlineNanos)
          .as("time beyond timeout=%s", WAIT_TIMEOUT)
          .isNegative();
      Thread.sleep(5);
    }
  }

  @Override
  public void close() {
    environment.close();
    server.close();
  }
}
