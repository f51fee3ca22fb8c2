package io.phasegate.simulator;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.Cancellable;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.rpc.NodeContext;
import io.phasegate.rpc.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** One run of an operating system process, which can be paused and killed. */
public final class SimulatedProcess implements Environment {
  private static final long INITIAL_WALL_CLOCK_MILLIS = 1_800_000_000_000L;
  private static final long MAX_DISPATCH_DELAY_NANOS = 50_000;

  private final Simulation simulation;
  private final String host;
  private final List<Runnable> deferredTasks = new ArrayList<>();
  private final List<Runnable> killListeners = new ArrayList<>();
  private long wallClockOffsetMillis = INITIAL_WALL_CLOCK_MILLIS;
  private int slowdownFactor = 1;
  private boolean paused;
  private boolean killed;

  SimulatedProcess(Simulation simulation, String host) {
    this.simulation = simulation;
    this.host = host;
  }

  public String getHost() {
    return host;
  }

  public boolean isPaused() {
    return paused;
  }

  public boolean isKilled() {
    return killed;
  }

  /** Creates a transport whose sockets close when this process is killed. It has every role. */
  public Transport createTransport() {
    SimulatedTransport transport = new SimulatedTransport(simulation.getNetwork(), this);
    addKillListener(transport::close);
    return transport;
  }

  public void addKillListener(Runnable listener) {
    killListeners.add(listener);
  }

  /** Stops running tasks, like SIGSTOP. Sockets stay open and accept connections. */
  public void pause() {
    paused = true;
  }

  /** Continues after {@link #pause}, starting with the tasks that became due meanwhile. */
  public void resume() {
    paused = false;
    simulation.schedule(
        Duration.ZERO,
        () -> {
          List<Runnable> tasks = List.copyOf(deferredTasks);
          deferredTasks.clear();
          tasks.forEach(this::runTask);
        });
  }

  /** Ends the process, like SIGKILL. None of its tasks runs again. */
  public void kill() {
    killed = true;
    deferredTasks.clear();
    killListeners.forEach(Runnable::run);
    killListeners.clear();
  }

  /** Multiplies the delay of every task of an event loop or worker pool, log writes included. */
  public void setSlowdownFactor(int slowdownFactor) {
    this.slowdownFactor = slowdownFactor;
  }

  public void shiftWallClock(Duration offset) {
    wallClockOffsetMillis += offset.toMillis();
  }

  void runTask(Runnable task) {
    if (killed) {
      return;
    }
    if (paused || !deferredTasks.isEmpty()) {
      deferredTasks.add(task);
    } else {
      task.run();
    }
  }

  /** Starts the service of {@code node} in this process, and listens on the node's address. */
  public <S> S startNode(
      ClusterConfig cluster, NodeConfig node, Function<NodeContext, S> serviceFactory) {
    NodeContext context = new NodeContext(cluster, node, this, createTransport());
    S service = serviceFactory.apply(context);
    context.transport().listen(node.address(), context.handlers());
    return service;
  }

  @Override
  public long getMonotonicNanos() {
    return simulation.getNowNanos();
  }

  @Override
  public long getWallClockMillis() {
    return wallClockOffsetMillis + simulation.getNowNanos() / 1_000_000;
  }

  @Override
  public long nextRandomLong() {
    return simulation.getRandom().nextLong();
  }

  @Override
  public long nextSecureRandomLong() {
    return nextRandomLong();
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    return simulation.scheduleEvent(delay.toNanos(), this, task);
  }

  @Override
  public EventLoop createEventLoop(String name) {
    return new Loop();
  }

  @Override
  public WorkerPool createWorkerPool(String name, int threadCount) {
    return new Loop();
  }

  @Override
  public int getProcessorCount() {
    return 2;
  }

  /** Keeps submission order, with random delays so that loops interleave differently per seed. */
  private final class Loop implements EventLoop {
    private long lastDispatchNanos;
    private boolean closed;

    @Override
    public void execute(Runnable task) {
      long nowNanos = simulation.getNowNanos();
      lastDispatchNanos =
          Math.max(
              lastDispatchNanos,
              nowNanos
                  + simulation.getRandom().nextLong(MAX_DISPATCH_DELAY_NANOS * slowdownFactor));
      schedule(Duration.ofNanos(lastDispatchNanos - nowNanos), task);
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
      return SimulatedProcess.this.schedule(
          delay,
          () -> {
            if (!closed) {
              task.run();
            }
          });
    }

    @Override
    public void close() {
      closed = true;
    }
  }
}
