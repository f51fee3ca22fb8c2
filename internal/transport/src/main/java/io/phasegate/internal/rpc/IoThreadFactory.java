package io.phasegate.internal.rpc;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Creates the daemon threads that serve the sockets of foreground calls. */
public final class IoThreadFactory extends DefaultThreadFactory {
  private static final class IoThread extends FastThreadLocalThread {
    IoThread(ThreadGroup group, Runnable task, String name) {
      super(group, task, name);
    }
  }

  public IoThreadFactory() {
    super("phasegate-io", /* daemon= */ true);
  }

  /** Returns the event loop of the current thread, if this factory has created that thread. */
  public static @Nullable Executor findCurrentLoop() {
    return Thread.currentThread() instanceof IoThread ? ThreadExecutorMap.currentExecutor() : null;
  }

  @Override
  protected Thread newThread(Runnable task, String name) {
    return new IoThread(threadGroup, task, name);
  }
}
