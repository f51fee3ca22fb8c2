package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.createState;
import static io.phasegate.store.conformance.TableFixtures.createCommit;
import static io.phasegate.store.conformance.TableFixtures.createGet;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.SqlSession;
import io.phasegate.harness.servers.PostgresServer;
import io.phasegate.internal.postgres.jdbc.ConnectionPool;
import io.phasegate.internal.postgres.jdbc.Database;
import io.phasegate.internal.postgres.jdbc.JdbcUrl;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.recovery.ServerSurvey;
import io.phasegate.internal.postgres.store.Catalog;
import io.phasegate.internal.postgres.store.FencedSession;
import io.phasegate.internal.postgres.table.PostgresTable;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.AdmitProcessRequest;
import io.phasegate.protocol.CompletePendingWorkRequest;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.ListSettledRangesRequest;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RecoveryState;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.ResumeShardRequest;
import io.phasegate.protocol.StoreKind;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.hostchooser.GlobalHostStatusTracker;
import org.postgresql.hostchooser.HostStatus;
import org.postgresql.jdbc.PgConnection;
import org.postgresql.util.HostSpec;

/** Databases that are restarted, promoted, empty or another cluster's. */
class DatabaseRecoveryTest extends TableFixture {
  private static final long NEXT_EPOCH = Generations.getFirstEpoch(1);

  @Test
  void servesAfterRestartOnlyOnceHeartbeatIsFound() throws Exception {
    raiseFence(1, 1, 1);
    pollStore(getStore());

    POSTGRES.database.server.restart();

    assertThatThrownBy(() -> executeSql("SET phasegate.epoch = 1; DELETE FROM phasegate.rows_cart"))
        .hasMessageContaining("waits for the coordinator to check");
    pollStore(getStore());
    assertThat(executeSql("SELECT run_id = phasegate.get_run_id() FROM phasegate.heartbeats"))
        .contains("t");
  }

  @Test
  void suspendsBackupThatHasLastHeartbeatButLacksLaterFence() throws Exception {
    raiseFence(1, 1, 1);
    pollStore(getStore());
    Path backup = POSTGRES.database.server.createBackup(directory);
    raiseFence(2, 1, 1);

    POSTGRES.database.server.restoreBackup(backup);
    raiseFence(3, 1, 1);

    // A poll of this store could also suspend it for the time without one.
    assertThat(executeSql("SELECT suspension FROM phasegate.heartbeats WHERE store = 'TABLE'"))
        .containsExactly("DATA_LOSS");
    assertThat(pollStore(getStore()).getSuspended()).isTrue();
  }

  @Test
  void repeatsNoRevisionAfterRestoreOfBackupThatHasLastHeartbeat() throws Exception {
    raiseFence(1, 1, 1);
    pollStore(getStore());
    Path backup = POSTGRES.database.server.createBackup(directory);
    long lostRevision = commitRow(1);

    POSTGRES.database.server.restoreBackup(backup);
    RecoveryState state = pollStore(getStore());

    assertThat(state.getSuspended()).isTrue();
    assertThat(state.getIntact()).as("the cache may keep the lost row").isFalse();
    resumeStore(getStore(), state);
    assertThat(commitRow(NEXT_EPOCH))
        .isGreaterThan(Math.max(lostRevision, Generations.getSequenceFloor(NEXT_EPOCH)));
  }

  @Test
  void suspendsBackupThatWasStoppedCleanlyAfterItsRecovery() throws Exception {
    raiseFence(1, 1, 1);
    pollStore(getStore());
    Path backup = POSTGRES.database.server.createBackup(directory);

    POSTGRES.database.server.restoreBackup(backup);
    POSTGRES.database.server.stopCleanly();
    POSTGRES.database.server.restart();

    assertThat(pollStore(getStore()).getSuspended()).isTrue();
  }

