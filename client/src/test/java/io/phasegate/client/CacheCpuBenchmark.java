package io.phasegate.client;

import com.sun.management.ThreadMXBean;
import io.phasegate.client.cache.Cache;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Measures a client's CPU time and allocation for each cache call, on a running cluster. Arguments:
 * {@code CLUSTER_FILE FORMAT old|restructured|extended}. A new build is measured in a rollout, or
 * after the switch if {@code phasegate start FORMAT} has run.
 */
public final class CacheCpuBenchmark {
  record LoginV1(long userId, String name, String token) {}

  record LoginV2(long userId, String firstName, String lastName, String token, String locale) {}

  private static final int KEY_COUNT = 50_000;
  private static final int CONCURRENT_CALL_COUNT = 50;
  private static final int CALL_COUNT = 100_000;
  private static final int ROUND_COUNT = 4;
  private static final String TOKEN = "t".repeat(150);

  private CacheCpuBenchmark() {}

  public static void main(String[] arguments) {
    Path clusterFile = Path.of(arguments[0]);
    Format<LoginV1> oldFormat = Format.define(arguments[1], 1, JsonCodec.of(LoginV1.class));
    if (arguments[2].equals("old")) {
      measureBuild(clusterFile, oldFormat, key -> new LoginV1(key, "Ada User" + key, TOKEN));
      return;
    }
    String locale = arguments[2].equals("extended") ? "en" : "";
    measureBuild(
        clusterFile,
        oldFormat.addVersion(
            2,
            JsonCodec.of(LoginV2.class),
            CacheCpuBenchmark::splitName,
            login ->
                new LoginV1(
                    login.userId(), login.firstName() + " " + login.lastName(), login.token())),
        key -> new LoginV2(key, "Ada", "User" + key, TOKEN, locale));
  }

  private static LoginV2 splitName(LoginV1 login) {
    String[] names = (login.name() + " ").split(" ", 2);
    return new LoginV2(login.userId(), names[0], names[1].strip(), login.token(), "");
  }

  private static <T> void measureBuild(
      Path clusterFile, Format<T> format, IntFunction<T> valueFactory) {
    try (Phasegate client =
        Phasegate.builder()
            .clusterFile(clusterFile)
            .service(format.getName())
            .buildName(format.toString())
            .format(format)
            .connect()) {
      Cache<T> cache = client.getCache(format);
      for (int round = 0; round < ROUND_COUNT; round++) {
        measureCalls(
            "set",
            key ->
                cache
                    .setAsync("key-" + key, valueFactory.apply(key))
                    .thenApply(result -> result.getOrThrow()));
        measureCalls(
            "get",
            key ->
                cache
                    .getAsync("key-" + key)
                    .thenAccept(
                        result -> {
                          if (!result.getOrThrow().orElseThrow().equals(valueFactory.apply(key))) {
                            throw new AssertionError("key=" + key + " has result=" + result);
                          }
                        }));
      }
    }
  }

  /** Uses the same keys each time, with a frequency that is inverse to their rank. */
  private static void measureCalls(String name, IntFunction<CompletableFuture<?>> call) {
    Random random = new Random(1);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long[] threadIds = threads.getAllThreadIds();
    long startNanos = Arrays.stream(threads.getThreadCpuTime(threadIds)).sum();
    long startBytes = Arrays.stream(threads.getThreadAllocatedBytes(threadIds)).sum();
    CompletableFuture<?>[] results = new CompletableFuture<?>[CONCURRENT_CALL_COUNT];
    for (int callCount = 0; callCount < CALL_COUNT; callCount += results.length) {
      Arrays.setAll(results, index -> call.apply((int) Math.pow(KEY_COUNT, random.nextDouble())));
      CompletableFuture.allOf(results).join();
    }
    System.out.printf(
        "%s: %.1f us, %d bytes%n",
        name,
        (Arrays.stream(threads.getThreadCpuTime(threadIds)).sum() - startNanos) / 1e3 / CALL_COUNT,
        (Arrays.stream(threads.getThreadAllocatedBytes(threadIds)).sum() - startBytes)
            / CALL_COUNT);
  }
}
