package io.phasegate.internal.client.backfill;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Runs batch conversions, and replaces threads whose converter hangs. Confined to one executor. */
final class ConverterPool implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private static final Duration CONVERTER_TIMEOUT = Duration.ofSeconds(5);

  private static final int MAX_HUNG_THREADS = 8;

  private final Environment environment;
  private final Executor executor;
  private final WorkerPool threads;
  private final int threadCount;
  private final Deque<BatchConversion> queued = new ArrayDeque<>();
  private final List<BatchConversion> running = new ArrayList<>();
  private int hungThreadCount;
  private boolean checkScheduled;

  ConverterPool(Environment environment, Executor executor, int threadCount) {
    this.environment = environment;
    this.executor = executor;
    this.threadCount = threadCount;
    this.threads =
        environment.createBackgroundPool("backfill-converter", threadCount + MAX_HUNG_THREADS);
  }

  /** Returns a future that completes on a converter thread. */
  CompletableFuture<BatchConversion.Result> convertBatch(BatchConversion batch) {
    queued.add(batch);
    startBatches();
    return batch.getCompletion();
  }

  /** Returns whether so many threads hang and ignore interruption that batches are refused. */
  boolean isExhausted() {
    return hungThreadCount > MAX_HUNG_THREADS;
  }

  @Override
  public void close() {
    threads.close();
  }

  private void startBatches() {
    while (!queued.isEmpty() && isExhausted()) {
      queued
          .remove()
          .getCompletion()
          .completeExceptionally(
              new PhasegateException(
                  ErrorCode.OVERLOADED,
                  "hungThreadCount="
                      + hungThreadCount
                      + " exceeds the limit of "
                      + MAX_HUNG_THREADS));
    }
    while (!queued.isEmpty() && running.size() < threadCount) {
      BatchConversion batch = queued.remove();
      running.add(batch);
      threads.execute(
          () -> {
            boolean finished = batch.convertRemaining();
            executor.execute(() -> releaseThread(batch, finished));
          });
    }
    if (!running.isEmpty() && !checkScheduled) {
      checkScheduled = true;
      environment.schedule(CHECK_INTERVAL, () -> executor.execute(this::replaceHungThreads));
    }
  }

  private void releaseThread(BatchConversion batch, boolean finished) {
    if (finished) {
      running.remove(batch);
    } else {
      hungThreadCount--;
    }
    startBatches();
  }

  private void replaceHungThreads() {
    checkScheduled = false;
    for (BatchConversion batch : List.copyOf(running)) {
      if (batch.measureStall(CHECK_INTERVAL).compareTo(CONVERTER_TIMEOUT) >= 0
          && batch.abandonStalledRecord(
              "TIMEOUT: the converter did not return within timeoutSeconds="
                  + CONVERTER_TIMEOUT.toSeconds())) {
        running.remove(batch);
        hungThreadCount++;
        queued.addFirst(batch);
      }
    }
    startBatches();
  }
}