  @Test
  void refusesOlderGenerationAndOtherClusterDespiteCachedCatalog() throws Exception {
    awaitResult(getStore().raiseFence(createFenceRequest(createClusterState(NEXT_EPOCH, 7), 0)));
    RequestHeader header = RequestHeader.newBuilder().setEpoch(NEXT_EPOCH).setClusterId(7).build();
    Catalog catalog =
        awaitResult(
            getStore().callUnfenced(Database.CallClass.FOREGROUND, getStore()::refreshCatalog));

    try (Connection connection = POSTGRES.database.openConnection()) {
      Pipeline pipeline =
          FencedSession.open(new Pipeline(connection, List.of()), catalog, header).pipeline();
      pipeline.commit();
      executeSql("UPDATE phasegate.heartbeats SET cluster_id = 8");
      assertThatThrownBy(pipeline::commit).hasMessageContaining("belongs to clusterId=");
      executeSql("UPDATE phasegate.heartbeats SET cluster_id = 0");
      assertThatThrownBy(pipeline::commit).hasMessageContaining("it may be empty");
      executeSql(
          "UPDATE phasegate.heartbeats SET cluster_id = 7; SELECT setval('phasegate.table_fence', 1)");
      assertThatThrownBy(pipeline::commit).hasMessageContaining("an old primary");
    }
  }

  @Test
  void refusesOtherClusterInCallWithoutHeaderAndCachesNothingOfIt() throws Exception {
    awaitResult(getStore().raiseFence(createFenceRequest(createClusterState(1, 8), 0)));
    try (PostgresTable application = openTable(POSTGRES.database.server.getUri())) {
      application.adoptState(createClusterState(1, 7));
      GetRowRequest.Builder request = createGet(1, "a");
      request.getHeaderBuilder().setClusterId(7);

      assertFailure(
          application.completePendingWork(CompletePendingWorkRequest.getDefaultInstance()),
          ErrorCode.CLUSTER_MISMATCH);
      assertFailure(application.getRow(request.build()), ErrorCode.CLUSTER_MISMATCH);
      assertThat(application.findCachedCatalog()).isEmpty();
    }
  }

  @Test
  void newLeaderPassesOverRestartedFormerPrimary() throws Exception {
    PostgresServer primary = POSTGRES.database.server;
    raiseFence(1, 1, 1);
    pollStore(getStore());
    try (PostgresServer standby = primary.startStandby(directory, List.of());
        Connection connection = DriverManager.getConnection(standby.getUri());
        PostgresTable promoted = openTable(standby.getUri());
        PostgresTable newLeader =
            openTable(
                primary
                    .getUri()
                    .replaceFirst("(:\\d+)/", "$1," + standby.getUri().split("/", -1)[2] + "/"))) {
      TestDatabase.executeSql(connection, "SELECT pg_promote()");
      RecoveryState state = pollStore(promoted);
      FleetState.Builder fence = createState(NEXT_EPOCH, 1, 1).toBuilder();
      fence
          .addReplacedServersBuilder()
          .setStore("TABLE")
          .setHeartbeatCount(state.getReplacedHeartbeatCount())
          .setGeneration(1)
          .setRecoveryId(state.getRecoveryId());
      resumeStore(promoted, state);
      primary.restart();

      awaitResult(newLeader.raiseFence(createFenceRequest(fence.build(), NEXT_EPOCH)));

      assertThat(pollStore(newLeader).getSuspended()).isFalse();
      assertThat(executeSql("SELECT last_value FROM phasegate.table_fence")).containsExactly("1");
    }
  }

