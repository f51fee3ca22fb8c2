package io.phasegate.simulator.random;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Runs a range of seeds in parallel, and prints the failing seeds and the coverage counts. */
public final class SeedSearch {
  private static final String USAGE =
      "usage: SeedSearch FIRST_SEED SEED_COUNT [THREAD_COUNT [moves|upgrade]]";

  private static final int PROGRESS_INTERVAL = 500;

  private SeedSearch() {}

  /**
   * Exits with 1 if a seed fails, and with 2 for invalid arguments. One seed also prints its log.
   */
  public static void main(String[] arguments) {
    if (!String.join(" ", arguments)
        .matches("\\d{1,18} [1-9]\\d{0,6}( [1-9]\\d{0,3}( moves| upgrade)?)?")) {
      System.err.println("invalid arguments=" + List.of(arguments) + "; " + USAGE);
      System.exit(2);
    }
    long firstSeed = Long.parseLong(arguments[0]);
    int seedCount = Integer.parseInt(arguments[1]);
    int threadCount =
        arguments.length > 2
            ? Integer.parseInt(arguments[2])
            : Runtime.getRuntime().availableProcessors();
    System.getProperties()
        .putIfAbsent("org.slf4j.simpleLogger.defaultLogLevel", seedCount == 1 ? "info" : "off");
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.io.microraft", "off");

    Map<String, Long> totals = new ConcurrentSkipListMap<>();
    LongFunction<RunResult> runner =
        switch (arguments.length > 3 ? arguments[3] : "") {
          case "moves" -> RandomRun::runSeedWithMoves;
          case "upgrade" -> RandomRun::runSeedWithUpgrade;
          default -> RandomRun::runSeed;
        };
    List<RunResult> results =
        runSeeds(
            firstSeed, seedCount, threadCount, seed -> reportResult(runner.apply(seed), totals));
    totals.forEach((name, count) -> System.out.println(name + "=" + count));
    List<Long> failingSeeds =
        results.stream()
            .filter(result -> result.violation().isPresent())
            .map(RunResult::seed)
            .toList();
    System.out.printf(
        "seedCount=%d traceHash=%s failingSeeds=%s%n",
        seedCount, combineTraceHashes(results), failingSeeds);
    System.exit(failingSeeds.isEmpty() ? 0 : 1);
  }

  /** Returns the results in seed order. */
  static <T> List<T> runSeeds(
      long firstSeed, int seedCount, int threadCount, LongFunction<T> runner) {
    ExecutorService pool = Executors.newFixedThreadPool(threadCount);
    try {
      List<CompletableFuture<T>> results =
          LongStream.range(firstSeed, firstSeed + seedCount)
              .mapToObj(seed -> CompletableFuture.supplyAsync(() -> runner.apply(seed), pool))
              .toList();
      return results.stream().map(CompletableFuture::join).toList();
    } finally {
      pool.shutdownNow();
    }
  }

  /** Moves the result's coverage to {@code totals}, so that a long range needs little memory. */
  private static RunResult reportResult(RunResult result, Map<String, Long> totals) {
    long seed = result.seed();
    result.violation().ifPresent(violation -> System.out.println("seed=" + seed + " " + violation));
    result.coverage().forEach((name, count) -> totals.merge(name, count, Long::sum));
    long finishedSeedCount = totals.merge("simulation.seeds", 1L, Long::sum);
    if (finishedSeedCount % PROGRESS_INTERVAL == 0) {
      System.out.println("finishedSeedCount=" + finishedSeedCount);
    }
    return new RunResult(seed, result.violation(), result.traceHash(), Map.of());
  }

  static String combineTraceHashes(List<RunResult> results) {
    return Integer.toHexString(results.stream().map(RunResult::traceHash).toList().hashCode());
  }
}
