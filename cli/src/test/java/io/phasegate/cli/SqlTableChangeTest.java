package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.phasegate.client.Phasegate;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.format.SqlTable;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;
import org.postgresql.ds.PGSimpleDataSource;

/** Ships column changes with {@code apply}, while builds of several versions run their own SQL. */
class SqlTableChangeTest {
  private static final int ROW_COUNT = 20_000;
  private static final SqlTable ORIGINAL = SqlTable.of("products");
  private static final SqlTable RENAMED =
      ORIGINAL.addVersion(2, columns -> columns.renameColumn("title", "name"));

  private static final Format<Note> NOTE = Format.define("note", 1, JsonCodec.of(Note.class));

  record Note(String text) {}

  /** The declarations that {@code plan} reads. */
  static final class NewestBuild {
    static final SqlTable PRODUCTS =
        RENAMED.addVersion(
            3,
            columns ->
                columns
                    .addColumn("brand", "text", "split_part(name, ' ', 1)")
                    .addColumn("model", "text", "split_part(name, ' ', 2)")
                    .dropColumn("name", "brand || ' ' || model")
                    .addColumn("cents", "bigint", "price * 100")
                    .dropColumn("price", "cents / 100.0"));

    private NewestBuild() {}
  }

  /** The SQL of one version. An INSERT stores one cent, and an UPDATE adds one. */
  private record Statements(String select, String update, String insert) {}

  private static final List<Statements> STATEMENTS =
      List.of(
          new Statements(
              "title, (price * 100)::bigint",
              "price = price + 0.01, title = 'acme ' || (price * 100 + 1)::bigint",
              "(title, price) VALUES ('acme 1', 0.01)"),
          new Statements(
              "name, (price * 100)::bigint",
              "price = price + 0.01, name = 'acme ' || (price * 100 + 1)::bigint",
              "(name, price) VALUES ('acme 1', 0.01)"),
          new Statements(
              "brand || ' ' || model, cents",
              "cents = cents + 1, model = cents + 1",
              "(brand, model, cents) VALUES ('acme', '1', 1)"));

  @TempDir private Path directory;
  @AutoClose private PostgresCluster cluster;
  private final AtomicLong committedCents = new AtomicLong();

  private void startCluster(int coordinatorCount) throws Exception {
    cluster = new PostgresCluster(directory, /* queueServer= */ null, coordinatorCount);
    cluster.executeSql(
        """
        CREATE TABLE products (id serial PRIMARY KEY, title text NOT NULL, price numeric(10,2) NOT NULL CHECK (price >= 0));
        CREATE INDEX by_title ON products (title);
        INSERT INTO products (title, price) SELECT 'acme 0', 0 FROM generate_series(1, %d)
        """
            .formatted(ROW_COUNT));
    cluster.nodes.runSuccessfully("enforce products");
  }

  @Test
  void shipsRenameSplitAndTypeChangeThroughFailoverAndRevert() throws Exception {
    startCluster(3);
    applyBuild(ORIGINAL);
    try (Build original = new Build(ORIGINAL)) {
      assertThatThrownBy(() -> new Build(RENAMED))
          .hasMessageContaining("NOT_ADMITTED")
          .hasMessageContaining("phasegate apply");
      cluster.nodes.runSuccessfully("record-build " + cluster.writeManifest(RENAMED));
      cluster.nodes.runSuccessfully("start products --hold before-backfill --contract-after 0s");
      cluster.nodes.runSuccessfully("throttle products --rate 2000");
      cluster.nodes.runSuccessfully("promote products --hold before-backfill");
      waitForStatus("converting rows, [1-9]");
      cluster
          .nodes
          .runCommand("can-deploy " + cluster.writeManifest(RENAMED))
          .expectExitCode(ExitCode.REFUSED);
      cluster.nodes.stopNode(waitForStatus("coordinator-\\d"));
      cluster.nodes.runSuccessfully("throttle products --unlimited");

      applyBuild(RENAMED);
      try (Build renamed = new Build(RENAMED)) {
        applyBuild(NewestBuild.PRODUCTS);
        try (Build newest = new Build(NewestBuild.PRODUCTS)) {
          for (Build build : List.of(original, renamed, newest)) {
            build.waitForTransactions();
          }
        }
      }
    }
    try (Build unused = new Build(NewestBuild.PRODUCTS)) {
      waitForStatus("live versions \\[2, 3]");
      assertThatThrownBy(() -> new Build(ORIGINAL))
          .hasMessageContaining("below liveVersions=[2, 3]");
      waitForStatus("the revert window ends");
    }

    applyBuild(RENAMED);
    try (Build reverted = new Build(RENAMED)) {
      reverted.waitForTransactions();
      applyBuild(NewestBuild.PRODUCTS);
      cluster.nodes.runSuccessfully("contract products");
      waitForStatus("the running build uses columns older than version=3");
    }
    try (Build newest = new Build(NewestBuild.PRODUCTS)) {
      waitForColumns("id", "brand", "model", "cents");
      newest.waitForTransactions();
    }
    assertThat(cluster.executeSql("SELECT sum(cents) FROM products WHERE model = cents::text"))
        .containsExactly(committedCents.toString());
    assertThat(cluster.executeSql("SELECT pg_get_indexdef('by_title'::regclass)").get(0))
        .endsWith("(brand, model)");
  }