  @Test
  void admitsStartingProcessOnNewestServerOfUrl() throws Exception {
    PostgresServer primary = POSTGRES.database.server;
    raiseFence(1, 1, 1);
    pollStore(getStore());
    try (PostgresServer standby = primary.startStandby(directory, List.of());
        Connection connection = DriverManager.getConnection(standby.getUri());
        PostgresTable promoted = openTable(standby.getUri());
        PostgresTable application =
            openTable(
                primary
                    .getUri()
                    .replaceFirst("(:\\d+)/", "$1," + standby.getUri().split("/", -1)[2] + "/"))) {
      TestDatabase.executeSql(connection, "SELECT pg_promote()");
      resumeStore(promoted, pollStore(promoted));

      FleetState fence =
          awaitResult(application.admitProcess(AdmitProcessRequest.getDefaultInstance()));

      assertThat(fence.getEpoch()).isEqualTo(NEXT_EPOCH);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"run_id = 'before the restart'", "suspension = 'DATA_LOSS'"})
  void passesOverFormerPrimaryThatWaitsForCoordinator(String assignment) throws Exception {
    PostgresServer primary = POSTGRES.database.server;
    raiseFence(1, 1, 1);
    pollStore(getStore());
    try (PostgresServer standby = primary.startStandby(directory, List.of());
        Connection connection = DriverManager.getConnection(standby.getUri());
        PostgresTable promoted = openTable(standby.getUri())) {
      TestDatabase.executeSql(connection, "SELECT pg_promote()");
      resumeStore(promoted, pollStore(promoted));
      executeSql("UPDATE phasegate.heartbeats SET " + assignment);
      String url =
          primary
              .getUri()
              .replaceFirst("(:\\d+)/", "$1," + standby.getUri().split("/", -1)[2] + "/");

      try (PostgresTable starting = openTable(url);
          PostgresTable running = openTable(url)) {
        TestDatabase.waitUntil(
            () ->
                Stream.of(
                        starting.admitProcess(AdmitProcessRequest.getDefaultInstance()),
                        running.getRow(createGet(NEXT_EPOCH, "a").build()))
                    .map(call -> call.handle((response, error) -> error == null).join())
                    .reduce(true, Boolean::logicalAnd));
      }
    }
  }

  @Test
  void findsPromotedHostThatDriverRemembersAsStandby() throws Exception {
    PostgresServer primary = POSTGRES.database.server;
    raiseFence(1, 1, 1);
    pollStore(getStore());
    try (PostgresServer standby = primary.startStandby(directory, List.of());
        Connection connection = DriverManager.getConnection(standby.getUri());
        PostgresTable promoted = openTable(standby.getUri())) {
      TestDatabase.executeSql(connection, "SELECT pg_promote()");
      resumeStore(promoted, pollStore(promoted));
      JdbcUrl url =
          new JdbcUrl(
              primary
                      .getUri()
                      .replaceFirst("(:\\d+)/", "$1," + standby.getUri().split("/", -1)[2] + "/")
                  + "&targetServerType=primary");
      PgConnection driverConnection = connection.unwrap(PgConnection.class);
      HostSpec host = driverConnection.getQueryExecutor().getHostSpec();

      GlobalHostStatusTracker.reportHostStatus(host, HostStatus.Secondary);
      assertThat(new ServerSurvey(() -> url).readHighestEpoch()).isEqualTo(NEXT_EPOCH);

      GlobalHostStatusTracker.reportHostStatus(host, HostStatus.Secondary);
      try (ConnectionPool pool = new ConnectionPool(() -> url, POSTGRES.database.environment)) {
        pool.reportWrongServer(pool.borrowConnection());
        assertThat(
                TestDatabase.executeSql(
                    pool.borrowConnection(), "SELECT last_value FROM phasegate.table_fence"))
            .containsExactly(Long.toString(NEXT_EPOCH));
      }
    }
  }

  @Test
  void refusesOtherDatabaseForRoleWithoutAccessToSchema() throws Exception {
    awaitResult(getStore().raiseFence(createFenceRequest(createClusterState(1, 7), 0)));
    executeSql("CREATE ROLE schemaless_reporter");
    RequestHeader header = RequestHeader.newBuilder().setEpoch(NEXT_EPOCH).setClusterId(7).build();
    try (Connection connection = DriverManager.getConnection(POSTGRES.database.server.getUri())) {
      TestDatabase.executeSql(connection, "SET ROLE schemaless_reporter");
      SqlSession session = getStore().openSqlSession(connection, new TreeMap<>());

      assertThat(session.findDatabaseMismatch(header)).isPresent();
      awaitResult(getStore().raiseFence(createFenceRequest(createClusterState(NEXT_EPOCH, 7), 1)));
      assertThat(session.findDatabaseMismatch(header)).isEmpty();
      assertThat(session.findDatabaseMismatch(header.toBuilder().setClusterId(8).build()))
          .isPresent();
    }
  }

