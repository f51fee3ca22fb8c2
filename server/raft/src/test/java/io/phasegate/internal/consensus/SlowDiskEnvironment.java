package io.phasegate.internal.consensus;

import io.phasegate.core.runtime.Cancellable;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Delays each batch of the log writer, so that a crash can fall between a write and its fsync. Also
 * delays each task of the background pool, as the flushes before it would.
 */
record SlowDiskEnvironment(
    SimulatedProcess process, Supplier<Duration> syncDelay, Supplier<Duration> backgroundDelay)
    implements Environment {
  @Override
  public EventLoop createEventLoop(String name) {
    EventLoop loop = process.createEventLoop(name);
    return name.equals("raft-log") ? new DelayedLoop(loop, syncDelay) : loop;
  }

  @Override
  public long getMonotonicNanos() {
    return process.getMonotonicNanos();
  }

  @Override
  public long getWallClockMillis() {
    return process.getWallClockMillis();
  }

  @Override
  public long nextRandomLong() {
    return process.nextRandomLong();
  }

  @Override
  public long nextSecureRandomLong() {
    return process.nextSecureRandomLong();
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    return process.schedule(delay, task);
  }

  @Override
  public WorkerPool createWorkerPool(String name, int threadCount) {
    WorkerPool pool = process.createWorkerPool(name, threadCount);
    return name.equals("raft-background") ? new DelayedPool(process, pool, backgroundDelay) : pool;
  }

  @Override
  public double sampleCpuUtilization() {
    return process.sampleCpuUtilization();
  }

  @Override
  public int getProcessorCount() {
    return process.getProcessorCount();
  }

  private record DelayedPool(
      SimulatedProcess process, WorkerPool pool, Supplier<Duration> taskDelay)
      implements WorkerPool {
    @Override
    public void execute(Runnable task) {
      Duration delay = taskDelay.get();
      if (delay.isZero()) {
        pool.execute(task);
      } else {
        process.schedule(delay, () -> pool.execute(task));
      }
    }

    @Override
    public void close() {
      pool.close();
    }
  }

  private record DelayedLoop(EventLoop loop, Supplier<Duration> taskDelay) implements EventLoop {
    @Override
    public void execute(Runnable task) {
      loop.schedule(taskDelay.get(), task);
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
      return loop.schedule(delay, task);
    }

    @Override
    public void close() {
      loop.close();
    }
  }
}
