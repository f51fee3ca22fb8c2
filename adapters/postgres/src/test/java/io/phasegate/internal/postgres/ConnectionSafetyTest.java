package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.createState;
import static io.phasegate.store.conformance.TableFixtures.createCommit;
import static io.phasegate.store.conformance.TableFixtures.createGet;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.QueueStore;
import io.phasegate.internal.postgres.jdbc.ConnectionPool;
import io.phasegate.internal.postgres.jdbc.Database;
import io.phasegate.internal.postgres.jdbc.JdbcUrl;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.store.Catalog;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.FenceDeliveriesRequest;
import io.phasegate.protocol.FenceDeliveriesResponse;
import io.phasegate.protocol.GetRowResponse;
import io.phasegate.protocol.InboxMarker;
import io.phasegate.protocol.InboxMarkerId;
import io.phasegate.protocol.OpenProducerRequest;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.StoreKind;
import java.io.ByteArrayOutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that change their role or settings, stalled logins and blocking callbacks. */
class ConnectionSafetyTest extends TableFixture {
  private static final OpenProducerRequest OPEN_PRODUCER = OpenProducerRequest.getDefaultInstance();

  private static QueueStore openQueue(String url) {
    return (QueueStore)
        POSTGRES.database.openStore(
            StoreKind.QUEUE, JsonNodeFactory.instance.objectNode().put("url", url));
  }

  private static void setStandbyNames(String names) throws Exception {
    executeSql("ALTER SYSTEM SET synchronous_standby_names = '" + names + "'");
    POSTGRES.database.server.restart();
  }

