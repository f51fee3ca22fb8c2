package io.phasegate.rpc.netty;

import io.netty.util.concurrent.FastThreadLocal;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Bounds the foreground work in one pass of an event loop over its sockets, and so the time that
 * heartbeats and fences wait. {@link AdmissionControl} cannot, if the handlers finish on the I/O
 * thread, as the cache's do. It measures CPU time, so a pause refuses nothing. Confined to one
 * event loop.
 */
final class LoadShedder {
  /** Reading the CPU time is a system call, so a pass is measured only beyond this size. */
  private static final long UNMEASURED_BYTES = 32 << 10;

  private static final long MAX_CPU_MILLIS = 50;

  /**
   * A connection that sends no more than this in a pass is served for twice as long. Otherwise a
   * busy one that is read first would have all its requests refused.
   */
  private static final long LIGHT_SHARE_BYTES = 4 << 10;

  /** What one connection has sent in a pass. */
  static final class Share {
    private long passNumber;
    private long byteCount;
  }

  private static final FastThreadLocal<LoadShedder> INSTANCES =
      new FastThreadLocal<>() {
        @Override
        protected LoadShedder initialValue() {
          return new LoadShedder(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
        }
      };

  private final LongSupplier cpuClock;
  private final Runnable endPass;
  private boolean passOpen;
  private long passNumber;
  private long passBytes;
  private long startCpuNanos;

  LoadShedder(LongSupplier cpuClock) {
    this.cpuClock = cpuClock;
    this.endPass =
        () -> {
          passOpen = false;
          passNumber++;
        };
  }

  static LoadShedder getForCurrentThread() {
    return INSTANCES.get();
  }

  /** Throws OVERLOADED if this pass has served enough. */
  void admitRequest(Share share, int bodyBytes) {
    share.byteCount = (share.passNumber == passNumber ? share.byteCount : 0) + bodyBytes;
    share.passNumber = passNumber;
    if (passOpen && passBytes >= UNMEASURED_BYTES) {
      checkCpuTime(share.byteCount <= LIGHT_SHARE_BYTES ? 2 * MAX_CPU_MILLIS : MAX_CPU_MILLIS);
    }
  }

  /** Counts a request whose handler finished on this thread. */
  void recordServedRequest(Executor eventLoop, int bodyBytes) {
    if (!passOpen) {
      passOpen = true;
      passBytes = 0;
      startCpuNanos = 0;
      // An event loop runs its tasks after it has read every ready socket.
      NettyTransport.submitTask(eventLoop, endPass);
    }
    passBytes += bodyBytes;
  }

  private void checkCpuTime(long maxCpuMillis) {
    long cpuNanos = cpuClock.getAsLong();
    if (startCpuNanos == 0) {
      startCpuNanos = cpuNanos;
    } else if (cpuNanos - startCpuNanos > maxCpuMillis * 1_000_000) {
      throw new PhasegateException(
          ErrorCode.OVERLOADED,
          "the requests that wait for an I/O thread exceed maxCpuMillis=" + maxCpuMillis);
    }
  }
}