  @Test
  void replacesRefusedChangeAndRollsBackOnlyUnusedColumns() throws Exception {
    startCluster(1);
    SqlTable partial =
        ORIGINAL.addVersion(2, columns -> columns.addColumn("code", "integer", "title::integer"));
    try (Build original = new Build(ORIGINAL)) {
      assertThat(runRefused("apply " + cluster.writeManifest(partial)))
          .contains("invalid input syntax for type integer");
      applyBuild(RENAMED);
      assertThat(runRefused("apply " + cluster.writeManifest(partial)))
          .contains("differ from those that were applied");
      assertThat(runRefused("rollback products")).contains("uses version=2 of table=products");

      applyBuild(ORIGINAL);
      cluster.nodes.runSuccessfully("rollback products");
      assertThatThrownBy(() -> new Build(RENAMED)).hasMessageContaining("NOT_ADMITTED");
      waitForColumns("id", "title", "price");
      applyBuild(RENAMED);
      original.waitForTransactions();
    }
    assertThat(
            cluster.executeSql(
                "SELECT (sum(price) * 100)::bigint FROM products WHERE name = title"))
        .containsExactly(committedCents.toString());
  }

  @Test
  void plansChangesAndAppliesLaterOneWhileViewHoldsContract() throws Exception {
    startCluster(1);
    cluster.executeSql("CREATE VIEW titles AS SELECT title FROM products");
    Path jarFile = directory.resolve("shop.jar");
    new JarOutputStream(Files.newOutputStream(jarFile), new Manifest()).close();
    String jar = jarFile + " --formats-class " + NewestBuild.class.getName();
    assertThat(cluster.nodes.runSuccessfully("plan products " + jar))
        .contains(
            "products v1 to v2: 20,000 rows checked",
            "index=by_title is copied",
            "the contract waits while view titles depends on column=title",
            "ADD \"cents\" bigint");

    cluster.nodes.runSuccessfully("apply --revert-window 0s " + cluster.writeManifest(RENAMED));
    waitForStatus("view titles depends on column=title");
    cluster.nodes.runSuccessfully("apply --revert-window 0s --service shop " + jar);
    cluster.executeSql("DROP VIEW titles");
    waitForColumns("id", "brand", "model", "cents");
  }

