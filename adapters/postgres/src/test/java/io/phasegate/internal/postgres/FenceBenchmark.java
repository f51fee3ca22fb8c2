package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.createState;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.postgres.store.EpochFence;
import io.phasegate.internal.postgres.table.PostgresTable;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.StoreKind;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/**
 * Compares the adapter's fence with the alternative, a CHECK constraint, and with no fence; see
 * journal/postgres-fence.md. Its argument is an empty directory.
 */
public final class FenceBenchmark {
  private static final int ROW_COUNT = 100_000;
  private static final int WRITER_COUNT = 8;
  private static final Duration RUN_DURATION = Duration.ofSeconds(4);
  private static final long FIRST_EPOCH = 3;
  private static final long WRITER_EPOCH = 100;
  private static final Sql EPOCH_SETTING =
      Sql.of("SELECT set_config('phasegate.epoch', $1::text, true)", WRITER_EPOCH);

  /** Returns false if the fence was not raised within {@link #RUN_DURATION}. */
  private interface Fence {
    boolean raiseFence(long epoch) throws Exception;
  }

  private final BenchmarkTable table;

  private FenceBenchmark(BenchmarkTable table) {
    this.table = table;
  }

  public static void main(String[] arguments) throws Exception {
    try (BenchmarkTable table = new BenchmarkTable(Path.of(arguments[0]), ROW_COUNT)) {
      FenceBenchmark benchmark = new FenceBenchmark(table);
      for (int run = 0; run < 3; run++) {
        table.createRows();
        benchmark.measureThroughput("none", List.of());
        benchmark.measureAdvisoryLock();
        benchmark.measureConstraint();
      }
    }
  }

  private void measureAdvisoryLock() throws Exception {
    table.createRows();
    try (PostgresTable store = table.openStore()) {
      measureFence(
          "advisory-lock",
          new EpochFence(StoreKind.TABLE)
              .createCheck(RequestHeader.newBuilder().setEpoch(WRITER_EPOCH).build(), WRITER_EPOCH),
          epoch -> {
            store
                .raiseFence(
                    RaiseFenceRequest.newBuilder().setState(createState(epoch, 2, 1, 2)).build())
                .join();
            return true;
          });
    }
  }

  private void measureConstraint() throws Exception {
    table.createRows();
    table.database.executeSql(
        """
        CREATE FUNCTION get_epoch() RETURNS bigint LANGUAGE sql STABLE
          AS $$ SELECT coalesce(nullif(current_setting('phasegate.epoch', true), '')::bigint, 0) $$;
        CREATE FUNCTION refuse_delete() RETURNS trigger LANGUAGE plpgsql
          AS $$ BEGIN RAISE check_violation; END $$
        """);
    replaceConstraint(FIRST_EPOCH);
    measureFence("constraint", EPOCH_SETTING, this::replaceConstraint);
  }

  private boolean replaceConstraint(long epoch) throws SQLException, InterruptedException {
    for (long deadlineNanos = System.nanoTime() + RUN_DURATION.toNanos();
        System.nanoTime() < deadlineNanos;
        Thread.sleep(200)) {
      try {
        table.database.executeSql(
            """
            SET lock_timeout = '50ms';
            ALTER TABLE listings DROP CONSTRAINT IF EXISTS fence,
              ADD CONSTRAINT fence CHECK (get_epoch() >= %1$d) NOT VALID;
            CREATE OR REPLACE TRIGGER fence BEFORE DELETE ON listings
              FOR EACH STATEMENT WHEN (get_epoch() < %1$d) EXECUTE FUNCTION refuse_delete()
            """
                .formatted(epoch));
        return true;
      } catch (SQLException e) {
        if (!SqlErrors.isLockTimeout(e)) {
          throw e;
        }
      }
    }
    return false;
  }

  private void measureFence(String name, Sql check, Fence fence) throws Exception {
    for (String write : List.of("UPDATE listings SET body = body", "DELETE FROM listings")) {
      assertThatThrownBy(() -> table.database.executeSql("SET phasegate.epoch = 2; " + write))
          .isInstanceOf(SQLException.class);
    }
    measureThroughput(name, List.of(check));
    runWriters(
        name + " case=saturated", List.of(check), "on", () -> timeIncrease(fence, FIRST_EPOCH + 1));
    try (Connection reader = table.database.openConnection()) {
      TestDatabase.executeSql(reader, "BEGIN; SELECT FROM listings LIMIT 1");
      runWriters(
          name + " case=paused-reader",
          List.of(check),
          "on",
          () -> timeIncrease(fence, FIRST_EPOCH + 2));
    }
  }

  private static String timeIncrease(Fence fence, long epoch) throws Exception {
    Thread.sleep(500);
    long startNanos = System.nanoTime();
    return "raised="
        + fence.raiseFence(epoch)
        + " raiseMillis="
        + (System.nanoTime() - startNanos) / 1_000_000;
  }

  private void measureThroughput(String name, List<Sql> preamble) throws Exception {
    for (String synchronousCommit : List.of("on", "off")) {
      runWriters(
          name + " case=throughput",
          preamble,
          synchronousCommit,
          () -> {
            Thread.sleep(RUN_DURATION.toMillis());
            return "synchronousCommit=" + synchronousCommit;
          });
    }
  }

  /** Updates single rows, low IDs far more often, until {@code action} returns its result. */
  private void runWriters(
      String label, List<Sql> preamble, String synchronousCommit, Callable<String> action)
      throws Exception {
    FutureTask<String> result = new FutureTask<>(action);
    LongAdder writeCount = new LongAdder();
    LongAccumulator maxNanos = new LongAccumulator(Math::max, 0);
    long startNanos = System.nanoTime();
    new Thread(result).start();
    BenchmarkTable.runThreads(
        WRITER_COUNT,
        index -> {
          try (Connection connection = table.database.openConnection()) {
            TestDatabase.executeSql(connection, "SET synchronous_commit = " + synchronousCommit);
            Pipeline pipeline = new Pipeline(connection, preamble);
            while (!result.isDone()) {
              long id =
                  1 + (long) (ROW_COUNT * Math.pow(ThreadLocalRandom.current().nextDouble(), 3));
              long writeStartNanos = System.nanoTime();
              pipeline.addStatement(Sql.of("UPDATE listings SET body = body WHERE id = $1", id));
              pipeline.commit();
              maxNanos.accumulate(System.nanoTime() - writeStartNanos);
              writeCount.increment();
            }
          }
        });
    System.out.printf(
        "fence=%s %s writesPerSecond=%.0f maxWriteMillis=%d loadAverage=%.0f%n",
        label,
        result.get(),
        writeCount.doubleValue() * 1e9 / (double) (System.nanoTime() - startNanos),
        maxNanos.get() / 1_000_000,
        BenchmarkTable.getLoadAverage());
  }
}
