package io.phasegate.internal.store.table.benchmark;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;

/** Open-loop writes to Zipf-distributed rows. Latency counts from the scheduled send time. */
final class ForegroundWrites {
  private static final double ZIPF_EXPONENT = 1.1;

  private final List<Long> latenciesNanos = Collections.synchronizedList(new ArrayList<>());
  private final AtomicInteger errorCount = new AtomicInteger();
  private final Thread thread;
  private volatile boolean stopped;

  ForegroundWrites(int writesPerSecond, int rowCount, IntFunction<CompletableFuture<?>> write) {
    thread = new Thread(() -> sendWrites(writesPerSecond, rowCount, write));
    thread.start();
  }

  /** Stops the writes and describes their latency. */
  String stopAndSummarize() throws InterruptedException {
    stopped = true;
    thread.join();
    double[] millis =
        List.copyOf(latenciesNanos).stream().mapToDouble(nanos -> nanos / 1e6).sorted().toArray();
    return String.format(
        Locale.ROOT,
        "p50Millis=%.2f p99Millis=%.2f maxMillis=%.1f errorCount=%d",
        millis[millis.length / 2],
        millis[millis.length / 100 * 99],
        millis[millis.length - 1],
        errorCount.get());
  }

  private void sendWrites(
      int writesPerSecond, int rowCount, IntFunction<CompletableFuture<?>> write) {
    SplittableRandom random = new SplittableRandom();
    List<CompletableFuture<?>> responses = new ArrayList<>();
    long startNanos = System.nanoTime();
    while (!stopped) {
      long scheduledNanos = startNanos + responses.size() * 1_000_000_000L / writesPerSecond;
      LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      double rank =
          Math.pow(
              1 - random.nextDouble() * (1 - Math.pow(rowCount, 1 - ZIPF_EXPONENT)),
              1 / (1 - ZIPF_EXPONENT));
      responses.add(
          write
              .apply(Math.floorMod(((long) rank) * 0x9E3779B97F4A7C15L, rowCount))
              .handle(
                  (response, error) -> {
                    errorCount.addAndGet(error == null ? 0 : 1);
                    return latenciesNanos.add(System.nanoTime() - scheduledNanos);
                  }));
    }
    responses.forEach(CompletableFuture::join);
  }
}
