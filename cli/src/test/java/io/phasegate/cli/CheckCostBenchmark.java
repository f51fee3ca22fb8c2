package io.phasegate.cli;

import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.Cache;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.store.cache.CacheNode;
import io.phasegate.internal.store.replicated.StoreNode;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import javassist.CannotCompileException;
import javassist.ClassPool;
import javassist.CtClass;
import javassist.NotFoundException;

/**
 * Measures the share of throughput that the version and fence checks cost on the built-in stores.
 * Three replicas of each store run in this JVM, whose checks are patched so that they can be
 * skipped. Intervals with and without them alternate. Arguments: {@code EMPTY_DIRECTORY PAIR_COUNT}
 */
public final class CheckCostBenchmark {
  record Item(String text) {}

  private static final Format<Item> FORMAT = Format.define("item", 1, JsonCodec.of(Item.class));
  private static final Item ITEM = new Item("x".repeat(190));
  private static final int KEY_COUNT = 100_000;
  private static final int CONCURRENCY = 500;
  private static final int WARMUP_INTERVAL_COUNT = 80;
  private static final long INTERVAL_NANOS = 100_000_000;

  private static volatile boolean checksSkipped;

  private final Semaphore permits = new Semaphore(CONCURRENCY);
  private final LongAdder completedCount = new LongAdder();
  private final AtomicReference<Throwable> failure = new AtomicReference<>();
  private final SplittableRandom random = new SplittableRandom(1);

  private CheckCostBenchmark() {}

  /** Called by the patched methods. */
  public static boolean areChecksSkipped() {
    return checksSkipped;
  }

  public static void main(String[] arguments) throws Exception {
    patchMethods(
        Stores.class, "FenceRules", "return;", "checkEpoch", "checkWrite", "checkReadable");
    patchMethods(StoreNode.class, "ShardReplica", "return false;", "isStale");
    patchMethods(CacheNode.class, "EntryOperations", "return true;", "isReadable");
    int pairCount = Integer.parseInt(arguments[1]);
    try (TestCluster cluster = TestCluster.startReplicated(Path.of(arguments[0]));
        Phasegate client = cluster.connectClient("benchmark", FORMAT)) {
      new CheckCostBenchmark().measureOperations(client, pairCount);
    }
  }

  private static void patchMethods(
      Class<?> packageMember, String className, String statement, String... methodNames)
      throws NotFoundException, CannotCompileException {
    CtClass patched = ClassPool.getDefault().get(packageMember.getPackageName() + "." + className);
    for (String methodName : methodNames) {
      patched
          .getDeclaredMethod(methodName)
          .insertBefore(
              "if (" + CheckCostBenchmark.class.getName() + ".areChecksSkipped()) " + statement);
    }
    patched.toClass(packageMember);
  }

  private void measureOperations(Phasegate client, int pairCount) {
    Cache<Item> cache = client.getCache(FORMAT);
    Table<Item> table = client.getTable(FORMAT);
    Queue<Item> queue = client.getQueue(FORMAT, "items");
    Operation set = key -> cache.setAsync(key, ITEM).thenApply(WriteResult::getOrThrow);
    Operation put = key -> table.putAsync(key, ITEM).thenApply(WriteResult::getOrThrow);
    for (int keyIndex = 0; keyIndex <= KEY_COUNT; keyIndex++) {
      startOperation(set, keyIndex);
      startOperation(put, keyIndex);
    }
    printCost("cache set", set, pairCount);
    printCost("cache get", key -> cache.getAsync(key).thenAccept(this::checkValue), pairCount);
    printCost("table put", put, pairCount);
    printCost("table get", key -> table.getAsync(key).thenAccept(this::checkValue), pairCount);
    printCost(
        "enqueue", key -> queue.enqueueAsync(ITEM).thenApply(WriteResult::getOrThrow), pairCount);
  }

  private void printCost(String name, Operation operation, int pairCount) {
    IntStream.range(0, WARMUP_INTERVAL_COUNT)
        .forEach(index -> measureRate(operation, index % 2 == 0));
    double[] differences = new double[pairCount];
    double uncheckedRate = 0;
    for (int pair = 0; pair < pairCount; pair++) {
      boolean skipsFirst = random.nextBoolean();
      double first = measureRate(operation, skipsFirst);
      double second = measureRate(operation, !skipsFirst);
      differences[pair] = skipsFirst ? first - second : second - first;
      uncheckedRate += (skipsFirst ? first : second) / pairCount;
    }
    double mean = Arrays.stream(differences).average().orElseThrow();
    double variance =
        Arrays.stream(differences).map(value -> (value - mean) * (value - mean)).sum()
            / (pairCount - 1);
    System.out.printf(
        "%s: %.0f/s with checks, %.0f/s without, cost %.1f%% +- %.1f%% (95%% confidence)%n",
        name,
        uncheckedRate - mean,
        uncheckedRate,
        100 * mean / uncheckedRate,
        196 * Math.sqrt(variance / pairCount) / uncheckedRate);
  }

  private double measureRate(Operation operation, boolean skipsChecks) {
    setChecksSkipped(skipsChecks);
    long startCount = completedCount.sum();
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < INTERVAL_NANOS) {
      // Log-uniform, which approximates Zipf 1.0.
      startOperation(operation, (int) Math.pow(KEY_COUNT, random.nextDouble()));
    }
    if (failure.get() != null) {
      throw new IllegalStateException("an operation failed", failure.get());
    }
    return (completedCount.sum() - startCount) * 1e9 / (System.nanoTime() - startNanos);
  }

  private static void setChecksSkipped(boolean skipped) {
    checksSkipped = skipped;
  }

  private void startOperation(Operation operation, int keyIndex) {
    permits.acquireUninterruptibly();
    operation
        .sendRequest("key-" + keyIndex)
        .whenComplete(
            (result, error) -> {
              if (error != null) {
                failure.set(error);
              }
              completedCount.increment();
              permits.release();
            });
  }

  private void checkValue(ReadResult<Item> result) {
    if (!result.getOrThrow().equals(Optional.of(ITEM))) {
      throw new IllegalStateException("a read returned result=" + result);
    }
  }

  private interface Operation {
    CompletableFuture<?> sendRequest(String key);
  }
}
