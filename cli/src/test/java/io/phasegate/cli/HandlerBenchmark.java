package io.phasegate.cli;

import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.Cache;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;

/**
 * Measures steps and cache reads, with three replicas of each store in this JVM. Arguments: {@code
 * EMPTY_DIRECTORY (steps|recorded-steps|hot-row|cache)...}
 */
public final class HandlerBenchmark {
  record Counter(long value) {}

  private static final Format<Counter> COUNTER =
      Format.define("counter", 1, JsonCodec.of(Counter.class));
  private static final int CLIENT_COUNT = 4;
  private static final Duration CACHE_RUN_DURATION = Duration.ofSeconds(2);

  private final List<Phasegate> clients = new ArrayList<>();
  private int runCount;

  private HandlerBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    try (TestCluster cluster = TestCluster.startReplicated(Path.of(arguments[0]))) {
      HandlerBenchmark benchmark = new HandlerBenchmark();
      for (int index = 0; index < CLIENT_COUNT; index++) {
        benchmark.clients.add(cluster.connectClient("benchmark", COUNTER));
      }
      for (String name : List.of(arguments).subList(1, arguments.length)) {
        System.out.println(name + ": " + benchmark.runWorkload(name));
      }
      benchmark.clients.forEach(Phasegate::close);
    }
  }

  private String runWorkload(String name) throws Exception {
    ConsumerOptions options = ConsumerOptions.DEFAULT;
    return switch (name) {
      case "steps" -> measureSteps(options, 4_000, 4_000);
      case "recorded-steps" -> measureSteps(options.withMaxSearchedShardCount(0), 4_000, 4_000);
      case "hot-row" -> measureSteps(options.withConcurrency(64), 1_000, 1);
      case "cache" -> measureCacheReads(1) + "; " + measureCacheReads(256);
      default -> throw new IllegalArgumentException("unknown workload=" + name);
    };
  }

  private String measureSteps(ConsumerOptions options, int messageCount, int rowCount)
      throws InterruptedException {
    String name = "run-" + ++runCount;
    for (int start = 0; start < messageCount; start += 500) {
      List<Counter> values = IntStream.range(start, start + 500).mapToObj(Counter::new).toList();
      clients.get(0).getQueue(COUNTER, name).createBatch(values, Duration.ZERO).send().getOrThrow();
    }
    CountDownLatch remaining = new CountDownLatch(messageCount);
    LongAdder errorCount = new LongAdder();
    ConcurrentHistogram latencyNanos = new ConcurrentHistogram(3);
    List<QueueConsumer> consumers = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (Phasegate client : clients) {
      Table<Counter> table = client.getTable(COUNTER);
      Queue<Counter> queue = client.getQueue(COUNTER, name);
      consumers.add(
          queue.consume(
              options.withErrorListener(failure -> errorCount.increment()),
              message -> {
                String key = name + "-" + message.getValue().value() % rowCount;
                long stepStartNanos = System.nanoTime();
                message.runOnce(
                    key,
                    transaction ->
                        transaction.put(
                            table,
                            key,
                            new Counter(
                                transaction.get(table, key).map(Counter::value).orElse(0L) + 1)));
                latencyNanos.recordValue(System.nanoTime() - stepStartNanos);
                remaining.countDown();
              }));
    }
    boolean finished = remaining.await(1, TimeUnit.MINUTES);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    consumers.forEach(QueueConsumer::close);
    Counter firstRow = clients.get(0).getTable(COUNTER).get(name + "-0").getOrThrow().orElseThrow();
    return "%.0f messages/s, step p50 %.2f ms, p99 %.1f ms, %d errors, correct=%b"
        .formatted(
            messageCount / seconds,
            latencyNanos.getValueAtPercentile(50) / 1e6,
            latencyNanos.getValueAtPercentile(99) / 1e6,
            errorCount.sum(),
            finished && firstRow.value() == messageCount / rowCount);
  }

  private String measureCacheReads(int concurrency) {
    Cache<Counter> cache = clients.get(0).getCache(COUNTER);
    cache.set("key", new Counter(1)).getOrThrow();
    LongAdder readCount = new LongAdder();
    long endNanos = System.nanoTime() + CACHE_RUN_DURATION.toNanos();
    List<CompletableFuture<Void>> loops = new ArrayList<>();
    for (int index = 0; index < concurrency; index++) {
      loops.add(new CompletableFuture<>());
      readUntil(cache, endNanos, readCount, loops.get(index));
    }
    loops.forEach(CompletableFuture::join);
    return "%d reads/s at concurrency=%d"
        .formatted(readCount.sum() / CACHE_RUN_DURATION.toSeconds(), concurrency);
  }

  private static void readUntil(
      Cache<Counter> cache, long endNanos, LongAdder readCount, CompletableFuture<Void> ended) {
    cache
        .getAsync("key")
        .thenApply(result -> result.getOrThrow().orElseThrow())
        .whenComplete(
            (unused, error) -> {
              readCount.increment();
              if (error != null) {
                ended.completeExceptionally(error);
              } else if (System.nanoTime() - endNanos > 0) {
                ended.complete(null);
              } else {
                readUntil(cache, endNanos, readCount, ended);
              }
            });
  }
}
