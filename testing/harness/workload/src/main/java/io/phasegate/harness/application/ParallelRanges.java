package io.phasegate.harness.application;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Processes consecutive ranges of ordinals on several threads. */
final class ParallelRanges {
  /** Processes the ordinals from {@code start} up to, but not including, {@code end}. */
  interface RangeAction {
    void processRange(int start, int end);
  }

  private ParallelRanges() {}

  /** Returns when all ranges are processed. An exception goes to the uncaught exception handler. */
  static void processRanges(int start, int end, int rangeSize, int threadCount, RangeAction action)
      throws InterruptedException {
    AtomicLong nextStart = new AtomicLong(start);
    Runnable worker =
        () -> {
          for (long from = nextStart.getAndAdd(rangeSize);
              from < end;
              from = nextStart.getAndAdd(rangeSize)) {
            action.processRange((int) from, (int) Math.min(end, from + rangeSize));
          }
        };
    List<Thread> threads =
        IntStream.range(0, threadCount)
            .mapToObj(index -> new Thread(worker, "range-" + index))
            .toList();
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
  }
}
