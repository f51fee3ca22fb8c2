package io.phasegate.internal.rpc;

import io.netty.util.concurrent.DefaultThreadFactory;

/** Creates daemon threads of the lowest priority. */
public final class BackgroundThreadFactory extends DefaultThreadFactory {
  public BackgroundThreadFactory(String poolName) {
    super(poolName, /* daemon= */ true, Thread.MIN_PRIORITY);
  }
}
