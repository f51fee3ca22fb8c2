package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.cli.plan.DryRun;
import io.phasegate.internal.cli.plan.PlanReport;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes of related PostgreSQL tables, through the command line and a real client. */
class PostgresChangeTest {
  record OldAccount(String mail) {}

  record Account(String email) {}

  private static final String RENAMED_COLUMN =
      "versions: {1: {mail: {column: mail, type: text}}, 2: {email: {column: email, type: varchar(5)}}}";

  @TempDir private Path directory;

  private static Format<Account> defineFormat(String name) {
    return Format.define(name, 1, JsonCodec.of(OldAccount.class))
        .addVersion(
            2,
            JsonCodec.of(Account.class),
            old -> new Account(old.mail()),
            account -> new OldAccount(account.email()));
  }

  @Test
  void invalidatesRowsOfCascadeBeforeAcknowledgingAndOfManualEditLater() throws Exception {
    Format<Account> parents = defineFormat("parents");
    Format<Account> children = defineFormat("children");
    try (PostgresCluster cluster = new PostgresCluster(directory)) {
      cluster.executeSql(
          """
          CREATE TABLE parents (id text PRIMARY KEY, body jsonb);
          CREATE TABLE children (id text PRIMARY KEY REFERENCES parents ON DELETE CASCADE, body jsonb);
          INSERT INTO parents VALUES ('a', '{"mail": "x"}'), ('b', '{"mail": "x"}');
          INSERT INTO children TABLE parents
          """);
      cluster.baselineAndEnforceTable("parents", "payloadColumn: body");
      cluster.baselineAndEnforceTable("children", "payloadColumn: body");
      try (Phasegate client =
          cluster
              .createBuilder("1")
              .format(parents)
              .cacheBinding(children, children, "row:")
              .connect()) {
        ReadThroughCache<Account> cache = client.getReadThroughCache(children, "row:");
        // A value that survives an unrecorded edit comes from the cache.
        for (String key : List.of("a", "b")) {
          await()
              .atMost(TestCluster.TIMEOUT)
              .until(
                  () -> {
                    Optional<Account> before = cache.get(key).getOrThrow();
                    cluster.executeSql(
                        "SET phasegate.epoch = 999; SET phasegate.converting = on; UPDATE children SET body = jsonb_build_object('mail', random()::text)");
                    return cache.get(key).getOrThrow().equals(before);
                  });
        }

        client.getTable(parents).delete("a").getOrThrow();
        assertThat(cache.get("a").getOrThrow()).isEmpty();

        cluster.executeSql("SELECT phasegate.start_edit(''); DELETE FROM children");
        await().atMost(TestCluster.TIMEOUT).until(() -> cache.get("b").getOrThrow().isEmpty());
      }
    }
  }

  @Test
  void cachesRowsOnlyAfterEnforce() throws Exception {
    Format<Account> accounts = defineFormat("accounts");
    try (PostgresCluster cluster = new PostgresCluster(directory)) {
      cluster.executeSql(
          "CREATE TABLE accounts (id text PRIMARY KEY, mail text); INSERT INTO accounts VALUES ('a', 'kim'), ('b', 'lee')");
      cluster.nodes.runSuccessfully(
          "baseline "
              + cluster.writeFile(
                  "{format: accounts, table: accounts, keyColumns: [id], baselineVersion: 1, %s}"
                      .formatted(RENAMED_COLUMN)));
      try (Phasegate client =
          cluster.createBuilder("1").cacheBinding(accounts, accounts, "row:").connect()) {
        ReadThroughCache<Account> cache = client.getReadThroughCache(accounts, "row:");
        for (int readCount = 0; readCount < 500; readCount++) {
          assertThat(cache.lookUpAsync("a").join().cacheHit()).isFalse();
        }
        cluster.executeSql("DELETE FROM accounts WHERE id = 'a'");

        cluster.nodes.runSuccessfully("enforce accounts");

        assertThat(cache.get("a").getOrThrow()).isEmpty();
        await().atMost(TestCluster.TIMEOUT).until(() -> cache.lookUpAsync("b").join().cacheHit());
      }
    }
  }

  @Test
  void advancesOtherFormatsWhileViewBlocksContract() throws Exception {
    try (PostgresCluster cluster = new PostgresCluster(directory)) {
      TestCluster nodes = cluster.nodes;
      Format<Account> accounts = defineFormat("accounts");
      cluster.executeSql(
          "CREATE TABLE accounts (id bigint PRIMARY KEY, mail text); INSERT INTO accounts VALUES (1, 'kim')");
      cluster.baselineAndEnforceTable("accounts", RENAMED_COLUMN);
      try (Phasegate client =
          cluster.createBuilder("1").format(accounts).format(defineFormat("other")).connect()) {
        cluster.executeSql("CREATE VIEW report AS SELECT mail FROM accounts");
        nodes.runSuccessfully("start accounts --to 2 --contract-after 1ms");
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(
                () ->
                    nodes.runSuccessfully("status").contains("view report depends on column=mail"));
        nodes.runCommand("contract accounts").expectExitCode(ExitCode.REFUSED);

        nodes.runSuccessfully("start other --to 2");
        nodes.runSuccessfully("wait other --until migrated");
        nodes.runSuccessfully("rollback other");
        nodes.runSuccessfully("wait other --until rolled-back");
        client.getTable(accounts).put("2", new Account("lee")).getOrThrow();
        assertThat(cluster.executeSql("TABLE report")).containsExactlyInAnyOrder("kim", "lee");

        assertThat(nodes.runSuccessfully("pause accounts --reason incident"))
            .doesNotContain("No change");
        cluster.executeSql("DROP VIEW report");
        nodes
            .runCommand("wait accounts --until stable --timeout 5s")
            .expectExitCode(ExitCode.TIMEOUT);
        nodes.runSuccessfully("resume accounts");
        nodes.runSuccessfully("wait accounts --until stable");
        assertThat(client.getTable(accounts).get("1").getOrThrow()).contains(new Account("kim"));
      }
    }
  }

