package io.phasegate.internal.rpc;

import io.netty.util.concurrent.DefaultThreadFactory;

/** Creates the daemon threads on which {@link BackgroundThreads#yieldIfDue} has an effect. */
public final class BackgroundThreadFactory extends DefaultThreadFactory {
  public BackgroundThreadFactory(String poolName) {
    super(poolName, /* daemon= */ true, Thread.MIN_PRIORITY);
  }
}
