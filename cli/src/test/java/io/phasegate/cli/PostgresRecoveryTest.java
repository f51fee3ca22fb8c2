package io.phasegate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.harness.servers.PostgresInstallation;
import io.phasegate.harness.servers.PostgresServer;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.spi.Generations;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster whose database or coordinator returns with older state. */
class PostgresRecoveryTest {
  record OldAccount(String mail) {}

  record Account(String email) {}

  private static final Format<OldAccount> OLD_ACCOUNTS =
      Format.define("accounts", 1, JsonCodec.of(OldAccount.class));
  private static final Format<Account> ACCOUNTS =
      OLD_ACCOUNTS.addVersion(
          2,
          JsonCodec.of(Account.class),
          old -> new Account(old.mail()),
          account -> new OldAccount(account.email()));

  @TempDir private Path directory;
  private PostgresCluster cluster;

  @BeforeEach
  void baselineAndEnforceTable() throws Exception {
    cluster = new PostgresCluster(directory);
    cluster.executeSql(
        "CREATE TABLE accounts (id text PRIMARY KEY, mail text); INSERT INTO accounts VALUES ('a', 'old')");
    cluster.baselineAndEnforceTable(
        "accounts",
        "versions: {1: {mail: {column: mail, type: text}}, 2: {email: {column: email, type: text}}}");
  }

  @AfterEach
  void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hidesLostRowsAndRepeatsNoCounterAfterRestore(boolean restartsCoordinator) throws Exception {
    try (Phasegate client = connectClient()) {
      waitForHeartbeat();
      Path backup = cluster.server.createBackup(directory);
      long lostRevision = writeAndCacheRow(client, "lost");
      handleMessage(client, "first");
      waitForHeartbeat();

      if (restartsCoordinator) {
        cluster.nodes.stopNode("coordinator-1");
      }
      cluster.server.restoreBackup(backup);
      if (restartsCoordinator) {
        cluster.nodes.startNode("coordinator-1");
      }

      assertRecovered(client, lostRevision);
    }
  }

  @Test
  void hidesLostRowsAndRepeatsNoCounterAfterDumpIsRestored() throws Exception {
    try (Phasegate client = connectClient()) {
      waitForHeartbeat();
      Path dump = directory.resolve("dump");
      runProgram(cluster.server, "pg_dump", "--format=custom", "--file=" + dump);
      long lostRevision = writeAndCacheRow(client, "lost");
      handleMessage(client, "first");

      // Its transactions could deadlock with the restore.
      cluster.nodes.stopNode("coordinator-1");
      runProgram(cluster.server, "pg_restore", "--clean", "--single-transaction", dump.toString());
      cluster.nodes.startNode("coordinator-1");

      assertRecovered(client, lostRevision);
    }
  }

  @Test
  void resumesCrashedServerUnaskedButBackupOnlyOnceLossIsAccepted() throws Exception {
    cluster.nodes.stopNodes();
    Path file = cluster.nodes.clusterFile;
    Files.writeString(file, Files.readString(file).replace(", acceptDataLoss: true", ""));
    try (TestCluster nodes = new TestCluster(file).startAllNodes();
        Phasegate client = connectClient()) {
      waitForHeartbeat();
      cluster.server.restart();
      assertThat(client.getTable(ACCOUNTS).get("a").getOrThrow()).contains(new Account("old"));
      Path backup = cluster.server.createBackup(directory);
      long lostRevision = writeAndCacheRow(client, "lost");
      waitForHeartbeat();

      cluster.server.restoreBackup(backup);

      TestCluster.waitUntil(
          () -> nodes.runSuccessfully("status").contains("can lack acknowledged commits"));
      assertThat(Generations.getGeneration(client.getState().getEpoch())).isOne();
      cluster.executeSql("SELECT phasegate.accept_data_loss()");
      assertRecovered(client, lostRevision);
    }
  }

