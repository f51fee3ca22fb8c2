package io.phasegate.internal.store.table.benchmark;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createConversion;
import static io.phasegate.store.conformance.StoreFixtures.createHeader;
import static io.phasegate.store.conformance.StoreFixtures.createScan;
import static io.phasegate.store.conformance.TableFixtures.createCommit;
import static io.phasegate.store.conformance.TableFixtures.createGet;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.TableStore;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.store.driver.TableDriver;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.LoadRowsRequest;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.Row;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.SplitRangeRequest;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.Transport;
import io.phasegate.rpc.netty.NettyTransport;
import io.phasegate.store.conformance.FencedStoreFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Measures the table's side of a bulk load, a rollback and a conversion, with no coordinator or
 * client library. docs/testing/module-benchmarks.md gives the command and the system properties.
 */
final class ConversionBenchmark extends FencedStoreFixture {
  private static final int ROW_COUNT = Integer.getInteger("rowCount", 10_000_000);
  private static final int SHARD_COUNT = Integer.getInteger("shardCount", 12);
  private static final int RANGES_PER_SHARD = Integer.getInteger("rangesPerShard", 2);
  private static final int BATCH_BYTES = Integer.getInteger("batchBytes", 512 << 10);
  private static final int ROLLBACK_ROW_COUNT = Integer.getInteger("rollbackRowCount", 0);
  private static final int WRITES_PER_SECOND = Integer.getInteger("writesPerSecond", 0);
  private static final int MAX_ROWS_PER_SECOND =
      Integer.getInteger("maxRowsPerSecond", Integer.MAX_VALUE);
  private static final int LOAD_BATCH_ROW_COUNT = 25_000;

  private final TableStore table;
  private final TableStore foregroundTable;
  private final BenchmarkCluster cluster;

  private ConversionBenchmark(
      BenchmarkCluster cluster,
      Environment environment,
      Transport transport,
      Transport foregroundTransport) {
    this.cluster = cluster;
    this.table = new TableDriver(environment, new ChannelPool(transport), cluster.getStoreConfig());
    this.foregroundTable =
        new TableDriver(
            environment, new ChannelPool(foregroundTransport), cluster.getStoreConfig());
  }

  public static void main(String[] arguments) throws Exception {

    List<String> jvmOptions =
        List.of(System.getProperty("nodeJvmOptions", "-Xmx1g -XX:+UseZGC").split(" "));
    try (BenchmarkCluster cluster = new BenchmarkCluster(SHARD_COUNT, jvmOptions);
        SystemEnvironment environment = new SystemEnvironment();
        Transport transport = new NettyTransport(3);
        Transport foregroundTransport = new NettyTransport(1)) {
      new ConversionBenchmark(cluster, environment, transport, foregroundTransport).runPhases();
    }
  }

  @Override
  protected TableStore getStore() {
    return table;
  }

  @Override
  protected <T> T awaitResult(CompletableFuture<T> future) {
    return future.join();
  }

  private void runPhases() throws Exception {
    raiseFence(1, 1, 1, 2);
    measurePhase(
        "load",
        ROW_COUNT,
        () -> runTasks(8, (ROW_COUNT - 1) / LOAD_BATCH_ROW_COUNT + 1, this::loadBatch));
    if (ROLLBACK_ROW_COUNT > 0) {
      raiseFence(2, 2, 1, 2);
      measurePhase(
          "scatter",
          ROLLBACK_ROW_COUNT,
          () ->
              runTasks(
                  256,
                  ROLLBACK_ROW_COUNT,
                  index -> writeRow((int) (index * 2_147_483_647L % ROW_COUNT), 2, 2).join()));
      raiseFence(3, 1, 1, 2);
      measurePhase("rollback", ROLLBACK_ROW_COUNT, () -> convertTable(3, 1));
    }
    if (WRITES_PER_SECOND > 0) {
      for (String phase : List.of("warmup", "baseline")) {
        ForegroundWrites writes =
            new ForegroundWrites(WRITES_PER_SECOND, ROW_COUNT, index -> writeRow(index, 3, 1));
        Thread.sleep(10_000);
        System.out.println(phase + " " + writes.stopAndSummarize());
      }
    }
    raiseFence(4, 2, 1, 2);
    measurePhase(
        "convert",
        ROW_COUNT,
        () -> {
          if (WRITES_PER_SECOND == 0) {
            convertTable(4, 2);
            return;
          }
          ForegroundWrites writes =
              new ForegroundWrites(WRITES_PER_SECOND, ROW_COUNT, index -> writeRow(index, 4, 2));
          convertTable(4, 2);
          System.out.println("converting " + writes.stopAndSummarize());
        });
    runTasks(
        16,
        10_000,
        index -> {
          long rowIndex = (long) index * ROW_COUNT / 10_000;
          assertThat(
                  table
                      .getRow(createGet(4, BenchmarkRows.createKey(rowIndex)).build())
                      .join()
                      .getEnvelope())
              .isEqualTo(BenchmarkRows.createRow(rowIndex, 2));
        });
  }

