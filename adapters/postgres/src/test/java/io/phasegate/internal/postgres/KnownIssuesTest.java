package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.harness.servers.PostgresServer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The adapter's open bugs. Each test states the correct behaviour. */
class KnownIssuesTest extends TableFixture {
  @Test
  @ExpectedToFail(
      value = "only the coordinator can tell a restart from the start of a copy",
      withExceptions = AssertionError.class)
  void servesAfterCleanRestartWithoutCoordinator() throws Exception {
    raiseFence(1, 1, 1);
    awaitResult(getStore().getRecoveryState(0));

    POSTGRES.database.server.stopCleanly();
    POSTGRES.database.server.restart();

    assertThatCode(() -> executeSql("SELECT phasegate.check_epoch(1, 0)"))
        .doesNotThrowAnyException();
  }

  @Test
  @ExpectedToFail(
      value =
          "a primary that is replaced by a copy which no poll has seen looks like a coordinator outage",
      withExceptions = AssertionError.class)
  void refusesProcessThatIsCutOffWithPrimaryWithoutKnownStandby() throws Exception {
    raiseFence(1, 1, 1);
    awaitResult(getStore().getRecoveryState(0));
    try (PostgresServer standby = POSTGRES.database.server.startStandby(directory, List.of());
        Connection connection = DriverManager.getConnection(standby.getUri())) {
      TestDatabase.executeSql(connection, "SELECT pg_promote()");
      executeSql("UPDATE phasegate.primary_leases SET renewal_time = now() - interval '1 minute'");

      assertThatThrownBy(() -> awaitResult(sendWrite(1, createPut("a", OLD_RECORD))));
    }
  }
}