  @Test
  void restoresFenceAndRevisionsAfterCutoverByLogicalReplication() throws Exception {
    cluster.executeSql("ALTER SYSTEM SET wal_level = logical");
    cluster.server.restart();
    try (PostgresServer subscriber =
            PostgresServer.start(directory, ProcessBuilder::start, List.of());
        Connection connection = DriverManager.getConnection(subscriber.getUri())) {
      long revision;
      try (Phasegate client = connectClient()) {
        Path dump = directory.resolve("dump");
        runProgram(cluster.server, "pg_dump", "--schema-only", "--format=custom", "--file=" + dump);
        runProgram(subscriber, "pg_restore", dump.toString());
        cluster.executeSql(
            """
            DO $$ BEGIN EXECUTE 'CREATE PUBLICATION cutover FOR TABLE accounts, '
              || (SELECT string_agg(oid::regclass::text, ', ') FROM pg_class
                WHERE relnamespace = 'phasegate'::regnamespace AND relkind = 'r' AND relpersistence = 'p');
            END $$
            """);
        PostgresCluster.executeSql(
            connection,
            "CREATE SUBSCRIPTION cutover CONNECTION '%s' PUBLICATION cutover"
                .formatted(cluster.server.getUri().substring("jdbc:".length())));
        revision = writeAndCacheRow(client, "copied");
      }
      TestCluster.waitUntil(
          () ->
              PostgresCluster.executeSql(
                      connection,
                      """
                      SELECT mail FROM accounts
                      WHERE NOT EXISTS (SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r')
                      """)
                  .contains("copied"));
      cluster.nodes.stopNodes();
      PostgresCluster.executeSql(connection, "DROP SUBSCRIPTION cutover");
      Path file = cluster.nodes.clusterFile;
      Files.writeString(
          file, Files.readString(file).replace(cluster.server.getUri(), subscriber.getUri()));

      TestCluster moved = new TestCluster(file).startAllNodes();
      try (moved;
          Phasegate client = connectClient()) {
        assertThat(client.getTable(ACCOUNTS).get("a").getOrThrow()).contains(new Account("copied"));
        assertThat(writeAndCacheRow(client, "new")).isGreaterThan(revision);
        handleMessage(client, "after");
        assertThatThrownBy(
                () ->
                    PostgresCluster.executeSql(
                        connection, "SET phasegate.epoch = 1; DELETE FROM accounts"))
            .hasMessageContaining("STALE_EPOCH");
      }
    }
  }

  @Test
  void keepsColumnOfRowsThatAreRestoredFromBeforeContract() throws Exception {
    try (Phasegate client = connectClient()) {
      waitForHeartbeat();
      Path backup = cluster.server.createBackup(directory);
      cluster.nodes.runSuccessfully("start accounts --to 2 --contract-after 1ms");
      cluster.nodes.runSuccessfully("wait accounts --until stable");
      // The leader polls as often, so it has finished its cleanup of the columns.
      waitForHeartbeat();
      waitForHeartbeat();

      cluster.server.restoreBackup(backup);

      Table<Account> table = client.getTable(ACCOUNTS);
      // A write on a connection that has just ended would have an unknown outcome, so read first.
      assertThat(table.get("a").getOrThrow()).contains(new Account("old"));
      table.put("b", new Account("new")).getOrThrow();
      TestCluster.waitUntil(
          () -> cluster.executeSql("SELECT email FROM accounts WHERE id = 'a'").contains("old"));
      TestCluster.waitUntil(
          () ->
              cluster
                  .executeSql(
                      "SELECT attname FROM pg_attribute WHERE attrelid = 'accounts'::regclass AND attname = 'mail'")
                  .isEmpty());
      assertThat(table.get("a").getOrThrow()).contains(new Account("old"));
    }
  }

  @Test
  void keepsGenerationThroughRestartAndDropsCacheInFailover() throws Exception {
    try (Phasegate client = connectClient()) {
      writeAndCacheRow(client, "first");
      waitForHeartbeat();
      cluster.server.stopCleanly();
      cluster.server.restart();
      assertThat(client.getTable(ACCOUNTS).get("a").getOrThrow()).contains(new Account("first"));
      client.getTable(ACCOUNTS).put("a", new Account("second")).getOrThrow();
      assertThat(Generations.getGeneration(client.getState().getEpoch())).isZero();

      try (PostgresServer standby = cluster.server.startStandby(directory, List.of())) {
        cluster.executeSql("ALTER SYSTEM SET synchronous_standby_names = '*'");
        cluster.executeSql("SELECT pg_reload_conf()");
        TestCluster.waitUntil(
            () ->
                cluster
                    .executeSql("SELECT sync_state FROM pg_stat_replication")
                    .equals(List.of("sync")));
        waitForHeartbeat();
        // The server takes the part of its own standby, so that the address stays the same.
        cluster.server.restartAsStandby();
        standby.kill();
        cluster.executeSql("ALTER SYSTEM RESET synchronous_standby_names");
        cluster.executeSql("SELECT pg_reload_conf(), pg_promote()");
      }

      assertThat(client.getTable(ACCOUNTS).get("a").getOrThrow()).contains(new Account("second"));
      client.getTable(ACCOUNTS).put("a", new Account("third")).getOrThrow();
      assertThat(Generations.getGeneration(client.getState().getEpoch())).isOne();
      assertThat(
              cluster.executeSql(
                  "SELECT recovery_id FROM phasegate.heartbeats WHERE store = 'TABLE'"))
          .containsExactly(Long.toString(client.getState().getRecoveryIdsOrThrow("TABLE")));
      assertThat(client.getState().getReplacedServersList()).isNotEmpty();
      TestCluster.waitUntil(() -> client.getState().getCacheKeyEpoch() > 0);
    }
  }