  @Test
  void showsStableOnlyOnceOldColumnsAreDropped() throws Exception {
    startCluster(1);
    applyBuild(ORIGINAL);
    applyBuild(RENAMED);
    try (Connection report = DriverManager.getConnection(cluster.server.getUri())) {
      PostgresCluster.executeSql(report, "BEGIN; LOCK products IN ACCESS SHARE MODE");
      cluster.nodes.runSuccessfully("contract products");
      assertThat(waitForStatus("STABLE|dropping the old columns")).startsWith("dropping");
      waitForStatus("not confirmed; table=products: retrying after");

      cluster.nodes.stopNode("coordinator-1");
      cluster.nodes.startNode("coordinator-1");
      cluster.nodes.runSuccessfully("wait products --until migrated");
      assertThat(waitForStatus("STABLE|dropping the old columns")).startsWith("dropping");
      assertThat(cluster.nodes.runCommand("wait products --until stable --timeout 1s").toString())
          .contains("did not reach phase=STABLE");
    }

    cluster.nodes.runSuccessfully("wait products --until stable");

    assertThat(
            cluster.executeSql(
                "SELECT jsonb_exists(to_jsonb(p), 'title') FROM products p WHERE id = 1"))
        .containsExactly("f");
    assertThat(cluster.nodes.runSuccessfully("status")).contains("v1 -> v2: STABLE");
  }

  @Test
  void refusesChangeWhileRunningBuildDoesNotDeclareTable() throws Exception {
    startCluster(1);
    try (Phasegate unused = cluster.createBuilder("0").connect()) {
      assertThat(runRefused("apply " + cluster.writeManifest(RENAMED)))
          .contains("build=0 does not declare table=products");
    }
  }

  @Test
  void holdsContractUntilServiceThatUsesTableDeclaresIt() throws Exception {
    startCluster(3);
    String query = "SELECT title FROM products WHERE id = 1";
    try (Phasegate reports = createReportsBuilder("1").connect()) {
      assertThat(executeUntilAccepted(reports, query)).containsExactly("acme 0");
      cluster.nodes.runSuccessfully("apply --revert-window 0s " + cluster.writeManifest(RENAMED));
      waitForStatus("service=reports uses without declaring it");
    }
    // Neither the next leader nor the next process has seen the query.
    cluster.nodes.stopNode(waitForStatus("coordinator-\\d"));
    try (Phasegate restarted = createReportsBuilder("1").connect()) {
      cluster.nodes.runSuccessfully(
          "apply --revert-window 0s " + cluster.writeManifest(NewestBuild.PRODUCTS));
      assertThat(executeUntilAccepted(restarted, query)).containsExactly("acme 0");
    }
    try (Phasegate unused = createReportsBuilder("2").sqlTable(RENAMED).connect()) {
      waitForColumns("id", "price", "name", "brand", "model", "cents");
    }
  }

  @Test
  void holdsContractForEachUndeclaredServiceUntilOperatorResumes() throws Exception {
    startCluster(1);
    try (Phasegate reports = createReportsBuilder("1").connect()) {
      try (Phasegate job = createReportsBuilder("1").service("job").connect()) {
        executeUntilAccepted(reports, "SELECT id FROM products WHERE id = 1");
        executeUntilAccepted(job, "SELECT id FROM products WHERE id = 1");
        // Each process reports the table when it confirms the steps of this change.
        cluster.nodes.runSuccessfully("apply --revert-window 0s " + cluster.writeManifest(RENAMED));
      }
      String firstService = waitForStatus("(reports|job)(?= uses without declaring it)");
      assertThat(
              cluster.nodes.runCommand("resume products").expectExitCode(ExitCode.REFUSED).errors())
          .contains("service=" + firstService, "--accept-data-loss");
      cluster.nodes.runSuccessfully("resume products --accept-data-loss");
      waitForStatus(
          (firstService.equals("job") ? "reports" : "job") + " uses without declaring it");
      waitForColumns("id", "title", "price", "name");
      cluster.nodes.runSuccessfully("resume products --accept-data-loss");
      waitForColumns("id", "price", "name");
    }
  }

  @Test
  void holdsContractForSecondStoppedServiceAfterLeaderChange() throws Exception {
    startCluster(3);
    try (Phasegate reports = createReportsBuilder("1").connect();
        Phasegate job = createReportsBuilder("1").service("job").connect()) {
      executeUntilAccepted(reports, "SELECT title FROM products WHERE id = 1");
      executeUntilAccepted(job, "SELECT title FROM products WHERE id = 1");
      cluster.nodes.runSuccessfully("apply --revert-window 0s " + cluster.writeManifest(RENAMED));
    }
    String firstService = waitForStatus("(reports|job)(?= uses without declaring it)");
    String secondPause =
        (firstService.equals("job") ? "reports" : "job") + " uses without declaring it";
    cluster.nodes.stopNode(waitForStatus("coordinator-\\d"));
    waitForStatus(firstService + " uses without declaring it");

    cluster.nodes.runSuccessfully("resume products --accept-data-loss");

    assertThat(waitForStatus(secondPause + "|STABLE")).isEqualTo(secondPause);
    cluster.nodes.runSuccessfully("resume products --accept-data-loss");
    waitForColumns("id", "price", "name");
  }