  @Test
  void namedJobWritesOldColumnsAndQuarantinesRowThatTriggerRefuses() throws Exception {
    try (PostgresCluster cluster = new PostgresCluster(directory)) {
      TestCluster nodes = cluster.nodes;
      cluster.executeSql(
          """
          CREATE TABLE accounts (id bigint PRIMARY KEY, mail text);
          INSERT INTO accounts VALUES (1, 'kim'), (2, 'lee'), (3, 'max')
          """);
      cluster.baselineAndEnforceTable("accounts", RENAMED_COLUMN);
      try (Phasegate unused =
          cluster
              .createBuilder("1")
              .backfillJob(
                  defineFormat("accounts"), "mark", (key, row) -> new Account(row.email() + "+"))
              .connect()) {
        nodes.runSuccessfully("start accounts --to 2");
        nodes.runSuccessfully("wait accounts --until migrated");
        cluster.executeSql(
            """
            CREATE FUNCTION refuse_row() RETURNS trigger LANGUAGE plpgsql
              AS 'BEGIN RAISE EXCEPTION ''the row is frozen''; END';
            CREATE TRIGGER frozen BEFORE UPDATE ON accounts
              FOR EACH ROW WHEN (OLD.id = 2) EXECUTE FUNCTION refuse_row()
            """);

        nodes.runSuccessfully("job start accounts mark");

        await()
            .atMost(TestCluster.TIMEOUT)
            .untilAsserted(
                () -> {
                  assertThat(cluster.executeSql("SELECT mail FROM accounts ORDER BY id"))
                      .containsExactly("kim+", "lee", "max+");
                  assertThat(nodes.runSuccessfully("quarantine list accounts/mark"))
                      .contains("the row is frozen");
                });
      }
    }
  }

  @Test
  void repairsColumnsOfOlderVersionToo() throws Exception {
    try (PostgresCluster cluster = new PostgresCluster(directory)) {
      TestCluster nodes = cluster.nodes;
      Format<Account> accounts = defineFormat("accounts");
      cluster.executeSql(
          "CREATE TABLE accounts (id bigint PRIMARY KEY, mail text); INSERT INTO accounts VALUES (1, 'too long')");
      cluster.baselineAndEnforceTable("accounts", RENAMED_COLUMN);
      try (Phasegate client = cluster.createBuilder("1").format(accounts).connect()) {
        nodes.runSuccessfully("start accounts --to 2");
        String id =
            await()
                .atMost(TestCluster.TIMEOUT)
                .until(
                    () ->
                        nodes
                            .runCommand("quarantine list accounts --json")
                            .parseJson()
                            .findValuesAsText("id"),
                    ids -> !ids.isEmpty())
                .get(0);

        nodes.runSuccessfully(
            "quarantine repair accounts " + id + " " + cluster.writeFile("{\"mail\": \"kim\"}"));

        assertThat(client.getTable(accounts).get("1").getOrThrow()).contains(new Account("kim"));
        assertThat(cluster.executeSql("SELECT mail || '/' || email FROM accounts"))
            .containsExactly("kim/kim");
      }
    }
  }

  @Test
  void predictsRowsThatNewColumnOrConstraintRefuses() throws Exception {
    try (PostgresCluster cluster = new PostgresCluster(directory)) {
      Format<Account> accounts = defineFormat("accounts");
      cluster.executeSql(
          """
          CREATE TABLE accounts (id bigint PRIMARY KEY, mail text UNIQUE);
          INSERT INTO accounts VALUES (1, 'kim'), (2, 'too long'), (3, 'lee')
          """);
      cluster.baselineAndEnforceTable("accounts", RENAMED_COLUMN);
      cluster.executeSql("ALTER TABLE accounts ADD CHECK (id <> 3 OR phasegate_version = 1)");
      try (Phasegate client = cluster.createBuilder("1").format(accounts).connect()) {
        cluster.nodes.runSuccessfully("start accounts --to 2 --hold before-expand");
        client.getTable(accounts).get("1").getOrThrow();
        DryRun dryRun = new DryRun(accounts, 2, Long.MAX_VALUE, 1, null, TestCluster.TIMEOUT);

        PlanReport report =
            cluster.nodes.callStores(stores -> dryRun.createReport(stores, client.getState()));

        assertThat(report.failures())
            .extracting(PlanReport.FailedRecord::key)
            .containsExactlyInAnyOrder("2", "3");
        assertThat(report.contractBlockers())
            .singleElement()
            .asString()
            .contains("accounts_mail_key");
      }
    }
  }
}