  @Test
  void keepsRowsAndRepeatsNoCounterAfterCrash() throws Exception {
    try (Phasegate client = connectClient()) {
      writeAndCacheRow(client, "first");
      waitForHeartbeat();

      cluster.server.restart();

      assertThat(client.getTable(ACCOUNTS).get("a").getOrThrow()).contains(new Account("first"));
      assertThat(writeAndCacheRow(client, "second"))
          .isGreaterThan(Generations.getSequenceFloor(Generations.getFirstEpoch(1)));
      handleMessage(client, "after");
      assertThat(client.getState().getCacheKeyEpoch()).isGreaterThan(Generations.getFirstEpoch(1));
    }
  }

  @Test
  void repeatsNoMessageIdAfterRewindOfDatabaseAndCoordinator() throws Exception {
    connectClient().close();
    waitForHeartbeat();
    cluster.nodes.stopNodes();
    Path backup = cluster.server.createBackup(directory);
    Path nodeBackup = directory.resolve("node-backup");
    copyDirectory(cluster.nodes.config.dataDirectory(), nodeBackup);
    List<String> messageIds = new ArrayList<>();

    for (int rewindCount = 0; rewindCount < 2; rewindCount++) {
      cluster.server.restoreBackup(copyDirectory(backup, directory.resolve("copy" + rewindCount)));
      new SystemDisk().deleteRecursively(cluster.nodes.config.dataDirectory());
      copyDirectory(nodeBackup, cluster.nodes.config.dataDirectory());
      cluster.nodes.startNode("coordinator-1");
      cluster.nodes.startNode("cache-1");
      try (Phasegate client = connectClient()) {
        messageIds.addAll(handleMessage(client, "key"));
      }
      cluster.nodes.stopNodes();
    }

    assertThat(messageIds).hasSize(4).doesNotHaveDuplicates();
  }

  @Test
  void refusesNewCoordinatorAndResumesOneThatReadsTheFence() throws Exception {
    long revision;
    try (Phasegate client = connectClient()) {
      cluster.nodes.runSuccessfully("start accounts --to 2");
      cluster.nodes.runSuccessfully("wait accounts --until migrated");
      revision = writeAndCacheRow(client, "kept");
    }
    cluster.nodes.stopNodes();
    List<String> controlRows =
        cluster.executeSql("SELECT drained_fence FROM phasegate.control ORDER BY store");
    new SystemDisk().deleteRecursively(cluster.nodes.config.dataDirectory());
    try (TestCluster initialized = new TestCluster(cluster.nodes.clusterFile)) {
      initialized.startNode("coordinator-1");
      initialized.startNode("cache-1");
      TestCluster.waitUntil(
          () -> initialized.runSuccessfully("status").contains("the store belongs to clusterId="));
    }
    assertThat(cluster.executeSql("SELECT drained_fence FROM phasegate.control ORDER BY store"))
        .isEqualTo(controlRows);

    new SystemDisk().deleteRecursively(cluster.nodes.config.dataDirectory());
    cluster.nodes.startNode("coordinator-1");
    cluster.nodes.startNode("cache-1");
    cluster.nodes.runSuccessfully("replica trust-disk coordinator-1 --accept-data-loss");

    try (Phasegate client = connectClient()) {
      assertThat(client.getTable(ACCOUNTS).get("a").getOrThrow()).contains(new Account("kept"));
      assertThat(writeAndCacheRow(client, "new")).isGreaterThan(revision);
      assertThat(cluster.nodes.runSuccessfully("status")).contains("accounts: writes v2");
    }
  }

