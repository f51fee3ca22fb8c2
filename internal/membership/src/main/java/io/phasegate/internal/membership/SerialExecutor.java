package io.phasegate.internal.membership;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs tasks one at a time, in order, on the threads that submit them. Unlike an event loop it
 * costs no thread, and unlike a lock it never blocks a caller, so callbacks cannot deadlock.
 */
final class SerialExecutor implements Executor {
  private static final Logger LOGGER = LoggerFactory.getLogger(SerialExecutor.class);

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean running = new AtomicBoolean();

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    while (!tasks.isEmpty() && running.compareAndSet(false, true)) {
      try {
        Runnable next = tasks.poll();
        if (next != null) {
          next.run();
        }
      } catch (RuntimeException | Error e) {
        LOGGER.error("A task of the member session failed", e);
      } finally {
        running.set(false);
      }
    }
  }
}
