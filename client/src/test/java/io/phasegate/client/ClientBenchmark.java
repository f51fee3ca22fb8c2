package io.phasegate.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;

/**
 * Measures an idle session's footprint and the writes of one hot key, on a running cluster.
 * Arguments: {@code CLUSTER_FILE SESSION_COUNT WRITES_PER_SECOND...}
 */
public final class ClientBenchmark {
  record Counter(long value) {}

  private static final Format<Counter> FORMAT =
      Format.define("benchmark-counter", 1, JsonCodec.of(Counter.class));
  private static final int RUN_SECONDS = 5;

  private ClientBenchmark() {}

  public static void main(String[] arguments) throws InterruptedException {
    printFootprint("before connect");
    Phasegate.Builder builder =
        Phasegate.builder()
            .clusterFile(Path.of(arguments[0]))
            .service("benchmark")
            .buildName("1")
            .format(FORMAT);
    try (Phasegate client = builder.connect()) {
      for (int index = 0; index < 100; index++) {
        client.getTable(FORMAT).put("key-" + index, new Counter(0)).getOrThrow();
        client.getCache(FORMAT).set("key-" + index, new Counter(0)).getOrThrow();
        client.getQueue(FORMAT, "counters").enqueue(new Counter(0)).getOrThrow();
      }
      Thread.sleep(6000);
      printFootprint("idle");
    }
    Thread.sleep(2000);
    printFootprint("closed");
    List<Phasegate> clients =
        Stream.generate(builder::connect).limit(Integer.parseInt(arguments[1])).toList();
    List<Table<Counter>> tables = clients.stream().map(client -> client.getTable(FORMAT)).toList();
    for (int index = 2; index < arguments.length; index++) {
      int writesPerSecond = Integer.parseInt(arguments[index]);
      runWrites("put", tables, writesPerSecond, table -> table.putAsync("hot", new Counter(0)));
      runWrites(
          "update",
          tables,
          writesPerSecond,
          table ->
              table.updateAsync("hot", counter -> new Counter(counter.orElseThrow().value() + 1)));
      assertThat(tables.get(0).get("hot").getOrThrow())
          .contains(new Counter((long) writesPerSecond * RUN_SECONDS));
    }
    clients.forEach(Phasegate::close);
  }

  /** Sends open-loop, and measures each latency from the scheduled send time. */
  private static void runWrites(
      String name,
      List<Table<Counter>> tables,
      int writesPerSecond,
      Function<Table<Counter>, CompletableFuture<WriteResult>> write) {
    ConcurrentHistogram latencyNanos = new ConcurrentHistogram(3);
    List<CompletableFuture<WriteResult>> results = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (int index = 0; index < writesPerSecond * RUN_SECONDS; index++) {
      long sendNanos = startNanos + index * 1_000_000_000L / writesPerSecond;
      while (sendNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(sendNanos - System.nanoTime());
      }
      results.add(
          write
              .apply(tables.get(index % tables.size()))
              .whenComplete(
                  (result, error) -> latencyNanos.recordValue(System.nanoTime() - sendNanos)));
    }
    results.forEach(result -> result.join().getOrThrow());
    System.out.printf(
        "%s at %d/s: p50 %.1f ms, p99 %.1f ms, max %.1f ms%n",
        name,
        writesPerSecond,
        latencyNanos.getValueAtPercentile(50) / 1e6,
        latencyNanos.getValueAtPercentile(99) / 1e6,
        (double) latencyNanos.getMaxValue() / 1e6);
  }

  private static void printFootprint(String label) {
    System.gc();
    System.out.printf(
        "%s: %d threads, heap %d KiB, buffers %d KiB, classes and code %d KiB%n",
        label,
        ManagementFactory.getThreadMXBean().getThreadCount(),
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 10,
        ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .mapToLong(BufferPoolMXBean::getMemoryUsed)
                .sum()
            >> 10,
        ManagementFactory.getMemoryMXBean().getNonHeapMemoryUsage().getUsed() >> 10);
  }
}
