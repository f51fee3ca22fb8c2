package io.phasegate.consensus;

import io.phasegate.core.runtime.Cancellable;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.function.Supplier;

/** Delays each batch of the log writer, so that a crash can fall between a write and its fsync. */
record SlowLogEnvironment(SimulatedProcess process, Supplier<Duration> syncDelay)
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
    return process.createWorkerPool(name, threadCount);
  }

  @Override
  public double sampleCpuUtilization() {
    return process.sampleCpuUtilization();
  }

  @Override
  public int getProcessorCount() {
    return process.getProcessorCount();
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