  @Test
  void repeatsCallWithoutEpochUntilSuspensionEnds() throws Exception {
    raiseFence(1, 1, 1);
    executeSql("SELECT phasegate.accept_data_loss()");

    CompletableFuture<?> call =
        getStore().completePendingWork(CompletePendingWorkRequest.getDefaultInstance());
    assertFailure(getStore().getRow(createGet(1, "a").build()), ErrorCode.STALE_EPOCH);
    resumeStore(getStore(), pollStore(getStore()));

    assertThatCode(() -> awaitResult(call)).doesNotThrowAnyException();
  }

  @Test
  void recoversOnServerThatRefusesFunctionsOfWriteAheadLog() throws Exception {
    executeSql(
        "CREATE ROLE managed LOGIN; CREATE SCHEMA phasegate AUTHORIZATION managed; GRANT CREATE ON DATABASE postgres TO managed; REVOKE EXECUTE ON FUNCTION pg_current_wal_lsn, pg_walfile_name FROM PUBLIC");
    try (PostgresTable table =
        openTable(POSTGRES.database.server.getUri().replace("user=phasegate", "user=managed"))) {
      awaitResult(table.raiseFence(createFenceRequest(createState(1, 1, 1), 0)));
      assertThat(pollStore(table).getSuspended()).isFalse();

      POSTGRES.database.server.restart();

      assertThat(pollStore(table))
          .extracting(
              RecoveryState::getSuspended,
              RecoveryState::getFormerServerMayRun,
              RecoveryState::getFormerServerMayServe)
          .containsExactly(true, true, false);
    }
  }

  @Test
  void findsPrimaryBehindFormerOneInUrlOfApplicationPoolAndWithLoadBalancing() throws Exception {
    PostgresServer primary = POSTGRES.database.server;
    raiseFence(1, 1, 1);
    pollStore(getStore());
    try (PostgresServer standby = primary.startStandby(directory, List.of());
        Connection connection = DriverManager.getConnection(standby.getUri());
        PostgresTable promoted = openTable(standby.getUri())) {
      TestDatabase.executeSql(connection, "SELECT pg_promote()");
      resumeStore(promoted, pollStore(promoted));
      String url =
          primary
              .getUri()
              .replaceFirst("(:\\d+)/", "$1," + standby.getUri().split("/", -1)[2] + "/");
      for (int surveyCount = 0; surveyCount < 30; surveyCount++) {
        assertThat(
                new ServerSurvey(() -> new JdbcUrl(url + "&loadBalanceHosts=true"))
                    .readHighestEpoch())
            .isEqualTo(NEXT_EPOCH);
      }

      PGSimpleDataSource pool = new PGSimpleDataSource();
      pool.setUrl(url + "&targetServerType=primary");
      RequestHeader header =
          RequestHeader.newBuilder().setEpoch(NEXT_EPOCH).setClusterId(7).build();
      TestDatabase.executeSql(connection, "UPDATE phasegate.heartbeats SET cluster_id = 7");
      try (Connection former = pool.getConnection()) {
        assertThat(getStore().openSqlSession(former, new TreeMap<>()).findDatabaseMismatch(header))
            .isPresent();
      }
      try (Connection current = pool.getConnection()) {
        assertThat(getStore().openSqlSession(current, new TreeMap<>()).findDatabaseMismatch(header))
            .isEmpty();
      }

      // This login makes the driver remember the former primary as writable again.
      DriverManager.getConnection(primary.getUri() + "&targetServerType=primary").close();
      StoreConfig config =
          new StoreConfig(
              "postgres", 1, 1, List.of(), JsonNodeFactory.instance.objectNode().put("url", url));
      try (PostgresTable application =
          (PostgresTable)
              new PostgresProvider()
                  .openStore(StoreKind.TABLE, config, POSTGRES.database.environment, pool)) {
        assertThat(
                awaitResult(application.getRow(createGet(NEXT_EPOCH, "a").build())).hasEnvelope())
            .isFalse();
      }
    }
  }

