package io.phasegate.cli;

import static io.phasegate.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.SqlCache;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.format.SqlTable;
import io.phasegate.harness.servers.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.ds.PGSimpleDataSource;

/** Handlers that meet a commit whose sender has no acknowledgement yet. */
class SqlHandlerTest {
  record Card(String title) {}

  private static final SqlTable PRODUCTS = SqlTable.of("products");
  private static final Format<Card> CARD = Format.define("card", 1, JsonCodec.of(Card.class));

  private static PostgresServer queueServer;
  private static PostgresCluster cluster;
  private static Phasegate client;
  private static SqlCache<Card> cache;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    ServerAssumptions.assumeServersInstalled();
    queueServer = PostgresServer.start(directory, ProcessBuilder::start, List.of());
    cluster = new PostgresCluster(directory, queueServer);
    cluster.executeSql(
        "CREATE TABLE products (id bigint PRIMARY KEY, title text); INSERT INTO products VALUES (1, 'old')");
    cluster.nodes.runSuccessfully("enforce products");
    PGSimpleDataSource dataSource = new PGSimpleDataSource();
    dataSource.setUrl(cluster.server.getUri());
    client =
        cluster
            .createBuilder("1")
            .dataSource(dataSource)
            .cacheBinding(PRODUCTS, CARD, "card:")
            .connect();
    cache = client.getSqlCache(PRODUCTS, CARD, "card:");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    for (AutoCloseable resource : new AutoCloseable[] {client, cluster, queueServer}) {
      if (resource != null) {
        resource.close();
      }
    }
  }

  @Test
  void readsNoEntryThatItsMessageReplaced() throws Exception {
    assertThat(readBeforeInvalidation("same-thread", Runnable::run)).contains("new");
  }

  @Test
  @ExpectedToFail(
      value = "only the handler's own thread reads the table",
      withExceptions = AssertionError.class)
  void otherThreadReadsNoEntryThatItsMessageReplaced() throws Exception {
    assertThat(readBeforeInvalidation("other-thread", task -> new Thread(task).start()))
        .contains("new");
  }

  @Test
  void acknowledgesDuplicateClaimOnlyAfterStandby() throws Exception {
    Queue<Card> queue = client.getQueue(CARD, "claims");
    queue.enqueue(new Card("")).getOrThrow();
    CompletableFuture<Boolean> secondClaim = new CompletableFuture<>();
    try (QueueConsumer unused =
        queue.consume(
            ConsumerOptions.DEFAULT,
            message -> {
              try (Connection connection = client.getDataSource().getConnection()) {
                connection.setAutoCommit(false);
                client.joinTransaction(connection);
                if (message.claimOnce()) {
                  connection.commit();
                  setStandbyNames("absent");
                  client.joinTransaction(connection);
                  secondClaim.complete(message.claimOnce());
                }
                connection.rollback();
              }
            })) {
      try {
        assertThat(secondClaim.get(60, TimeUnit.SECONDS)).isFalse();
        String waitQuery =
            """
            SELECT pid FROM pg_stat_activity JOIN pg_locks USING (pid)
            WHERE wait_event = 'SyncRep' AND relation = 'phasegate.markers'::regclass OR wait_event = 'advisory'
            """;
        waitUntil(() -> !hasClaimMessage() || !cluster.executeSql(waitQuery).isEmpty());

        assertThat(hasClaimMessage()).isTrue();
      } finally {
        setStandbyNames("");
      }
      waitUntil(() -> !hasClaimMessage());
    }
  }

  private static boolean hasClaimMessage() throws SQLException {
    try (Connection connection = DriverManager.getConnection(queueServer.getUri())) {
      return PostgresCluster.executeSql(connection, "SELECT queue FROM phasegate.messages")
          .contains("claims");
    }
  }

  private static void setStandbyNames(String names) throws Exception {
    cluster.executeSql("ALTER SYSTEM SET synchronous_standby_names = '" + names + "'");
    cluster.executeSql("SELECT pg_reload_conf()");
    waitUntil(
        () ->
            cluster.executeSql("SELECT wait_event FROM pg_stat_activity").contains("SyncRep")
                != names.isEmpty());
  }

  private static Optional<String> readBeforeInvalidation(String queueName, Executor executor)
      throws Exception {
    Queue<Card> queue = client.getQueue(CARD, queueName);
    try (Connection connection = client.getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      client.joinTransaction(connection);
      queue.enqueue(new Card("")).getOrThrow();
      connection.commit();
    }
    // The state that a sender leaves if it stalls after its commit, except that it lasts.
    waitUntil(
        () -> {
          cluster.executeSql("SET phasegate.converting = on; UPDATE products SET title = 'old'");
          getTitle();
          cluster.executeSql("SET phasegate.converting = on; UPDATE products SET title = 'new'");
          return cache.getIfPresent("1").equals(Optional.of(new Card("old")));
        });
    FutureTask<Optional<String>> read = new FutureTask<>(SqlHandlerTest::getTitle);
    try (QueueConsumer unused =
        queue.consume(ConsumerOptions.DEFAULT, message -> executor.execute(read))) {
      return read.get(60, TimeUnit.SECONDS);
    }
  }

  private static Optional<String> getTitle() throws SQLException {
    return cache
        .get(
            "1",
            () ->
                cluster.executeSql("SELECT title FROM products").stream()
                    .findFirst()
                    .map(Card::new))
        .map(Card::title);
  }
}
