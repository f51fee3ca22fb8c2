package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThatCode;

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
}