  private void loadBatch(int batchIndex) {
    List<LoadRowsRequest.Builder> requests =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(
                shard ->
                    LoadRowsRequest.newBuilder()
                        .setHeader(createHeader(1))
                        .setShard(shard)
                        .setFormat(FORMAT))
            .toList();
    for (int index = batchIndex * LOAD_BATCH_ROW_COUNT;
        index < Math.min(ROW_COUNT, (batchIndex + 1) * LOAD_BATCH_ROW_COUNT);
        index++) {
      String key = BenchmarkRows.createKey(index);
      requests
          .get(table.getShard(key))
          .addRows(Row.newBuilder().setKey(key).setEnvelope(BenchmarkRows.createRow(index, 1)));
    }
    requests.stream()
        .map(request -> table.loadRows(request.build()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private CompletableFuture<CommitResponse> writeRow(int index, long epoch, int version) {
    return foregroundTable.commit(
        createCommit(
                table,
                epoch,
                createPut(BenchmarkRows.createKey(index), BenchmarkRows.createRow(index, version)))
            .build());
  }

  private void convertTable(long epoch, int version) {
    List<ScanRequest> scans = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      SplitRangeRequest request =
          SplitRangeRequest.newBuilder()
              .setShard(shard)
              .setFormat(FORMAT)
              .setMaxRangeCount(RANGES_PER_SHARD)
              .build();
      for (LocatorRange range : table.splitRange(request).join().getRangesList()) {
        scans.add(
            createScan(epoch, shard, version).setRange(range).setMaxBytes(BATCH_BYTES).build());
      }
    }
    long startNanos = System.nanoTime();
    AtomicLong scannedCount = new AtomicLong();
    runTasks(
        scans.size(),
        scans.size(),
        index ->
            scanRange(
                scans.get(index),
                (scan, page) -> {
                  LockSupport.parkNanos(
                      startNanos
                          + scannedCount.getAndAdd(page.getRecordsCount())
                              * 1_000_000_000L
                              / MAX_ROWS_PER_SECOND
                          - System.nanoTime());
                  table
                      .convertRecords(
                          createConversion(
                              scan, page, envelope -> BenchmarkRows.convertRow(envelope, version)))
                      .join();
                }));
    assertThat(countRecords()).isEqualTo(Map.of(version, (long) ROW_COUNT));
  }

  private void measurePhase(String name, int rowCount, Phase phase) throws Exception {
    double startNodeSeconds = cluster.getNodeCpuSeconds();
    double startWorkerSeconds = BenchmarkCluster.getCpuSeconds(ProcessHandle.current());
    long startNanos = System.nanoTime();
    phase.run();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    cluster.waitUntilIdle();
    double nodeSeconds = cluster.getNodeCpuSeconds() - startNodeSeconds;
    double workerSeconds =
        BenchmarkCluster.getCpuSeconds(ProcessHandle.current()) - startWorkerSeconds;
    System.out.printf(
        Locale.ROOT,
        "%s seconds=%.2f rowsPerSecond=%.0f nodeMicrosPerRow=%.1f workerMicrosPerRow=%.1f rowsPerCpuSecond=%.0f nodeMebibytes=%d%n",
        name,
        seconds,
        rowCount / seconds,
        nodeSeconds * 1e6 / rowCount,
        workerSeconds * 1e6 / rowCount,
        rowCount / (nodeSeconds + workerSeconds),
        cluster.getShardBytes() >> 20);
  }

  private static void runTasks(int threadCount, int taskCount, IntConsumer task) {
    ExecutorService pool = Executors.newFixedThreadPool(threadCount);
    try {
      IntStream.range(0, taskCount)
          .mapToObj(index -> CompletableFuture.runAsync(() -> task.accept(index), pool))
          .toList()
          .forEach(CompletableFuture::join);
    } finally {
      pool.shutdownNow();
    }
  }

  private interface Phase {
    void run() throws InterruptedException;
  }
}
