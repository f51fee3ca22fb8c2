package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.TableFixtures.createGet;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.harness.servers.PostgresServer;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.GetRowResponse;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A primary with an asynchronous standby that the coordinator no longer polls. */
class PrimaryLeaseTest extends TableFixture {
  private PostgresServer standby;

  @BeforeEach
  void startStandby() throws Exception {
    raiseFence(1, 1, 1);
    waitForStandbyCount(0);
    standby = POSTGRES.database.server.startStandby(directory, List.of());
    pollUntilStandbyIsCounted();
  }

  @AfterEach
  void stopStandby() {
    if (standby != null) {
      standby.close();
    }
  }

  @Test
  void servesWithoutCoordinatorWhileStandbyFollows() throws Exception {
    expireLease();
    assertThat(awaitResult(sendWrite(1, createPut("a", OLD_RECORD))).getOutcome())
        .isEqualTo(CommitResponse.Outcome.COMMITTED);
    expireLease();
    assertThat(getRow(1, "a").getEnvelope()).isEqualTo(OLD_RECORD);
  }

  @Test
  void servesNothingAfterPromotionOfAsynchronousStandby() throws Exception {
    try (Connection connection = DriverManager.getConnection(standby.getUri())) {
      TestDatabase.executeSql(connection, "SELECT pg_promote()");
    }
    waitForStandbyCount(0);
    // The coordinator can reach this server once more, soon after it has found the standby.
    executeSql("UPDATE phasegate.known_standbys SET standby_time = now() + interval '1 hour'");
    awaitResult(getStore().getRecoveryState(0));
    expireLease();

    CompletableFuture<CommitResponse> write = sendWrite(1, createPut("a", OLD_RECORD));
    CompletableFuture<GetRowResponse> read = getStore().getRow(createGet(1, "a").build());

    assertThat(write.handle((response, error) -> error).join())
        .hasStackTraceContaining("standbyCount=1");
    assertThat(read.handle((response, error) -> error).join())
        .hasStackTraceContaining("standbyCount=1");
    assertThat(executeSql("TABLE phasegate.rows_cart")).isEmpty();
  }

  @Test
  void acceptsNoOtherStandbyInsteadOfKnownOne() throws Exception {
    assertThat(renewsLeaseThroughOtherStandby("cluster_name=other")).isFalse();
  }

  @Test
  void acceptsNoOtherStandbyWithNameAndAddressOfKnownOne() throws Exception {
    assertThat(renewsLeaseThroughOtherStandby()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "a standby that has failed looks like one that was promoted beside the coordinator",
      withExceptions = AssertionError.class)
  void servesWithoutCoordinatorAfterStandbyHasFailed() throws Exception {
    standby.kill();
    waitForStandbyCount(0);
    expireLease();

    assertThatCode(() -> getRow(1, "a")).doesNotThrowAnyException();
  }

  private boolean renewsLeaseThroughOtherStandby(String... settings) throws Exception {
    standby.close();
    waitForStandbyCount(0);
    standby = POSTGRES.database.server.startStandby(directory, List.of(settings));
    expireLease();
    executeSql("SELECT phasegate.probe_standbys()");
    TestDatabase.waitUntil(
        () ->
            !executeSql(
                    "SELECT store FROM phasegate.primary_leases, phasegate.list_standbys() WHERE received_lsn >= probe_lsn")
                .isEmpty());
    // A probe that is older than a lease would only be repeated.
    executeSql(
        "UPDATE phasegate.primary_leases SET probe_time = now(); SELECT phasegate.probe_standbys()");
    return executeSql("SELECT probe_lsn IS NULL FROM phasegate.primary_leases").contains("t");
  }

  @Test
  void acceptsNamedStandbyAfterItsReconnection() throws Exception {
    forgetStandbys();
    standby.close();
    waitForStandbyCount(0);
    String setting = FailoverFixture.formatStandbySetting(POSTGRES.database.server, "replica");
    standby = POSTGRES.database.server.startStandby(directory, List.of(setting));
    pollUntilStandbyIsCounted();

    assertThat(renewsLeaseThroughOtherStandby(setting)).isTrue();
  }

  @Test
  void servesNothingAfterCrashHasRemovedLease() throws Exception {
    executeSql("TRUNCATE phasegate.primary_leases, phasegate.known_standbys");

    assertThatThrownBy(() -> executeSql("SELECT phasegate.confirm_primary('TABLE')"))
        .hasMessageContaining("waits for the coordinator");
    assertThat(executeSql("SELECT phasegate.get_lease_millis()")).containsExactly("0");
  }

  @Test
  void stillDependsOnStandbyAfterCrashHasRemovedLease() throws Exception {
    standby.kill();
    waitForStandbyCount(0);
    executeSql("TRUNCATE phasegate.primary_leases, phasegate.known_standbys");
    awaitResult(getStore().getRecoveryState(0));

    assertDependsOnStandby();
  }

  @Test
  void forgetsRemovedStandbyOnceItsDepartureIsLogged() throws Exception {
    standby.kill();
    waitForStandbyCount(0);
    executeSql("UPDATE phasegate.known_standbys SET standby_time = now() - interval '11 seconds'");
    awaitResult(getStore().getRecoveryState(0));
    executeSql("TRUNCATE phasegate.primary_leases, phasegate.known_standbys");
    long departureCount = awaitResult(getStore().getRecoveryState(0)).getStandbyDepartureCount();
    awaitResult(getStore().getRecoveryState(0));
    assertDependsOnStandby();

    getStore().recordLoggedDeparture(0, departureCount);
    awaitResult(getStore().getRecoveryState(0));
    awaitResult(getStore().getRecoveryState(0));
    expireLease();

    assertThat(getRow(1, "a").hasEnvelope()).isFalse();
  }

  @Test
  void countsStandbyOnceWhoseFormerConnectionRemains() throws Exception {
    String senderId = executeSql("SELECT sender_id FROM phasegate.list_standbys()").get(0);
    sendSignal("STOP", senderId);
    try {
      standby.restart();
      waitForStandbyCount(2);
      forgetStandbys();
      pollUntilStandbyIsCounted();
      expireLease();

      assertThat(getRow(1, "a").hasEnvelope()).isFalse();
    } finally {
      sendSignal("CONT", senderId);
    }
  }

  private static void assertDependsOnStandby() throws Exception {
    expireLease();
    assertThatThrownBy(() -> executeSql("SELECT phasegate.confirm_primary('TABLE')"))
        .hasMessageContaining("standbyCount=1");
  }

  private static void forgetStandbys() throws Exception {
    executeSql(
        "TRUNCATE phasegate.primary_leases, phasegate.known_standbys; UPDATE phasegate.heartbeats SET standbys = '[]'");
  }

  private static void sendSignal(String signal, String processId) throws Exception {
    assertThat(
            new ProcessBuilder("bash", "-c", "kill -" + signal + " " + processId).start().waitFor())
        .isZero();
  }

  private void pollUntilStandbyIsCounted() throws Exception {
    TestDatabase.waitUntil(
        () -> {
          awaitResult(getStore().getRecoveryState(0));
          return !executeSql("SELECT standby_count FROM phasegate.primary_leases").contains("0");
        });
  }

  private static void waitForStandbyCount(int expectedCount) throws Exception {
    TestDatabase.waitUntil(
        () ->
            executeSql("SELECT count(*) FROM phasegate.list_standbys()")
                .contains(Integer.toString(expectedCount)));
  }

  private static void expireLease() throws Exception {
    executeSql("UPDATE phasegate.primary_leases SET renewal_time = now() - interval '1 minute'");
  }
}
