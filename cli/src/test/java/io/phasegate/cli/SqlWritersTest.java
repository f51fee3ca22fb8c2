package io.phasegate.cli;

import static io.phasegate.cli.PostgresCluster.executeSql;
import static io.phasegate.cli.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.SqlCache;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.format.SqlTable;
import io.phasegate.harness.servers.PostgresServer;
import io.phasegate.internal.node.http.AdminJson;
import io.phasegate.internal.postgres.column.ColumnReadiness;
import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.protocol.GetRowRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.ds.PGSimpleDataSource;

/** The writers of a SQL table other than a healthy application. */
@Tag("slow")
class SqlWritersTest {
  record Card(String title) {}

  private static final SqlTable PRODUCTS = SqlTable.of("products");
  private static final SqlTable RENAMED =
      PRODUCTS.addVersion(2, columns -> columns.renameColumn("title", "name"));
  private static final Format<Card> CARD = Format.define("card", 1, JsonCodec.of(Card.class));

  @TempDir Path directory;
  private PostgresCluster cluster;
  private Phasegate client;
  private SqlCache<Card> cache;

  /** Writes, prints a line, and commits when its input ends. */
  static final class PausedWriter {
    public static void main(String[] arguments) throws Exception {
      try (Phasegate session =
              Phasegate.builder()
                  .clusterFile(Path.of(arguments[0]))
                  .service("shop")
                  .buildName("1")
                  .instance("paused")
                  .sqlTable(PRODUCTS)
                  .dataSource(createDataSource(arguments[1]))
                  .connect();
          Connection connection = session.getDataSource().getConnection()) {
        connection.setAutoCommit(false);
        executeSql(connection, "INSERT INTO notes VALUES ('stale')");
        System.out.println("written");
        System.in.transferTo(OutputStream.nullOutputStream());
        connection.commit();
      } catch (SQLException e) {
        System.out.println(e.getMessage());
      }
    }
  }

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new PostgresCluster(directory);
    cluster.executeSql(
        """
        CREATE TABLE products (id bigint PRIMARY KEY, title text);
        CREATE TABLE notes (note text);
        INSERT INTO products VALUES (1, 'old')
        """);
    client = connectClient(PRODUCTS);
    cache = client.getSqlCache(PRODUCTS, CARD, "card:");
    for (int readCount = 0; readCount < 100; readCount++) {
      assertThat(getTitle()).contains("old");
      assertThat(cache.getIfPresent("1")).as("the entry before enforce").isEmpty();
    }
    cluster.nodes.runSuccessfully("enforce products");
    cluster.nodes.runSuccessfully("enforce notes");
    waitUntil(() -> getTitle().equals(cache.getIfPresent("1").map(Card::title)));
  }

  @AfterEach
  void stopCluster() {
    if (cluster != null) {
      client.close();
      cluster.close();
    }
  }

  @Test
  void invalidatesRowsAfterEnforceWithQualifiedName() throws Exception {
    cluster.nodes.runSuccessfully("enforce public.products");

    try (Connection connection = client.getDataSource().getConnection()) {
      executeSql(connection, "UPDATE products SET title = 'new'");
    }

    assertThat(getTitle()).contains("new");
    assertThat(client.getState().getPrefixKeyEpochsMap()).as("renewed keys").isEmpty();
  }

  @Test
  void dropsEntriesFromBeforeEnforceRepairedTriggers() throws Exception {
    cluster.executeSql(
        "ALTER TABLE products DISABLE TRIGGER USER; UPDATE products SET title = 'new'");

    cluster.nodes.runSuccessfully("enforce products");

    assertThat(getTitle()).contains("new");
    waitUntil(() -> getTitle().equals(cache.getIfPresent("1").map(Card::title)));
  }

  @Test
  void replacesPooledConnectionToAnotherDatabase() throws Exception {
    cluster.executeSql("CREATE DATABASE other");
    String testThreadName = Thread.currentThread().getName();
    AtomicBoolean isMisdirected = new AtomicBoolean();
    PGSimpleDataSource dataSource =
        new PGSimpleDataSource() {
          private static final long serialVersionUID = 1;

          @Override
          public Connection getConnection() throws SQLException {
            boolean isTestThread = Thread.currentThread().getName().equals(testThreadName);
            return DriverManager.getConnection(
                cluster.server.getUri()
                    + (isTestThread && isMisdirected.getAndSet(false) ? "&dbname=other" : ""));
          }
        };
    try (Phasegate session =
        cluster.createBuilder("1").sqlTable(PRODUCTS).dataSource(dataSource).connect()) {
      isMisdirected.set(true);
      try (Connection connection = session.getDataSource().getConnection()) {
        assertThat(executeSql(connection, "SELECT title FROM products")).containsExactly("old");
      }
    }
  }

  @Test
  void runsSqlWithoutCoordinatorOnlyUntilStandbyIsPromoted() throws Exception {
    try (PostgresServer standby = cluster.server.startStandby(directory, List.of());
        Connection standbyConnection = DriverManager.getConnection(standby.getUri());
        Connection writer = client.getDataSource().getConnection();
        Connection reader = client.getDataSource().getConnection()) {
      waitUntil(
          () ->
              cluster
                  .executeSql("SELECT min(standby_count) FROM phasegate.primary_leases")
                  .contains("1"));
      cluster.nodes.stopNode("coordinator-1");
      waitForLeaseExpiry();
      executeSql(reader, "SET default_transaction_read_only = on");
      runSql("INSERT INTO notes VALUES ('command')").expectExitCode(ExitCode.SUCCESS);
      waitForLeaseExpiry();
      assertThat(executeSql(reader, "TABLE notes")).containsExactly("command");
      writer.setAutoCommit(false);
      executeSql(writer, "INSERT INTO notes VALUES ('lost')");

      executeSql(standbyConnection, "SELECT pg_promote()");
      waitForLeaseExpiry();

      FutureTask<List<String>> query = new FutureTask<>(() -> executeSql(reader, "TABLE notes"));
      new Thread(query).start();
      assertThatThrownBy(writer::commit)
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("08007"));
      assertThatThrownBy(query::get).hasMessageContaining("confirm that the server is the primary");
    }
  }

  @Test
  void cachesNoValueThatLoaderReadFromStandby() throws Exception {
    assertThat(readAfterLoadFromStandby(/* usesWrapper= */ true)).isEmpty();
  }

  @Test
  void cachesValueThatLoaderReadWithoutWrapper() throws Exception {
    assertThat(readAfterLoadFromStandby(/* usesWrapper= */ false)).contains(new Card("old"));
  }

  /** Returns the entry of a row after a loader has read its replaced value. */
  private Optional<Card> readAfterLoadFromStandby(boolean usesWrapper) throws Exception {
    ThreadLocal<String> routedUrl = ThreadLocal.withInitial(cluster.server::getUri);
    PGSimpleDataSource router =
        new PGSimpleDataSource() {
          private static final long serialVersionUID = 1;

          @Override
          public Connection getConnection() throws SQLException {
            return DriverManager.getConnection(routedUrl.get());
          }
        };
    try (PostgresServer standby =
            cluster.server.startStandby(directory, List.of("recovery_min_apply_delay=1h"));
        Phasegate session =
            cluster
                .createBuilder("1")
                .dataSource(router)
                .cacheBinding(PRODUCTS, CARD, "card:")
                .connect()) {
      SqlCache<Card> cards = session.getSqlCache(PRODUCTS, CARD, "card:");
      SqlCache.Loader<Card, SQLException> loader =
          () -> {
            routedUrl.set(standby.getUri());
            try (Connection connection =
                (usesWrapper ? session.getDataSource() : router).getConnection()) {
              return Optional.of(
                  new Card(executeSql(connection, "SELECT title FROM products").get(0)));
            } finally {
              routedUrl.remove();
            }
          };
      try (Connection connection = session.getDataSource().getConnection()) {
        executeSql(connection, "UPDATE products SET title = 'new'");
      }
      // A replay of that invalidation can refuse or drop a fill, so one round proves nothing.
      for (int round = 0; round < 20; round++) {
        String laterKey = Integer.toString(2 + round);
        assertThat(cards.get("1", loader)).contains(new Card("old"));
        waitUntil(
            () ->
                cards
                    .get(laterKey, () -> Optional.of(new Card("")))
                    .equals(cards.getIfPresent(laterKey)));
        Optional<Card> entry = cards.getIfPresent("1");
        if (entry.isPresent()) {
          return entry;
        }
      }
      return Optional.empty();
    }
  }

  @Test
  void commandEndsAtTimeoutWhileSynchronousStandbyIsDown() throws Exception {
    cluster.executeSql("ALTER SYSTEM SET synchronous_standby_names = 'absent'");
    cluster.executeSql("SELECT pg_reload_conf()");
    try {
      waitUntil(
          () ->
              !cluster
                  .executeSql("SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
                  .isEmpty());

      CommandResult result =
          CompletableFuture.supplyAsync(
                  () -> runSql("INSERT INTO notes VALUES ('new')", "--timeout=5s"))
              .get(60, TimeUnit.SECONDS);

      assertThat(result.errors()).contains("TIMEOUT", "may have committed");
    } finally {
      cluster.executeSql("ALTER SYSTEM RESET synchronous_standby_names");
      cluster.executeSql("SELECT pg_reload_conf()");
    }
  }

  @Test
  void writesThatChangeNoRowWaitForSynchronousStandby() throws Exception {
    cluster.executeSql(
        "CREATE FUNCTION remove_product() RETURNS void LANGUAGE sql AS 'DELETE FROM products WHERE false'");
    List<String> writes =
        List.of(
            "DELETE FROM notes WHERE false",
            "WITH deleted AS (DELETE FROM notes WHERE false RETURNING 1) SELECT count(*) FROM deleted",
            "SELECT remove_product()");
    try (Connection connection = client.getDataSource().getConnection()) {
      String cancellation =
          "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND pid = "
              + executeSql(connection, "SELECT pg_backend_pid()").get(0);
      cluster.executeSql("ALTER SYSTEM SET synchronous_standby_names = 'absent'");
      cluster.executeSql("SELECT pg_reload_conf()");
      waitUntil(
          () -> cluster.executeSql("SELECT wait_event FROM pg_stat_activity").contains("SyncRep"));
      for (boolean autoCommit : List.of(true, false)) {
        connection.setAutoCommit(autoCommit);
        assertThat(executeSql(connection, "WITH one AS (SELECT 1) TABLE one")).containsExactly("1");
        for (String sql : writes) {
          FutureTask<Void> write =
              new FutureTask<>(
                  () -> {
                    executeSql(connection, sql);
                    if (!autoCommit) {
                      connection.commit();
                    }
                    return null;
                  });
          new Thread(write).start();
          waitUntil(() -> cluster.executeSql(cancellation).isEmpty() && write.isDone());

          assertThatThrownBy(write::get, "autoCommit=%s: %s", autoCommit, sql)
              .cause()
              .hasFieldOrPropertyWithValue("SQLState", "08007");
        }
      }
    } finally {
      cluster.executeSql("ALTER SYSTEM RESET synchronous_standby_names");
      cluster.executeSql("SELECT pg_reload_conf()");
    }
  }

  private void waitForLeaseExpiry() throws Exception {
    waitUntil(() -> cluster.executeSql("SELECT phasegate.get_lease_millis() < 0").contains("t"));
  }

  @Test
  void runsQueryOfRoleWithoutAccessToLibraryTables() throws Exception {
    cluster.executeSql("CREATE ROLE reporter LOGIN; GRANT SELECT ON products TO reporter");
    for (String privilege : List.of("", "GRANT USAGE ON SCHEMA phasegate TO reporter")) {
      cluster.executeSql(privilege);
      try (Connection connection = client.getDataSource().getConnection("reporter", "")) {
        assertThat(executeSql(connection, "SELECT current_user || ' ' || title FROM products"))
            .containsExactly("reporter old");
      }
    }
  }

  @Test
  void commitsAfterSwitchToRoleWithoutAccessToLibrarySchema() throws Exception {
    cluster.executeSql(
        """
        CREATE ROLE tenant; CREATE TABLE visits (name text); GRANT ALL ON visits TO tenant;
        CREATE FUNCTION record_role() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN UPDATE visits SET name = current_user; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER record_role AFTER INSERT ON visits INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION record_role()
        """);
    try (Connection connection = client.getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      for (String sql : List.of("TABLE visits", "INSERT INTO visits VALUES ('')")) {
        executeSql(connection, "SET LOCAL ROLE tenant; " + sql);
        connection.commit();
      }
    }
    assertThat(cluster.executeSql("TABLE visits")).containsExactly("tenant");
  }

  @Test
  void dropsEntriesWhenColumnIsReplacedButNotWhenOneIsAdded() throws Exception {
    cluster.nodes.runSuccessfully(
        "sql --file " + cluster.writeFile("ALTER TABLE products ADD name text DEFAULT 'new'"));
    assertThat(client.getState().getPrefixKeyEpochsMap()).isEmpty();

    cluster.nodes.runSuccessfully(
        "sql --file "
            + cluster.writeFile(
                "ALTER TABLE products DROP title; ALTER TABLE products RENAME name TO title"));

    assertThat(getTitle()).contains("new");
  }

  @Test
  void refusesCommandInDatabaseOfAnotherCluster() throws Exception {
    cluster.executeSql("UPDATE phasegate.heartbeats SET cluster_id = cluster_id # 2");

    cluster
        .nodes
        .runCommand("sql --file " + cluster.writeFile("DELETE FROM products"))
        .expectExitCode(ExitCode.REFUSED);
    cluster.nodes.runCommand("enforce products").expectExitCode(ExitCode.REFUSED);

    assertThat(cluster.executeSql("SELECT title FROM products")).containsExactly("old");
  }

  @Test
  void dropsEntriesThatAnotherClientHasRewrittenAtNextPoll() throws Exception {
    cluster.nodes.stopNode("coordinator-1");
    cluster.executeSql("ALTER TABLE products ALTER title TYPE text USING 'new'");
    assertThat(getTitle()).contains("old");

    cluster.nodes.startNode("coordinator-1");

    waitUntil(() -> getTitle().equals(Optional.of("new")));
  }

  @Test
  void dropsEntriesOfRewrittenTable() throws Exception {
    cluster.nodes.runSuccessfully(
        "sql --file "
            + cluster.writeFile("ALTER TABLE products ALTER title TYPE text USING 'new'"));

    assertThat(getTitle()).contains("new");
  }

  @Test
  void servesNoRowOfDroppedPartition() throws Exception {
    cluster.executeSql(
        """
        DROP TABLE products;
        CREATE TABLE products (id bigint PRIMARY KEY, title text) PARTITION BY LIST (id);
        CREATE TABLE second_product PARTITION OF products FOR VALUES IN (2);
        INSERT INTO products VALUES (2, 'dropped')
        """);
    cluster.nodes.runSuccessfully("enforce products");
    for (int readCount = 0; readCount < 100; readCount++) {
      assertThat(cache.get("2", () -> Optional.of(new Card("dropped")))).isPresent();
    }
    cluster.executeSql("DROP TABLE second_product");
    assertThat(cache.getIfPresent("2")).isEmpty();
  }

  @Test
  void commandEditsAtomicallyAndInvalidatesWithoutCoordinator() throws Exception {
    cluster.nodes.stopNode("coordinator-1");
    assertThat(
            runSql("DELETE FROM products", "--dry-run").expectExitCode(ExitCode.SUCCESS).output())
        .contains("rowCount=1", "rolled back");
    assertThat(
            runSql("DELETE FROM products; SELECT 1 / 0").expectExitCode(ExitCode.REFUSED).errors())
        .contains("division by zero", "22012");
    runSql("DELETE FROM products; COMMIT").expectExitCode(ExitCode.REFUSED);
    runSql().expectExitCode(ExitCode.USAGE);
    assertThat(cluster.executeSql("SELECT title FROM products")).containsExactly("old");

    Path script =
        cluster.writeFile("UPDATE products SET title = 'new?' RETURNING title, NULL AS other;");
    assertThat(runSql("--file=" + script, "--json").expectExitCode(ExitCode.SUCCESS).output())
        .contains("\"rows\":[[\"new?\",null]]");
    assertThat(getTitle()).contains("new?");
  }

  @Test
  void cachesNoRowOfTableThatSubscriptionFills() throws Exception {
    // This registers the table as REFRESH PUBLICATION does, which would need a publisher.
    cluster.executeSql(
        """
        CREATE SUBSCRIPTION copies CONNECTION '' PUBLICATION source WITH (connect = false, slot_name = NONE);
        INSERT INTO pg_subscription_rel SELECT oid, 'products'::regclass, 'r', NULL FROM pg_subscription
        """);

    waitUntil(() -> cache.getIfPresent("1").isEmpty());

    for (int readCount = 0; readCount < 100; readCount++) {
      assertThat(getTitle()).contains("old");
      assertThat(cache.getIfPresent("1")).isEmpty();
    }
  }

  @Test
  void commandIgnoresDefaultIsolationOfDatabase() throws Exception {
    cluster.executeSql("ALTER DATABASE postgres SET default_transaction_isolation = serializable");

    runSql("UPDATE products SET title = 'new'").expectExitCode(ExitCode.SUCCESS);

    assertThat(getTitle()).contains("new");
  }

  /** The database reports a change of which the process does not know, as after a pause. */
  @Test
  void refusesResultAndWriteOfProcessThatHasMissedChange() throws Exception {
    try (Connection connection = client.getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      executeSql(connection, "SELECT * FROM products");
      cluster.executeSql(
          """
          CREATE OR REPLACE FUNCTION phasegate.list_column_changes() RETURNS json LANGUAGE sql AS
            $$SELECT '[{"format": "products", "version": 2, "start_epoch": 999999, "stage": "READY"}]'::json$$
          """);
      Thread.sleep(ColumnReadiness.LEASE_DURATION.toMillis());

      for (String sql :
          List.of("SELECT * FROM products", "INSERT INTO notes SELECT p::text FROM products p")) {
        assertThatThrownBy(() -> executeSql(connection, sql))
            .hasMessageContaining("the columns of table=products have changed")
            .hasFieldOrPropertyWithValue("SQLState", "40003");
      }
    }
  }

  @Test
  void commandWaitsOnlyForTablesThatItHasAltered() throws Exception {
    cluster.nodes.stopNode("coordinator-1");
    cluster.executeSql("VACUUM FULL products");

    runSql("UPDATE products SET title = 'new'", "--timeout=10s").expectExitCode(ExitCode.SUCCESS);
    assertThat(getTitle()).contains("new");
    assertThat(
            runSql("ALTER TABLE products ALTER title TYPE text USING 'newer'", "--timeout=3s")
                .errors())
        .contains("has not dropped the cache entries");
  }

  @Test
  void commandRefusesRollbackAndUndecodedArgument() throws Exception {
    cluster.executeSql("CREATE TABLE orders AS SELECT 1 AS id");
    for (String end : List.of("ROLLBACK; DELETE FROM orders", "ABORT")) {
      runSql("UPDATE products SET title = 'new'; " + end, "--dry-run")
          .expectExitCode(ExitCode.REFUSED);
    }
    runSql("SAVEPOINT a; DELETE FROM orders; ROLLBACK WORK TO a").expectExitCode(ExitCode.SUCCESS);
    assertThat(
            runSql("UPDATE products SET title = 'Caf\uFFFD'")
                .expectExitCode(ExitCode.USAGE)
                .errors())
        .contains("--file");
    assertThat(cluster.executeSql("SELECT title FROM products, orders")).containsExactly("old");
  }

  @Test
  void cachesNoValueThatLoaderWroteWithQuery() throws Exception {
    cluster.executeSql(
        "CREATE FUNCTION add_product() RETURNS void LANGUAGE sql AS 'INSERT INTO products VALUES (2)'");
    try (Connection connection = client.getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      client.joinTransaction(connection);
      SqlCache.Lookup<Card> lookup = cache.lookUp("2");
      executeSql(connection, "SELECT add_product()");
      lookup.filler().accept(new Card("uncommitted"));
      connection.rollback();
      lookup.filler().accept(new Card("rolled back"));
    }
    waitUntil(
        () -> cache.get("3", () -> Optional.of(new Card(""))).equals(cache.getIfPresent("3")));
    assertThat(cache.getIfPresent("2")).isEmpty();
  }

  @Test
  void commandInsertsWithNamedVersionDuringChange() throws Exception {
    applyRename("1d");
    String insert = "INSERT INTO products (id, name) VALUES (2, 'new')";
    assertThat(runSql(insert).expectExitCode(ExitCode.REFUSED).errors())
        .contains("MISSING_VERSION");
    assertThat(
            runSql(insert, "--table-version=products=3").expectExitCode(ExitCode.REFUSED).errors())
        .contains("NOT_ADMITTED");
    runSql(insert, "--table-version=products=2").expectExitCode(ExitCode.SUCCESS);
    assertThat(cluster.executeSql("SELECT title FROM products WHERE id = 2"))
        .containsExactly("new");
  }

  @Test
  void invalidatesEditWithoutLibraryAndRaisesFillRevision() throws Exception {
    try (Connection connection = DriverManager.getConnection(cluster.server.getUri())) {
      connection.setAutoCommit(false);
      String editId = executeSql(connection, "SELECT phasegate.start_edit('products=1')").get(0);
      executeSql(connection, "UPDATE products SET title = 'new'");
      cluster.executeSql("SELECT pg_current_xact_id()");
      long revision = getFillRevision();
      connection.commit();
      assertThat(getFillRevision()).isGreaterThan(revision);
      waitUntil(
          () ->
              cluster
                  .executeSql("SELECT phasegate.is_invalidated('" + editId + "')")
                  .contains("t"));
    }
    assertThat(getTitle()).contains("new");
  }

  @Test
  void invalidatesEditBeforeWaitReturns() throws Exception {
    try (Connection connection = DriverManager.getConnection(cluster.server.getUri())) {
      connection.setAutoCommit(false);
      for (int round = 0; round < 20; round++) {
        waitUntil(() -> getTitle().equals(cache.getIfPresent("1").map(Card::title)));
        String editId = executeSql(connection, "SELECT phasegate.start_edit('products=1')").get(0);
        executeSql(connection, "UPDATE products SET title = 'round " + round + "'");
        connection.commit();
        executeSql(connection, "SELECT phasegate.wait_for_invalidation('" + editId + "')");
        assertThat(getTitle()).contains("round " + round);
      }
    }
  }

  @Test
  void refusesWaitThatCouldMissRowsOfEdit() throws Exception {
    String wait = "SELECT phasegate.wait_for_invalidation";
    assertThatThrownBy(() -> cluster.executeSql(wait + "(phasegate.start_edit('products=1'))"))
        .hasMessageContaining("after COMMIT");
    assertThatThrownBy(() -> cluster.executeSql(wait + "(NULL)"))
        .hasMessageContaining("not a result of start_edit");
    assertThatThrownBy(
            () -> cluster.executeSql("BEGIN ISOLATION LEVEL REPEATABLE READ; " + wait + "('1')"))
        .hasMessageContaining("read committed");
    try (PostgresServer standby = cluster.server.startStandby(directory, List.of());
        Connection connection = DriverManager.getConnection(standby.getUri())) {
      assertThatThrownBy(() -> executeSql(connection, wait + "('1')"))
          .hasMessageContaining("on the primary");
    }
  }

  @Test
  void refusesWriteWithEpochThatWouldNotWaitForCache() throws Exception {
    String start = "BEGIN; SET LOCAL phasegate.epoch = " + client.getState().getEpoch();

    assertThatThrownBy(
            () -> cluster.executeSql(start + "; UPDATE products SET title = 'new'; COMMIT"))
        .hasMessageContaining("phasegate.start_edit");

    assertThat(cluster.executeSql("SELECT title FROM products")).containsExactly("old");
  }

  @Test
  void keepsIdAndVersionsOfFirstEditInTransaction() throws Exception {
    try (Connection connection = DriverManager.getConnection(cluster.server.getUri())) {
      connection.setAutoCommit(false);
      List<String> editId = executeSql(connection, "SELECT phasegate.start_edit('products=1')");
      assertThat(executeSql(connection, "SELECT phasegate.start_edit('')")).isEqualTo(editId);
      assertThat(executeSql(connection, "SHOW phasegate.versions")).containsExactly("products=1");
    }
  }

  @Test
  void missesEntryOfRolledBackColumnChange() throws Exception {
    applyRename("1d");
    try (Phasegate renamed = connectClient(RENAMED)) {
      SqlCache<Card> cards = renamed.getSqlCache(RENAMED, CARD, "card:");
      waitUntil(
          () -> cards.get("2", () -> Optional.of(new Card("x"))).equals(cards.getIfPresent("2")));
    }
    cluster.nodes.runSuccessfully("apply " + writeManifest(PRODUCTS));
    cluster.nodes.runSuccessfully("rollback products");
    waitUntil(() -> client.getState().getFormatsOrThrow("products").getColumnChangesCount() == 0);
    waitUntil(() -> getTitle().equals(cache.getIfPresent("1").map(Card::title)));

    assertThat(cache.getIfPresent("2")).isEmpty();
  }

  @Test
  void refusesCommitsOfContractedVersion() throws Exception {
    client.close();
    Process writer =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                PausedWriter.class.getName(),
                cluster.nodes.clusterFile.toString(),
                cluster.server.getUri())
            .redirectError(directory.resolve("writer.log").toFile())
            .start();
    try (Connection script = DriverManager.getConnection(cluster.server.getUri())) {
      script.setAutoCommit(false);
      executeSql(
          script, "SELECT phasegate.start_edit('products=1'); INSERT INTO notes VALUES ('stale')");
      assertThat(writer.inputReader(UTF_8).readLine()).isEqualTo("written");
      sendSignal(writer, "STOP");
      cluster.nodes.runSuccessfully("evict --instance paused");
      applyRename("0s");
      client = connectClient(RENAMED);
      cluster.nodes.runSuccessfully("wait products --until stable");

      writer.getOutputStream().close();
      sendSignal(writer, "CONT");

      assertThat(writer.inputReader(UTF_8).readLine()).contains("NOT_ADMITTED");
      assertThatThrownBy(script::commit).hasMessageContaining("NOT_ADMITTED");
      assertThat(cluster.executeSql("TABLE notes")).isEmpty();
    } finally {
      writer.destroyForcibly();
    }
  }

  private static void sendSignal(Process process, String signal) throws Exception {
    assertThat(
            new ProcessBuilder("bash", "-c", "kill -" + signal + " " + process.pid())
                .start()
                .waitFor())
        .isZero();
  }

  private static DataSource createDataSource(String url) {
    PGSimpleDataSource dataSource = new PGSimpleDataSource();
    dataSource.setUrl(url);
    return dataSource;
  }

  private Phasegate connectClient(SqlTable table) {
    return cluster
        .createBuilder(Integer.toString(table.getVersion()))
        .dataSource(createDataSource(cluster.server.getUri()))
        .cacheBinding(table, CARD, "card:")
        .connect();
  }

  private void applyRename(String revertWindow) throws IOException {
    cluster.nodes.runSuccessfully(
        "apply " + writeManifest(RENAMED) + " --revert-window " + revertWindow);
  }

  private Path writeManifest(SqlTable table) throws IOException {
    ServiceBuild build =
        ServiceBuild.newBuilder()
            .setClusterVersions(ClusterVersions.SUPPORTED)
            .setService("shop")
            .setBuild(Integer.toString(table.getVersion()))
            .addCapabilities(table.getCapability())
            .addCapabilities(CARD.getCapability())
            .build();
    return Files.writeString(directory.resolve("shop.json"), AdminJson.toJson(build).toString());
  }

  private CommandResult runSql(String... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of("sql", "--cluster=" + cluster.nodes.clusterFile), Stream.of(arguments))
            .toArray());
  }

  private long getFillRevision() {
    GetRowRequest.Builder request = GetRowRequest.newBuilder().setFormat("products").setKey("1");
    request.getHeaderBuilder().setEpoch(client.getState().getEpoch());
    return cluster.nodes.callStores(
        stores -> stores.getTable().getRow(request.build()).join().getRevision());
  }

  private Optional<String> getTitle() throws SQLException {
    return cache
        .get(
            "1",
            () ->
                cluster.executeSql("SELECT title FROM products WHERE id = 1").stream()
                    .findFirst()
                    .map(Card::new))
        .map(Card::title);
  }
}