  @Test
  void endsPauseOfUndeclaredServiceWhenDroppingChangeIsRolledBack() throws Exception {
    startCluster(1);
    SqlTable extended = ORIGINAL.addVersion(2, columns -> columns.addColumn("tag", "text", "NULL"));
    try (Phasegate reports = createReportsBuilder("1").connect()) {
      executeUntilAccepted(reports, "SELECT id FROM products WHERE id = 1");
      applyBuild(extended);
      applyBuild(extended.addVersion(3, columns -> columns.renameColumn("title", "name")));
      waitForStatus("reports uses without declaring it");

      applyBuild(extended);
      cluster.nodes.runSuccessfully("rollback products --to 2");

      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> !cluster.nodes.runSuccessfully("status").contains("without declaring it"));
    }
  }

  @Test
  void rollsBackChangeWhoseContractUndeclaredServiceHolds() throws Exception {
    startCluster(1);
    applyBuild(ORIGINAL);
    try (Phasegate reports = createReportsBuilder("1").connect()) {
      String query = "SELECT title FROM products WHERE id = 1";
      executeUntilAccepted(reports, query);
      applyBuild(RENAMED);
      waitForStatus("reports uses without declaring it");

      applyBuild(ORIGINAL);
      cluster.nodes.runSuccessfully("rollback products");

      waitForColumns("id", "title", "price");
      assertThat(executeUntilAccepted(reports, query)).containsExactly("acme 0");
    }
  }

  @Test
  void holdsContractForStoppedServiceThatHasRunNoQuery() throws Exception {
    startCluster(3);
    createReportsBuilder("1").connect().close();
    cluster.nodes.stopNode(waitForStatus("coordinator-\\d"));
    cluster.nodes.runSuccessfully("apply --revert-window 0s " + cluster.writeManifest(RENAMED));
    waitForStatus("service=reports can reach through its DataSource");
    try (Phasegate reports = createReportsBuilder("1").connect()) {
      assertThat(executeUntilAccepted(reports, "SELECT title FROM products WHERE id = 1"))
          .containsExactly("acme 0");
    }
    try (Phasegate unused = createReportsBuilder("2").sqlTable(RENAMED).connect()) {
      waitForColumns("id", "price", "name");
    }
  }

  @Test
  void endsHoldOfRetiredService() throws Exception {
    startCluster(1);
    createReportsBuilder("1").connect().close();
    cluster.nodes.runSuccessfully("apply --revert-window 0s " + cluster.writeManifest(RENAMED));
    waitForStatus("service=reports can reach");
    cluster.nodes.runSuccessfully("retire reports");
    waitForColumns("id", "price", "name");
  }

  @Test
  void keepsReasonOfUndeclaredServiceThroughOperatorsPause() throws Exception {
    startCluster(1);
    try (Phasegate reports = createReportsBuilder("1").connect()) {
      executeUntilAccepted(reports, "SELECT title FROM products WHERE id = 1");
      cluster.nodes.runSuccessfully("apply --revert-window 0s " + cluster.writeManifest(RENAMED));
      waitForStatus("reports uses without declaring it");
    }
    cluster.nodes.runSuccessfully("pause products");
    assertThat(cluster.nodes.runSuccessfully("status"))
        .contains("paused: requested by an operator", "reports uses without declaring it");

    cluster.nodes.runSuccessfully("resume products");
    assertThat(waitForStatus("paused: the contract|STABLE")).startsWith("paused");
  }

  @Test
  void commandInsertsByPositionOfNamedVersion() throws Exception {
    startCluster(1);
    applyBuild(ORIGINAL);
    applyBuild(
        ORIGINAL.addVersion(2, columns -> columns.dropColumnAcceptingLoss("title", "'none'")));
    cluster.nodes.runSuccessfully(
        "sql --table-version products=2 --file "
            + cluster.writeFile("INSERT INTO products VALUES (0, 7)"));
    assertThat(cluster.executeSql("SELECT price FROM products WHERE id = 0"))
        .containsExactly("7.00");
  }

  @Test
  void contractsEveryChangeOfTableThatOtherServiceIsDeclaredNotToUse() throws Exception {
    startCluster(1);
    try (Phasegate reports = createReportsBuilder("1").connect()) {
      assertThat(executeUntilAccepted(reports, "SELECT 1 AS products")).containsExactly("1");
      cluster.nodes.runSuccessfully("apply --revert-window 0s " + cluster.writeManifest(RENAMED));
      waitForStatus("phasegate declare-unused products --service reports");
      assertThat(runRefused("declare-unused products --service report"))
          .contains("services=[reports, shop]");

      cluster.nodes.runSuccessfully("declare-unused products --service reports");
      waitForColumns("id", "price", "name");
      cluster.nodes.runSuccessfully(
          "apply --revert-window 0s " + cluster.writeManifest(NewestBuild.PRODUCTS));
      waitForColumns("id", "brand", "model", "cents");
    }
  }

  @Test
  void holdsContractAndRollbackForRecordedReader() throws Exception {
    startCluster(1);
    applyBuild(ORIGINAL);
    cluster.nodes.runSuccessfully("record-reader --service revenue products=1");
    assertThat(runRefused("record-reader --service revenue products=2"))
        .contains("has the columns of versions=[1]");
    applyBuild(RENAMED);
    cluster.nodes.runSuccessfully("wait products --until migrated");
    cluster.nodes.runSuccessfully("record-reader --service revenue products=2");
    applyBuild(ORIGINAL);
    assertThat(runRefused("rollback products")).contains("service=revenue uses version=2");

    cluster.nodes.runSuccessfully("record-reader --service revenue products=1");
    applyBuild(RENAMED);
    cluster.nodes.runSuccessfully("contract products");
    waitForStatus("the recorded reader does not read version=2");

    cluster.nodes.runSuccessfully("record-reader --service revenue products=2");
    waitForColumns("id", "price", "name");
  }

  @Test
  void refusesRollbackBeforeSwitchForRecordedReader() throws Exception {
    startCluster(1);
    applyBuild(ORIGINAL);
    cluster.nodes.runSuccessfully("record-build " + cluster.writeManifest(RENAMED));
    cluster.nodes.runSuccessfully("start products --hold before-switch");
    waitForStatus("EXPANDED");
    cluster.nodes.runSuccessfully("record-reader --service revenue products=2");
    assertThat(runRefused("rollback products")).contains("service=revenue uses version=2");

    cluster.nodes.runSuccessfully("record-reader --service revenue products=1");
    cluster.nodes.runSuccessfully("rollback products");
    waitForColumns("id", "title", "price");
  }

  @Test
  void convertsRowThatTriggerInsertsForWriteOfLibrary() throws Exception {
    startCluster(1);
    cluster.executeSql(
        """
        CREATE TABLE notes (id text PRIMARY KEY, body text);
        CREATE FUNCTION add_product() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO products (title, price) VALUES (NEW.id, 1); RETURN NULL; END';
        CREATE TRIGGER add_product AFTER INSERT ON notes FOR EACH ROW EXECUTE FUNCTION add_product()
        """);
    cluster.nodes.runSuccessfully(
        "baseline "
            + cluster.writeFile(
                "{format: note, table: notes, keyColumns: [id], baselineVersion: 1, payloadColumn: body}"));
    cluster.nodes.runSuccessfully("enforce note");
    SqlTable extended = ORIGINAL.addVersion(2, columns -> columns.addColumn("tag", "text", "NULL"));
    applyBuild(extended);
    try (Phasegate undeclared = createReportsBuilder("1").format(NOTE).connect()) {
      undeclared.getTable(NOTE).put("a", new Note("")).getOrThrow();
    }

    cluster.executeSql(
        """
        CREATE OR REPLACE FUNCTION add_product() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO products (title, price, tag) VALUES (NEW.id, 1, NEW.id); RETURN NULL; END'
        """);
    try (Phasegate client = createReportsBuilder("2").format(NOTE).sqlTable(extended).connect();
        Connection connection = client.getDataSource().getConnection()) {
      client.getTable(NOTE).put("b", new Note("")).getOrThrow();
      connection.setAutoCommit(false);
      client.joinTransaction(connection);
      client.getTable(NOTE).put("c", new Note("")).getOrThrow();
      connection.commit();
    }
    assertThat(
            cluster.executeSql(
                "SELECT concat(title, tag) FROM products WHERE price = 1 ORDER BY id"))
        .containsExactly("a", "bb", "cc");
  }

  @Test
  @ExpectedToFail(value = "the query does not show its DDL", withExceptions = SQLException.class)
  void altersWrittenTableInFunctionOfQuery() throws Exception {
    startCluster(1);
    cluster.executeSql(
        "CREATE FUNCTION add_note() RETURNS int LANGUAGE sql AS 'ALTER TABLE products ADD note text; SELECT 1'");
    try (Phasegate client = cluster.connectSqlBuild(ORIGINAL);
        Connection connection = client.getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      PostgresCluster.executeSql(connection, "UPDATE products SET price = 1 WHERE id = 1");
      assertThat(PostgresCluster.executeSql(connection, "SELECT add_note()")).containsExactly("1");
    }
  }

  private Phasegate.Builder createReportsBuilder(String buildName) {
    PGSimpleDataSource dataSource = new PGSimpleDataSource();
    dataSource.setUrl(cluster.server.getUri());
    return cluster.createBuilder(buildName).service("reports").dataSource(dataSource);
  }

  @Test
  void refusesChangeUntilTableIsEnforced() throws Exception {
    startCluster(1);
    cluster.executeSql("DROP TRIGGER phasegate_fence ON products");
    assertThat(runRefused("apply " + cluster.writeManifest(RENAMED)))
        .contains("phasegate enforce products");
    cluster.nodes.runSuccessfully("enforce products");
    applyBuild(RENAMED);
  }

  @Test
  void widensColumnOfStatementThatServerHasPrepared() throws Exception {
    startCluster(1);
    Path manifest =
        cluster.writeManifest(
            ORIGINAL.addVersion(2, columns -> columns.widenColumn("price", "numeric(14,2)")));
    try (Phasegate client = cluster.connectSqlBuild(ORIGINAL);
        Connection connection = client.getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      assertThat(readPricePrecision(connection)).isEqualTo(10);
      CompletableFuture<String> application =
          CompletableFuture.supplyAsync(() -> cluster.nodes.runSuccessfully("apply " + manifest));
      while (!application.isDone()) {
        readPricePrecision(connection);
      }
      application.join();
      assertThat(readPricePrecision(connection)).isEqualTo(14);
    }
  }

  @Test
  void widensColumnOfStatementThatStaysOpen() throws Exception {
    startCluster(1);
    Path manifest =
        cluster.writeManifest(
            ORIGINAL.addVersion(2, columns -> columns.widenColumn("price", "numeric(14,2)")));
    try (Phasegate client = cluster.connectSqlBuild(ORIGINAL);
        Connection connection = client.getDataSource().getConnection();
        PreparedStatement query = connection.prepareStatement("SELECT price FROM products")) {
      connection.setAutoCommit(false);
      for (int count = 0; count < 10; count++) {
        query.executeQuery().close();
        connection.commit();
      }
      cluster.nodes.runSuccessfully("apply " + manifest);

      assertThat(query.executeQuery().getMetaData().getPrecision(1)).isEqualTo(14);
    }
  }

  /** Repeats one query more often than the driver needs to prepare it on the server. */
  private static int readPricePrecision(Connection connection) throws SQLException {
    int precision = 0;
    for (int count = 0; count < 10; count++) {
      try (PreparedStatement query =
          connection.prepareStatement("SELECT price FROM products WHERE id = 1")) {
        precision = query.executeQuery().getMetaData().getPrecision(1);
      }
      connection.commit();
    }
    return precision;
  }

  @Test
  void fillsColumnsAgainAfterRestoreOfEarlierBackup() throws Exception {
    startCluster(1);
    applyBuild(ORIGINAL);
    new Build(ORIGINAL).close();
    Path backup = cluster.server.createBackup(directory);
    applyBuild(NewestBuild.PRODUCTS);

    try (Phasegate client = cluster.connectSqlBuild(NewestBuild.PRODUCTS)) {
      cluster.server.restoreBackup(backup);
      List<String> firstResult =
          executeUntilAccepted(client, "SELECT DISTINCT model = cents::text FROM products");

      assertThat(firstResult).containsExactly("t");
      assertThat(
              executeUntilAccepted(
                  client, "UPDATE products SET cents = 5 WHERE id = 1 RETURNING price"))
          .containsExactly("0.05");
    }
  }

  @Test
  void acceptsSqlAfterServerCrashWhileChangeFails() throws Exception {
    startCluster(1);
    applyBuild(ORIGINAL);
    try (Phasegate client = cluster.connectSqlBuild(ORIGINAL)) {
      runRefused(
          "apply "
              + cluster.writeManifest(
                  ORIGINAL.addVersion(
                      2, columns -> columns.addColumn("code", "integer", "title::integer"))));
      // Unlike a restart, this always starts a generation.
      cluster.server.restoreBackup(cluster.server.createBackup(directory));

      assertThat(
              executeUntilAccepted(
                  client, "UPDATE products SET price = 1 WHERE id = 1 RETURNING price"))
          .containsExactly("1.00");
      // That write waited for the generation, so this statement begins in it.
      assertThat(executeUntilAccepted(client, "SELECT max(price) FROM products"))
          .containsExactly("1.00");
    }
  }

  @Test
  void returnsNoUnfilledColumnAfterRestoreWhileCoordinatorIsDown() throws Exception {
    startCluster(1);
    applyBuild(ORIGINAL);
    cluster.nodes.runSuccessfully("record-build " + cluster.writeManifest(RENAMED));
    cluster.nodes.runSuccessfully("start products --hold before-backfill");
    waitForColumns("id", "title", "price", "name");
    Path backup = cluster.server.createBackup(directory);
    cluster.nodes.runSuccessfully("promote products --hold before-backfill");
    applyBuild(RENAMED);

    try (Phasegate client = cluster.connectSqlBuild(RENAMED)) {
      cluster.nodes.stopNode("coordinator-1");
      cluster.server.restoreBackup(backup);
      CompletableFuture<List<String>> firstResult =
          CompletableFuture.supplyAsync(
              () -> executeUntilAccepted(client, "SELECT DISTINCT name FROM products"),
              task -> new Thread(task).start());
      cluster.nodes.startNode("coordinator-1");

      assertThat(firstResult.join()).containsExactly("acme 0");
    }
  }

  @Test
  void runsDeferredTriggerAndCopyWithVersionOfBuild() throws Exception {
    startCluster(1);
    cluster.executeSql(
        """
        CREATE TABLE discounts (id int);
        CREATE FUNCTION raise_price() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN UPDATE products SET price = price + 1 WHERE id = 1; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER raise_price AFTER INSERT ON discounts INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION raise_price();
        CREATE CONSTRAINT TRIGGER raise_price AFTER DELETE ON products INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION raise_price()
        """);
    applyBuild(ORIGINAL);
    try (Phasegate client = cluster.connectSqlBuild(ORIGINAL);
        Connection connection = client.getDataSource().getConnection()) {
      applyBuild(
          ORIGINAL.addVersion(2, columns -> columns.addColumn("cents", "bigint", "price * 100")));
      PostgresCluster.executeSql(connection, "DELETE FROM products WHERE id = 2");
      connection.setAutoCommit(false);
      PostgresCluster.executeSql(connection, "INSERT INTO discounts VALUES (1)");
      connection.commit();
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(
              connection.nativeSQL("COPY products FROM STDIN"), new StringReader("2\tlamp\t7\n"));
      connection.commit();
    }
    assertThat(cluster.executeSql("SELECT cents FROM products WHERE id <= 2 ORDER BY id"))
        .containsExactly("200", "700");
  }

  @Test
  void removesFormatOnlyOfEmptyTable() throws Exception {
    startCluster(1);
    applyBuild(ORIGINAL);
    cluster.nodes.runSuccessfully("retire shop");
    assertThat(runRefused("remove format products")).contains("table=products has rows");
    cluster.executeSql("DROP TABLE products");
    cluster.nodes.runSuccessfully("remove format products");
  }

  private static List<String> executeUntilAccepted(Phasegate client, String sql) {
    return await()
        .atMost(TestCluster.TIMEOUT)
        .pollInterval(Duration.ofMillis(5))
        .ignoreExceptionsInstanceOf(SQLException.class)
        .until(
            () -> {
              try (Connection connection = client.getDataSource().getConnection()) {
                return PostgresCluster.executeSql(connection, sql);
              }
            },
            rows -> !rows.isEmpty());
  }

  private void applyBuild(SqlTable table) throws IOException {
    cluster.nodes.runSuccessfully("apply " + cluster.writeManifest(table));
  }

  private String runRefused(String commandLine) {
    return cluster.nodes.runCommand(commandLine).expectExitCode(ExitCode.REFUSED).toString();
  }

  /** Waits until the status has a match of {@code regex}, and returns the first one. */
  private String waitForStatus(String regex) {
    Pattern pattern = Pattern.compile(regex);
    String status =
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(() -> cluster.nodes.runSuccessfully("status"), pattern.asPredicate());
    return pattern.matcher(status).results().findFirst().orElseThrow().group();
  }

  private void waitForColumns(String... expectedNames) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                cluster.executeSql(
                    "SELECT column_name FROM information_schema.columns WHERE table_name = 'products' ORDER BY ordinal_position"),
            List.of(expectedNames)::equals);
  }

  /**
   * An admitted process that runs transactions, and checks each row that it reads, until it is
   * closed.
   */
  private final class Build implements AutoCloseable {
    private final Phasegate client;
    private final CompletableFuture<Void> traffic;
    private final AtomicLong transactionCount = new AtomicLong();
    private volatile boolean closed;

    Build(SqlTable table) {
      client = cluster.connectSqlBuild(table);
      traffic =
          CompletableFuture.runAsync(
              () -> runTransactions(table.getVersion()), task -> new Thread(task).start());
    }

    private void runTransactions(int version) {
      Statements statements = STATEMENTS.get(version - 1);
      Random random = new Random(version);
      try (Connection connection = client.getDataSource().getConnection();
          PreparedStatement select =
              connection.prepareStatement(
                  "SELECT " + statements.select() + " FROM products WHERE id IN (?, ?)");
          PreparedStatement update =
              connection.prepareStatement(
                  "UPDATE products SET " + statements.update() + " WHERE id = ?");
          PreparedStatement insert =
              connection.prepareStatement("INSERT INTO products " + statements.insert())) {
        connection.setAutoCommit(false);
        while (!closed) {
          int id = 1 + random.nextInt(random.nextBoolean() ? 3 : ROW_COUNT);
          update.setInt(1, id);
          int addedCents = update.executeUpdate() + insert.executeUpdate();
          select.setInt(1, id);
          select.setInt(2, 1 + random.nextInt(ROW_COUNT));
          for (ResultSet rows = select.executeQuery(); rows.next(); ) {
            assertThat(rows.getString(1)).isEqualTo("acme " + rows.getString(2));
          }
          connection.commit();
          committedCents.addAndGet(addedCents);
          transactionCount.incrementAndGet();
          LockSupport.parkNanos(1_000_000);
        }
      } catch (SQLException e) {
        throw new IllegalStateException(e);
      }
    }

    void waitForTransactions() throws Exception {
      long expectedCount = transactionCount.get() + 200;
      TestCluster.waitUntil(() -> traffic.isDone() || transactionCount.get() >= expectedCount);
    }

    @Override
    public void close() {
      closed = true;
      try (client) {
        traffic.join();
      }
    }
  }
}
