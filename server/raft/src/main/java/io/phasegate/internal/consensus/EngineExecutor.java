package io.phasegate.internal.consensus;

import io.microraft.executor.RaftNodeExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** Runs MicroRaft's tasks on a group's loop, from which every method must be called. */
final class EngineExecutor implements RaftNodeExecutor {
  private final GroupContext group;
  private final UnaryOperator<Duration> delayScaler;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<Runnable> tasksAwaitingSync = new ArrayList<>();
  private boolean running;
  private boolean stopped;

  /** Creates an executor that converts each of MicroRaft's delays with {@code delayScaler}. */
  EngineExecutor(GroupContext group, UnaryOperator<Duration> delayScaler) {
    this.group = group;
    this.delayScaler = delayScaler;
  }

  /** Runs {@code task} now, or after the task that is running, without a pass through the loop. */
  @Override
  public void execute(Runnable task) {
    if (stopped) {
      return;
    }
    tasks.add(task);
    if (running) {
      return;
    }
    running = true;
    try {
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    } finally {
      running = false;
    }
  }

  /**
   * Runs {@code task} when the whole log is durable. MicroRaft submits only the task that flushes
   * the log and then counts the leader's copy toward the quorum, so the flush need not block.
   */
  @Override
  public void submit(Runnable task) {
    tasksAwaitingSync.add(task);
    if (tasksAwaitingSync.size() == 1) {
      execute(this::runTasksIfSynced);
    }
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    group
        .loop()
        .schedule(delayScaler.apply(Duration.of(delay, unit.toChronoUnit())), () -> execute(task));
  }

  /** Discards queued and later tasks. */
  void stop() {
    stopped = true;
    tasks.clear();
  }

  private void runTasksIfSynced() {
    while (!tasksAwaitingSync.isEmpty() && !stopped) {
      CompletableFuture<Void> synced = group.log().whenSynced();
      if (!synced.isDone()) {
        synced.thenRunAsync(() -> execute(this::runTasksIfSynced), group.loop());
        return;
      }
      try {
        tasksAwaitingSync.get(0).run();
      } finally {
        tasksAwaitingSync.remove(0);
      }
    }
  }
}