  @Test
  void acceptsSuccessorThatCrashedAgainBeforeNewLeaderPolledIt() throws Exception {
    raiseFence(1, 1, 1);
    pollStore(getStore());
    POSTGRES.database.server.restart();
    RecoveryState logged = pollStore(getStore());
    POSTGRES.database.server.restart();
    assertThat(pollStore(getStore()).getRecoveryId()).isNotEqualTo(logged.getRecoveryId());
    FleetState.Builder fence = createState(NEXT_EPOCH, 1, 1).toBuilder();
    fence
        .addReplacedServersBuilder()
        .setStore("TABLE")
        .setHeartbeatCount(logged.getReplacedHeartbeatCount())
        .setGeneration(1)
        .setRecoveryId(logged.getRecoveryId());

    try (PostgresTable newLeader = openTable(POSTGRES.database.server.getUri())) {
      awaitResult(newLeader.raiseFence(createFenceRequest(fence.build(), 1)));

      assertThat(pollStore(newLeader).getFence().getEpoch()).isEqualTo(NEXT_EPOCH);
    }
  }

  @Test
  void acceptsEmptyDatabaseThatReplacedSchemaBehindOpenConnections() throws Exception {
    raiseFence(1, 1, 1);

    executeSql(
        "DROP SCHEMA phasegate CASCADE; CREATE SCHEMA phasegate; COMMENT ON SCHEMA phasegate IS 'accept_data_loss'");

    assertThat(pollStore(getStore()).getSuspended()).isTrue();
  }

  @Test
  void waitsUntilRestoreOfDumpHasEnded() throws Exception {
    raiseFence(1, 1, 1);
    pollStore(getStore());
    executeSql(
        """
        UPDATE phasegate.heartbeats SET run_id = 'source', database_id = 'source';
        DROP POLICY restore_complete ON phasegate.schema_version
        """);

    assertThat(describeHealth(getStore())).contains("the restore of a dump has not ended");

    executeSql("CREATE POLICY restore_complete ON phasegate.schema_version");
    assertThat(pollStore(getStore()).getSuspended()).isTrue();
  }

  @Test
  void leavesCreationOfSchemaToFirstFence() throws Exception {
    getStore().adoptState(FleetState.getDefaultInstance());

    assertThat(pollStore(getStore()).hasFence()).isFalse();
    assertThat(executeSql("SELECT nspname FROM pg_namespace")).doesNotContain("phasegate");
    raiseFence(1, 1, 1);
    assertThat(executeSql("SELECT heartbeat_count FROM phasegate.heartbeats WHERE store = 'TABLE'"))
        .containsExactly("1");
    assertThat(pollStore(getStore()).getFence().getEpoch()).isOne();
  }

  @Test
  void reportsNoSequenceAsSettledThatRecoveryHasSkipped() throws Exception {
    awaitResult(POSTGRES.queue.raiseFence(createFenceRequest(createState(1, 1, 1), 0)));
    executeSql(
        "INSERT INTO phasegate.partitions VALUES ('cart', 'jobs', 3); SELECT phasegate.accept_data_loss()");
    resumeStore(POSTGRES.queue, pollStore(POSTGRES.queue));
    long floor = Generations.getSequenceFloor(NEXT_EPOCH);
    executeSql(
        "INSERT INTO phasegate.delivered_sequences VALUES ('cart', 'jobs', %d)"
            .formatted(floor + 1));

    ListSettledRangesRequest.Builder request = ListSettledRangesRequest.newBuilder();
    request.getPartitionBuilder().setFormat("cart").setQueue("jobs");
    assertThat(awaitResult(POSTGRES.queue.listSettledRanges(request.build())).getRangesList())
        .flatMap(range -> List.of(range.getStart(), range.getEnd()))
        .containsExactly(0L, 4L, floor + 1, floor + 2);
  }

