package io.phasegate.internal.client.cache;

import io.phasegate.core.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Ends the wait of a majority whose replies decide nothing for the remaining replicas, after 10 to
 * 20 ms. It also ends the wait of a {@link CompletionTask}. One timer serves all waits, because
 * nearly every one ends earlier. Thread-safe.
 */
final class MinorityTimer {
  private static final Duration INTERVAL = Duration.ofMillis(10);

  private final Environment environment;
  private List<Runnable> newTasks = new ArrayList<>();
  private boolean scheduled;

  MinorityTimer(Environment environment) {
    this.environment = environment;
  }

  synchronized void addTask(Runnable task) {
    newTasks.add(task);
    if (!scheduled) {
      scheduleNewTasks();
    }
  }

  private synchronized void scheduleNewTasks() {
    List<Runnable> tasks = newTasks;
    scheduled = !tasks.isEmpty();
    if (scheduled) {
      newTasks = new ArrayList<>();
      environment.schedule(
          INTERVAL,
          () -> {
            scheduleNewTasks();
            tasks.forEach(Runnable::run);
          });
    }
  }
}
