package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.TableFixtures.createPut;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.store.FencedStore;
import io.phasegate.harness.servers.PostgresInstallation;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.protocol.RecoveryState;
import io.phasegate.protocol.StoreKind;
import java.io.IOException;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs {@code pg_restore --clean} beside a transaction of the library. */
class DumpRestoreTest extends TableFixture {
  @Test
  void restoreSurvivesConcurrentTransaction() throws Exception {
    raiseFence(1, 1, 1);
    awaitResult(sendWrite(1, createPut("a", OLD_RECORD)));

    restoreDuringTransaction("phasegate.rows_cart");

    assertThat(getRow(1, "a").getEnvelope()).isEqualTo(OLD_RECORD);
  }

  @Test
  @ExpectedToFail(
      value = "the restore drops the application's policy before that of the schema phasegate",
      withExceptions = AssertionError.class)
  void restoreSurvivesConcurrentTransactionOnTableWithPolicy() throws Exception {
    raiseFence(1, 1, 1);
    executeSql(
        "CREATE TABLE public.items (id bigint); CREATE POLICY visible ON public.items USING (true)");

    restoreDuringTransaction("public.items");
  }

  @Test
  @ExpectedToFail(
      value = "the restore drops only the objects that the dump has",
      withExceptions = AssertionError.class)
  void restoresDumpFromBeforeFormatIntoSameDatabase() throws Exception {
    getStore().checkLink(0).join();
    String dump = directory.resolve("dump").toString();
    waitForSuccess(startProgram("pg_dump", "--format=custom", "--file=" + dump));
    raiseFence(1, 1, 1);

    waitForSuccess(startProgram("pg_restore", "--clean", "--single-transaction", dump));
  }

  /** The schema of an earlier release lacks later objects, so its dump does not drop them. */
  @ParameterizedTest
  @CsvSource({"1, phasegate.(schema_version|control)", "10, phasegate.(schema_version|heartbeats)"})
  void suspendsCacheEntriesAfterCleanRestoreOfEarlierRelease(int version, String tablePattern)
      throws Exception {
    raiseFence(1, 1, 1);
    awaitResult(getStore().getRecoveryState(0));
    String dump = directory.resolve("dump").toString();
    executeSql("UPDATE phasegate.schema_version SET version = " + version);
    waitForSuccess(
        startProgram("pg_dump", "--format=custom", "--table=" + tablePattern, "--file=" + dump));

    waitForSuccess(startProgram("pg_restore", "--clean", dump));

    try (FencedStore coordinator = POSTGRES.database.openStore(StoreKind.TABLE)) {
      RecoveryState state = awaitResult(coordinator.getRecoveryState(0));
      assertThat(state.getSuspended()).isTrue();
      assertThat(state.getIntact()).isFalse();
      assertThatThrownBy(() -> awaitResult(coordinator.checkHealth(0)))
          .hasMessageContaining("restore the dump again into an empty database");
    }
  }

  /**
   * The transaction has passed its fence, and locks {@code table} once the restore waits. In a
   * deadlock, the restore is then the session that the server aborts.
   */
  private static void restoreDuringTransaction(String table) throws Exception {
    String dump = directory.resolve("dump").toString();
    waitForSuccess(startProgram("pg_dump", "--format=custom", "--file=" + dump));
    try (Connection connection = POSTGRES.database.openConnection()) {
      Pipeline pipeline = new Pipeline(connection, List.of());
      pipeline.addSetting("deadlock_timeout", "1min");
      pipeline.addSetting("lock_timeout", "0");
      pipeline.addStatement(Sql.of("SELECT phasegate.check_epoch(1, 0)"));
      pipeline.addStatement(
          Sql.of(
              "DO 'BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP PERFORM pg_sleep(0.001); END LOOP; END'"));
      FutureTask<List<String>> transaction =
          new FutureTask<>(() -> pipeline.commitTextQuery(Sql.of("SELECT count(*) FROM " + table)));
      new Thread(transaction).start();
      TestDatabase.waitUntil(
          () ->
              !executeSql("SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
                  .isEmpty());

      try {
        waitForSuccess(startProgram("pg_restore", "--clean", "--single-transaction", dump));
      } finally {
        transaction.get();
      }
    }
  }

  private static Process startProgram(String name, String... arguments) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            PostgresInstallation.findInstallation()
                .orElseThrow()
                .binaryDirectory()
                .resolve(name)
                .toString(),
            "--dbname=" + POSTGRES.database.server.getUri().substring("jdbc:".length()));
    builder.command().addAll(List.of(arguments));
    return builder.redirectErrorStream(true).start();
  }

  private static void waitForSuccess(Process process) throws Exception {
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
