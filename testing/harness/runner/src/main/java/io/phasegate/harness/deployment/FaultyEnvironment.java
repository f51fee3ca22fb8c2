package io.phasegate.harness.deployment;

import io.phasegate.core.runtime.Cancellable;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.core.runtime.ThreadTimes;
import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.rpc.SystemEnvironment;
import java.time.Duration;

/** The system's environment, with a wall clock that can jump and a Raft log that can be slow. */
final class FaultyEnvironment implements Environment {
  private final Environment system = new SystemEnvironment();
  private volatile long offsetMillis;
  private volatile Duration logDelay = Duration.ZERO;

  void setLogDelay(Duration logDelay) {
    this.logDelay = logDelay;
  }

  void setOffsetMillis(long offsetMillis) {
    this.offsetMillis = offsetMillis;
  }

  @Override
  public long getWallClockMillis() {
    return system.getWallClockMillis() + offsetMillis;
  }

  @Override
  public long getMonotonicNanos() {
    return system.getMonotonicNanos();
  }

  @Override
  public long nextRandomLong() {
    return system.nextRandomLong();
  }

  @Override
  public long nextSecureRandomLong() {
    return system.nextSecureRandomLong();
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    return system.schedule(delay, task);
  }

  @Override
  public EventLoop createEventLoop(String name) {
    EventLoop loop = system.createEventLoop(name);
    return name.equals("raft-log") ? new DelayedLoop(loop) : loop;
  }

  @Override
  public EventLoop createBorrowingLoop(String name) {
    return system.createBorrowingLoop(name);
  }

  @Override
  public WorkerPool createWorkerPool(String name, int threadCount) {
    return system.createWorkerPool(name, threadCount);
  }

  @Override
  public WorkerPool createBackgroundPool(String name, int threadCount) {
    return system.createBackgroundPool(name, threadCount);
  }

  @Override
  public ThreadTimes sampleRequestThreadTimes() {
    return system.sampleRequestThreadTimes();
  }

  @Override
  public double sampleCpuUtilization() {
    return system.sampleCpuUtilization();
  }

  @Override
  public int getProcessorCount() {
    return system.getProcessorCount();
  }

  @Override
  public double sampleRetransmissionRatio() {
    return system.sampleRetransmissionRatio();
  }

  private final class DelayedLoop implements EventLoop {
    private final EventLoop loop;

    DelayedLoop(EventLoop loop) {
      this.loop = loop;
    }

    @Override
    public void execute(Runnable task) {
      loop.schedule(logDelay, task);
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