  @Test
  void dropsEntryOfRowThatWasDeletedBeforeEnforceRepairedTriggers() throws Exception {
    try (Phasegate client = connectClient()) {
      writeAndCacheRow(client, "deleted");
      cluster.executeSql("ALTER TABLE accounts DISABLE TRIGGER USER; DELETE FROM accounts");

      cluster.nodes.runSuccessfully("enforce accounts");

      assertThat(client.getReadThroughCache(ACCOUNTS, "row:").get("a").getOrThrow()).isEmpty();
      writeAndCacheRow(client, "new");
    }
  }

  @Test
  void reportsErrorOfServerInStatus() throws Exception {
    cluster.executeSql("ALTER SYSTEM SET fsync = off");
    cluster.executeSql("SELECT pg_reload_conf()");
    TestCluster.waitUntil(() -> cluster.nodes.runSuccessfully("status").contains("fsync=off"));

    cluster.executeSql("ALTER SYSTEM RESET fsync");
    cluster.executeSql("SELECT pg_reload_conf()");
    TestCluster.waitUntil(() -> !cluster.nodes.runSuccessfully("status").contains("Store errors"));
  }

  private void assertRecovered(Phasegate client, long lostRevision) throws Exception {
    assertThat(client.getTable(ACCOUNTS).get("a").getOrThrow()).contains(new Account("old"));
    assertThat(client.getReadThroughCache(ACCOUNTS, "row:").get("a").getOrThrow())
        .contains(new Account("old"));
    assertThat(writeAndCacheRow(client, "new")).isGreaterThan(lostRevision);
    handleMessage(client, "second");
    assertThat(
            cluster.executeSql(
                """
                SELECT last_sequence FROM phasegate.partitions
                UNION ALL SELECT last_sequence FROM phasegate.outbox_counter
                UNION ALL SELECT max(id) FROM phasegate.producers
                """))
        .allMatch(
            counter ->
                Long.parseLong(counter)
                    > Generations.getSequenceFloor(client.getState().getEpoch()));
    assertThat(Generations.getGeneration(client.getState().getEpoch())).isPositive();
  }

  private Phasegate connectClient() {
    return cluster.createBuilder("1").cacheBinding(ACCOUNTS, ACCOUNTS, "row:").connect();
  }

  /** Returns the revision of the row. */
  private static long writeAndCacheRow(Phasegate client, String email) throws Exception {
    long revision = client.getTable(ACCOUNTS).put("a", new Account(email)).getOrThrow();
    ReadThroughCache<Account> cache = client.getReadThroughCache(ACCOUNTS, "row:");
    TestCluster.waitUntil(() -> cache.lookUpAsync("a").join().cacheHit());
    assertThat(cache.get("a").getOrThrow()).contains(new Account(email));
    return revision;
  }

  private static Path copyDirectory(Path source, Path target) throws Exception {
    assertThat(
            new ProcessBuilder("cp", "-a", source.toString(), target.toString()).start().waitFor())
        .isZero();
    return target;
  }

  /** Waits until a message's follow-up has written the row {@code key}, and returns both IDs. */
  private static Set<String> handleMessage(Phasegate client, String key) throws Exception {
    Set<String> messageIds = ConcurrentHashMap.newKeySet();
    Table<Account> table = client.getTable(ACCOUNTS);
    Queue<Account> queue = client.getQueue(ACCOUNTS, "jobs");
    queue.enqueue(new Account("start")).getOrThrow();
    QueueConsumer consumer =
        queue.consume(
            ConsumerOptions.DEFAULT,
            message ->
                message.runOnce(
                    key,
                    transaction -> {
                      messageIds.add(message.getId());
                      if (message.getValue().email().equals("start")) {
                        transaction.enqueue(queue, new Account("follow-up"));
                      } else {
                        transaction.put(table, key, message.getValue());
                      }
                    }));
    try (consumer) {
      TestCluster.waitUntil(
          () -> table.get(key).getOrThrow().equals(Optional.of(new Account("follow-up"))));
    }
    return messageIds;
  }

  private void waitForHeartbeat() throws Exception {
    String query = "SELECT min(heartbeat_count) FROM phasegate.heartbeats";
    long count = Long.parseLong(cluster.executeSql(query).get(0));
    TestCluster.waitUntil(() -> Long.parseLong(cluster.executeSql(query).get(0)) > count + 1);
  }

  private static void runProgram(PostgresServer server, String name, String... arguments)
      throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
            PostgresInstallation.findInstallation()
                .orElseThrow()
                .binaryDirectory()
                .resolve(name)
                .toString(),
            "--dbname=" + server.getUri().substring("jdbc:".length()));
    builder.command().addAll(List.of(arguments));
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