  @Test
  void usesDatabaseOfUrlParameter() throws Exception {
    executeSql("CREATE DATABASE named");
    try (PostgresTable named = openTable(POSTGRES.database.server.getUri() + "&dbname=named")) {
      List<String> names =
          awaitResult(
              named.callUnfenced(
                  Database.CallClass.FOREGROUND,
                  pipeline -> pipeline.commitTextQuery(Sql.of("SELECT current_database()"))));

      assertThat(names).containsExactly("named");
    }
  }

  @Test
  void shutsOutOldPrimaryAfterPromotion() throws Exception {
    raiseFence(1, 1, 1);
    pollStore(getStore());
    try (PostgresServer standby = POSTGRES.database.server.startStandby(directory, List.of());
        Connection connection = DriverManager.getConnection(standby.getUri());
        PostgresTable promoted = openTable(standby.getUri())) {
      TestDatabase.executeSql(connection, "SELECT pg_promote()");

      RecoveryState state = pollStore(promoted);
      assertThat(state.getSuspended()).isTrue();
      assertFailure(
          promoted.commit(createCommit(promoted, 1, createPut("a", OLD_RECORD)).build()),
          ErrorCode.STALE_EPOCH);
      resumeStore(promoted, state);
      long revision =
          awaitResult(
                  promoted.commit(
                      createCommit(promoted, NEXT_EPOCH, createPut("a", OLD_RECORD)).build()))
              .getRevision();

      assertThat(revision).isGreaterThan(Generations.getSequenceFloor(NEXT_EPOCH));
      assertThatThrownBy(() -> getRow(NEXT_EPOCH, "a")).hasMessageContaining("an old primary");
      assertThatThrownBy(() -> awaitResult(getStore().getRow(createGet(0, "a").build())))
          .hasMessageContaining("STALE_EPOCH");
      getStore().raiseFence(createFenceRequest(createState(NEXT_EPOCH, 1, 1), NEXT_EPOCH));
      assertThatThrownBy(() -> awaitResult(getStore().getRecoveryState(0)))
          .hasMessageContaining("an old primary");
    }
  }

  @Test
  void newLeaderRefusesOldPrimaryWhileGenerationIsIncomplete() throws Exception {
    raiseFence(1, 1, 1);
    pollStore(getStore());
    String oldPrimaryUrl = POSTGRES.database.server.getUri();
    try (PostgresServer standby = POSTGRES.database.server.startStandby(directory, List.of());
        Connection connection = DriverManager.getConnection(standby.getUri());
        PostgresTable promoted = openTable(standby.getUri());
        PostgresTable newLeader = openTable(oldPrimaryUrl)) {
      TestDatabase.executeSql(connection, "SELECT pg_promote()");
      RaiseFenceRequest request =
          createFenceRequest(
              createState(NEXT_EPOCH, 1, 1).toBuilder()
                  .putRecoveryIds("TABLE", pollStore(promoted).getRecoveryId())
                  .build(),
              /* completedEpoch= */ 1);
      awaitResult(promoted.raiseFence(request));

      assertThatThrownBy(() -> awaitResult(newLeader.raiseFence(request)))
          .hasMessageContaining("an old primary");
      assertThat(pollStore(getStore()).getFence().getEpoch()).isOne();

      executeSql("SELECT phasegate.accept_data_loss()");
      awaitResult(newLeader.raiseFence(request));
      assertThat(pollStore(newLeader).getSuspended()).isTrue();
    }
  }

