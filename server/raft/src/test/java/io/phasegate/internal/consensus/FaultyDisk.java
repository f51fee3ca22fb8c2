package io.phasegate.internal.consensus;

import io.phasegate.internal.runtime.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicBoolean;

/** Injects one error into a disk. */
public final class FaultyDisk {
  private FaultyDisk() {}

  /** The first call of {@code methodName} takes effect on {@code disk}, and then throws. */
  public static Disk failFirstCall(Disk disk, String methodName) {
    AtomicBoolean hasFailed = new AtomicBoolean();
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (proxy, method, arguments) -> {
              Object result = method.invoke(disk, arguments);
              if (method.getName().equals(methodName) && !hasFailed.getAndSet(true)) {
                throw new UncheckedIOException(new IOException("injected error"));
              }
              return result;
            });
  }
}
