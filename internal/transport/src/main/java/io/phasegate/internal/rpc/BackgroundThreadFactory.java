package io.phasegate.internal.rpc;

import io.netty.util.concurrent.DefaultThreadFactory;

/** Creates daemon threads that yield their cores to the threads that serve requests. */
public final class BackgroundThreadFactory extends DefaultThreadFactory {
  public BackgroundThreadFactory(String poolName) {
    super(poolName, /* daemon= */ true, Thread.MIN_PRIORITY);
  }

  @Override
  public Thread newThread(Runnable task) {
    return super.newThread(
        () -> {
          IdleScheduling.applyToCurrentThread();
          task.run();
        });
  }
}
