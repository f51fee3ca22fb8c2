package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createState;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.phasegate.internal.postgres.table.PostgresTable;
import io.phasegate.internal.postgres.table.TableMapping;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.StoreKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** A user's table of listings with 250-byte jsonb payloads, on a server with fsync on. */
final class BenchmarkTable implements AutoCloseable {
  /** The SQL form of {@link #convertPayload}, for the expression {@code %1$s}. */
  static final String UP_EXPRESSION =
      "(%1$s - 'price') || jsonb_build_object('cents', (%1$s->'price')::bigint * 100)";

  private static final String OLD_BODY =
      """
      jsonb_build_object('title', md5(id::text), 'seller', id * 7919 % 100003, 'price', id % 997,
        'description', repeat(md5((-id)::text), 4), 'tags', jsonb_build_array('new', 'sale'))
      """;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  final TestDatabase database;
  final int rowCount;

  /** The work of one of several threads. */
  interface ThreadTask {
    void run(int threadIndex) throws Exception;
  }

  BenchmarkTable(Path directory, int rowCount) throws IOException, InterruptedException {
    this.database =
        new TestDatabase(directory, "shared_buffers=4GB", "max_wal_size=4GB", "autovacuum=off");
    this.rowCount = rowCount;
  }

  void createRows() throws SQLException {
    database.dropAllTables();
    database.executeSql(
        """
        CREATE TABLE listings AS SELECT id, %s AS body FROM generate_series(1, %d::bigint) id;
        ALTER TABLE listings ADD PRIMARY KEY (id)
        """
            .formatted(OLD_BODY, rowCount));
    database.executeSql("VACUUM ANALYZE listings");
    database.executeSql("CHECKPOINT");
  }

  /**
   * Returns a store in which the table is enforced, with version 2 as the write version of epoch 3.
   */
  PostgresTable openStore() {
    PostgresTable store = (PostgresTable) database.openStore(StoreKind.TABLE);
    store
        .baselineTable(
            new TableMapping(FORMAT, "public", "listings", List.of("id"), 1, "body", Map.of()))
        .join();
    store.enforceTable(FORMAT).join();
    store
        .raiseFence(RaiseFenceRequest.newBuilder().setState(createState(3, 2, 1, 2)).build())
        .join();
    return store;
  }

  void checkConverted(String column) throws SQLException {
    assertThat(
            database.executeSql(
                "SELECT count(*) FROM listings WHERE "
                    + column
                    + " = "
                    + String.format(UP_EXPRESSION, OLD_BODY)))
        .containsExactly(Integer.toString(rowCount));
  }

  static byte[] convertPayload(byte[] payload) {
    try {
      ObjectNode listing = (ObjectNode) MAPPER.readTree(payload);
      return MAPPER.writeValueAsBytes(listing.put("cents", listing.remove("price").asLong() * 100));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void runThreads(int threadCount, ThreadTask task) throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(threadCount);
    try {
      List<Callable<Integer>> calls =
          IntStream.range(0, threadCount)
              .<Callable<Integer>>mapToObj(
                  index ->
                      () -> {
                        task.run(index);
                        return index;
                      })
              .toList();
      for (Future<Integer> result : threads.invokeAll(calls)) {
        result.get();
      }
    } finally {
      threads.shutdownNow();
    }
  }

  /** Waits until all clients have disconnected, and returns the CPU time of the ended backends. */
  long measureServerCpuMicros() throws Exception {
    TestDatabase.waitUntil(
        () ->
            database
                    .executeSql(
                        "SELECT pid FROM pg_stat_activity WHERE backend_type = 'client backend'")
                    .size()
                == 1);
    String serverPid =
        database
            .executeSql("SELECT pg_read_file('postmaster.pid')")
            .get(0)
            .lines()
            .findFirst()
            .orElseThrow();
    // A backend is added to the totals only after it has unmapped the shared buffers.
    Thread.sleep(2_000);
    String[] fields = Files.readString(Path.of("/proc", serverPid, "stat")).split(" ", -1);
    // The fields cutime and cstime, in ticks of 10 ms.
    return (Long.parseLong(fields[15]) + Long.parseLong(fields[16])) * 10_000;
  }

  static long getClientCpuMicros() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1_000;
  }

  static double getLoadAverage() {
    return ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage();
  }

  @Override
  public void close() {
    database.close();
  }
}