  private static void cancelReplicationWait() throws Exception {
    TestDatabase.waitUntil(
        () ->
            !executeSql(
                    "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
                .isEmpty());
  }

  @Test
  void refusesEveryTransactionOnDemotedPrimary() throws Exception {
    try (TestDatabase database = new TestDatabase(directory);
        QueueStore queue = (QueueStore) database.openStore(StoreKind.QUEUE)) {
      awaitResult(queue.openProducer(OPEN_PRODUCER));
      database.server.restartAsStandby();

      try (Connection connection = database.openConnection()) {
        assertThatThrownBy(() -> Catalog.load(new Pipeline(connection, List.of()), StoreKind.QUEUE))
            .hasMessageContaining("is a standby");
      }
    }
  }

  @Test
  void answersNoReadWithoutCoordinatorAndStandby() throws Exception {
    raiseFence(1, 1, 1);
    CompletableFuture<GetRowResponse> read;
    setStandbyNames("absent");
    try {
      executeSql(
          "SET synchronous_commit = off; INSERT INTO phasegate.primary_leases VALUES ('TABLE', now() - interval '4 seconds')");
      read = getStore().getRow(createGet(1, "a").build());
      cancelReplicationWait();

      assertThat(read).isNotDone();
    } finally {
      setStandbyNames("");
    }
    assertThat(awaitResult(read).hasEnvelope()).isFalse();
  }

  @Test
  void refusesWritesButNoReadWhileAbandonedCommitWaitsForStandby() throws Exception {
    raiseFence(1, 1, 1);
    setStandbyNames("absent");
    try (Database database =
        new Database(
            new ConnectionPool(
                () -> new JdbcUrl(POSTGRES.database.server.getUri()),
                POSTGRES.database.environment),
            1,
            POSTGRES.database.environment)) {
      Sql write = Sql.of("SELECT FROM phasegate.schema_version FOR KEY SHARE");
      CompletableFuture<List<String>> abandoned =
          submitQuery(database, write, /* timeoutMillis= */ 2_000);
      assertThatThrownBy(() -> awaitResult(abandoned)).hasMessageContaining("I/O error");
      TestDatabase.waitUntil(
          () -> executeSql("SELECT wait_event FROM pg_stat_activity").contains("SyncRep"));

      assertThatThrownBy(() -> awaitResult(submitQuery(database, write, 30_000)))
          .hasMessageContaining("an earlier commit waits");
      assertThat(awaitResult(submitQuery(database, Sql.of("SELECT 1"), 30_000)))
          .containsExactly("1");
    } finally {
      setStandbyNames("");
    }
  }

  private static CompletableFuture<List<String>> submitQuery(
      Database database, Sql query, int timeoutMillis) {
    return database.submitCall(
        Database.CallClass.FOREGROUND,
        Database.Repetition.NEVER,
        connection -> {
          connection.setNetworkTimeout(Runnable::run, timeoutMillis);
          return database
              .restrictPipeline(new Pipeline(connection, List.of()))
              .commitTextQuery(query);
        });
  }

  @Test
  void reportsNeitherUnreplicatedCommitNorItsMarkerAsDone() throws Exception {
    raiseFence(1, 1, 1);
    InboxMarkerId markerId =
        InboxMarkerId.newBuilder().setSource("jobs").setSequence(1).setStep("main").build();
    CommitRequest step =
        createCommit(getStore(), 1, createPut("a", OLD_RECORD))
            .setMarker(InboxMarker.newBuilder().setId(markerId))
            .build();
    CompletableFuture<FenceDeliveriesResponse> marker;
    setStandbyNames("absent");
    try (QueueStore localQueue =
        openQueue(POSTGRES.database.server.getUri() + "&options=--synchronous_commit%3Dlocal")) {
      assertThat(getRow(1, "a").hasEnvelope()).isFalse();
      for (int deliveryIndex = 0; deliveryIndex < 2; deliveryIndex++) {
        CompletableFuture<CommitResponse> commit = getStore().commit(step);
        cancelReplicationWait();
        assertThatThrownBy(() -> awaitResult(commit))
            .isInstanceOfSatisfying(
                PhasegateException.class, error -> assertThat(error.isOutcomeUnknown()).isTrue());
      }
      marker =
          getStore()
              .fenceDeliveries(
                  FenceDeliveriesRequest.newBuilder()
                      .setHeader(step.getHeader())
                      .setSource("jobs")
                      .setSequence(1)
                      .setDeliveryCount(2)
                      .build());
      cancelReplicationWait();

      assertThat(marker).isNotDone();
      assertThatThrownBy(() -> awaitResult(localQueue.openProducer(OPEN_PRODUCER)))
          .hasMessageContaining("synchronous_commit=local");
    } finally {
      setStandbyNames("");
    }
    assertThat(awaitResult(marker).getCommittedStepsList()).containsExactly("main");
  }

  @Test
  void showsWarningsOfApplicationCommitThatServerSettingHides() throws Exception {
    raiseFence(1, 1, 1);
    try (Connection connection =
        beginTransaction(
            "READ COMMITTED",
            "SET client_min_messages = error; SELECT pg_current_xact_id(); SELECT phasegate.check_commit(1, 0, '', NULL)")) {
      assertThat(TestDatabase.executeSql(connection, "SHOW client_min_messages"))
          .containsExactly("warning");
    }
  }

  @Test
  void terminatesPausedClientDespiteStatementTimeout() throws Exception {
    try (QueueStore queue =
        openQueue(POSTGRES.database.server.getUri() + "&options=--statement_timeout%3D500")) {
      awaitResult(queue.openProducer(OPEN_PRODUCER));
      try (Connection paused =
          beginTransaction(
              "READ COMMITTED", "SELECT phasegate.lock_epoch('phasegate.queue_fence', 1, 1)")) {
        awaitResult(
            queue.raiseFence(
                RaiseFenceRequest.newBuilder().setState(createState(2, 1, 1)).build()));

        assertThat(paused.isValid(10)).isFalse();
      }
    }
  }

  @Test
  void startsSecondLoginWhileFirstIsStalled() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        QueueStore queue =
            openQueue(
                "jdbc:postgresql://127.0.0.1:"
                    + server.getLocalPort()
                    + "/shop?sslmode=disable&socketTimeout=600")) {
      server.setSoTimeout(60_000);
      queue.openProducer(OPEN_PRODUCER);
      queue.openProducer(OPEN_PRODUCER);

      try (Socket first = server.accept();
          Socket second = server.accept();
          server) {
        assertThat(second.getPort()).isNotEqualTo(first.getPort());
      }
    }
    assertThat(DriverManager.getLoginTimeout()).isZero();
  }

  @Test
  void servesCallsWhileMoreCallbacksBlockThanThereAreConnections() throws Exception {
    raiseFence(1, 1, 1);
    int callbackCount = 32;
    CountDownLatch started = new CountDownLatch(callbackCount);
    CompletableFuture<Void> released = new CompletableFuture<>();
    try (Connection lockHolder = beginTransaction("READ COMMITTED", "LOCK phasegate.rows_cart")) {
      for (int index = 0; index < callbackCount; index++) {
        getStore()
            .getRow(createGet(1, "a").build())
            .thenRun(
                () -> {
                  started.countDown();
                  released.join();
                });
      }
      TestDatabase.executeSql(lockHolder, "COMMIT");
      assertThat(started.await(1, TimeUnit.MINUTES)).isTrue();

      assertThat(awaitResult(sendWrite(1, createPut("a", OLD_RECORD))).getOutcome())
          .isEqualTo(CommitResponse.Outcome.COMMITTED);
    } finally {
      released.complete(null);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "//127.0.0.1:1?user=shop&password=SECRET",
        "//127.0.0.1:1/a/b?password=SECRET",
        "//shop:SECRET@127.0.0.1/shop",
        "//127.0.0.1:1/shop&password=SECRET",
        "//127.0.0.1:1/shop?user=shop;password=SECRET",
        "//127.0.0.1:1/shop?sslmode=require?password=SECRET",
        "//127.0.0.1:99999/shop?password=SECRET",
        "//127.0.0.1:1/shop?password=SECRET%"
      })
  void keepsPasswordOfMistypedUrlOutOfErrorsAndLogs(String suffix) {
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    StreamHandler handler = new StreamHandler(log, new SimpleFormatter());
    Logger logger = Logger.getLogger("org.postgresql");
    logger.addHandler(handler);
    try {
      assertThatThrownBy(() -> openQueue("jdbc:postgresql:" + suffix))
          .hasMessageContaining("options.url")
          .hasMessageNotContaining("SECRET")
          .hasNoCause();
    } finally {
      logger.removeHandler(handler);
      handler.close();
    }
    assertThat(log.toString(UTF_8)).doesNotContain("SECRET");
  }
}