  @Test
  void refusesEmptyDatabaseUntilOperatorAcceptsIt() throws Exception {
    getStore().raiseFence(createFenceRequest(createState(5, 1, 1), 5));
    TestDatabase.waitUntil(() -> describeHealth(getStore()).contains("accept_data_loss"));
    assertThat(executeSql("SELECT nspname FROM pg_namespace")).doesNotContain("phasegate");

    executeSql("CREATE SCHEMA phasegate; COMMENT ON SCHEMA phasegate IS 'accept_data_loss'");
    resumeStore(getStore(), pollStore(getStore()));

    assertThat(getRow(NEXT_EPOCH, "a").hasEnvelope()).isFalse();
    assertThat(describeHealth(getStore())).isEmpty();
  }

  @Test
  void refusesBaselinedTableThatWasCopiedWithoutSchema() throws Exception {
    executeSql("CREATE TABLE carts (id text PRIMARY KEY, phasegate_version integer)");

    assertThat(describeHealth(getStore())).contains("table=carts was baselined");
  }

  @Test
  void changesNothingForCoordinatorOfAnotherCluster() throws Exception {
    awaitResult(getStore().raiseFence(createFenceRequest(createClusterState(1, 7), 0)));
    try (PostgresTable other = openTable(POSTGRES.database.server.getUri())) {
      assertFailure(
          other.raiseFence(createFenceRequest(createClusterState(9, 8), 0)),
          ErrorCode.CLUSTER_MISMATCH);

      assertFailure(other.getRecoveryState(0), ErrorCode.CLUSTER_MISMATCH);
      assertFailure(other.drainAnnouncedSessions(0), ErrorCode.CLUSTER_MISMATCH);
      assertFailure(
          other.countVersions(CountVersionsRequest.getDefaultInstance()),
          ErrorCode.CLUSTER_MISMATCH);
    }
  }

  @Test
  void drainsFenceWhoseEpochExceedsLockKey() throws Exception {
    long epoch = (1L << 31) - 1;
    raiseFence(epoch, 1, 1);
    try (Connection paused =
        beginTransaction(
            "READ COMMITTED",
            "SELECT phasegate.lock_epoch('phasegate.table_fence', %d, %d)"
                .formatted(epoch, epoch))) {
      raiseFence(epoch + 2, 1, 1);

      assertThat(paused.isValid(10)).isFalse();
    }
    assertThat(getRow(epoch + 2, "a").hasEnvelope()).isFalse();
  }

  private long commitRow(long epoch) {
    return awaitResult(
            getStore().commit(createCommit(getStore(), epoch, createPut("a", OLD_RECORD)).build()))
        .getRevision();
  }

  private static RecoveryState pollStore(FencedStore store) throws Exception {
    // The first attempt after a restart can use a broken connection.
    TestDatabase.waitUntil(
        () -> store.getRecoveryState(0).handle((state, error) -> error == null).join());
    return TestDatabase.awaitResult(store.getRecoveryState(0));
  }

  private void resumeStore(FencedStore store, RecoveryState state) {
    awaitResult(
        store.resumeShard(
            ResumeShardRequest.newBuilder()
                .setRecoveryId(state.getRecoveryId())
                .setFence(createState(NEXT_EPOCH, 1, 1))
                .build()));
  }

  private static String describeHealth(FencedStore store) {
    return store
        .checkHealth(0)
        .handle((unused, error) -> error == null ? "" : error.toString())
        .join();
  }

  private static PostgresTable openTable(String url) {
    return (PostgresTable) POSTGRES.database.openStore(StoreKind.TABLE, url);
  }

  private static RaiseFenceRequest createFenceRequest(FleetState state, long completedEpoch) {
    return RaiseFenceRequest.newBuilder().setState(state).setCompletedEpoch(completedEpoch).build();
  }

  private static FleetState createClusterState(long epoch, long clusterId) {
    FleetState.Builder state = createState(epoch, 1, 1).toBuilder();
    state.getClusterBuilder().setId(clusterId);
    return state.build();
  }
}
