package io.phasegate.rpc;

import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.rpc.CpuSampler;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when background work runs under Linux's SCHED_IDLE policy, which any other thread of the
 * same scheduling group preempts at once. Such a thread starves on a saturated machine, and only a
 * privileged one can leave the policy, so the work then moves to other threads.
 */
final class IdleScheduling {
  /**
   * Removes most of a conversion's effect on the p99 of other processes on the machine. It is off
   * by default, because a preempted thread delays a safepoint, and so every request of its own
   * process. Turn it on in a process that serves no request (journal/idle-scheduling.md).
   */
  private static final boolean ENABLED = Boolean.getBoolean("phasegate.idleScheduling");

  private static final Logger LOGGER = LoggerFactory.getLogger(IdleScheduling.class);
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);
  private static final double MIN_IDLE_CORES_TO_START = 1;
  private static final double MIN_SPARE_CORES_TO_CONTINUE = 0.5;
  private static final double MIN_FOREIGN_UTILIZATION = 0.25;
  private static final String OPTIMIZING_COMPILER_PREFIX = "C2 Compiler";

  private final CpuSampler cpuSampler = new CpuSampler();
  private final AtomicBoolean isStarted = new AtomicBoolean();
  private long previousSampleNanos = System.nanoTime();
  private Duration previousCpuTime = Duration.ZERO;
  private boolean hasIdleCompilers;
  private volatile boolean isActive;

  /** Samples the machine's load on {@code timer}, until that is closed. Idempotent. */
  void startIfEnabled(EventLoop timer) {
    if (ENABLED && !isStarted.getAndSet(true)) {
      cpuSampler.sampleUtilization();
      timer.schedule(SAMPLE_INTERVAL, () -> sampleLoad(timer));
    }
  }

  boolean isActive() {
    return isActive;
  }

  /**
   * Returns whether idle threads make progress. {@code ownCores} counts only while they are in use,
   * because normal threads also get their share of a saturated machine.
   */
  static boolean hasSpareCores(boolean isActive, double idleCores, double ownCores) {
    return isActive
        ? idleCores + ownCores >= MIN_SPARE_CORES_TO_CONTINUE
        : idleCores >= MIN_IDLE_CORES_TO_START;
  }

  /**
   * Returns whether other processes are busy enough to need protection. Linux takes a core that
   * runs an idle thread for a free one, so such threads share cores while others are unused.
   */
  static boolean isShared(int processorCount, double idleCores, double ownCores) {
    return processorCount - idleCores - ownCores >= MIN_FOREIGN_UTILIZATION * processorCount;
  }

  /** Every thread that the calling thread starts from now on inherits the policy. */
  static void applyToCurrentThread() {
    try {
      applyToThread(Files.readSymbolicLink(Path.of("/proc/thread-self")));
    } catch (IOException e) {
      LOGGER.debug("A background thread keeps the normal scheduling policy", e);
    }
  }

  private void sampleLoad(EventLoop timer) {
    long nowNanos = System.nanoTime();
    Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    int processorCount = cpuSampler.countProcessors();
    double idleCores = (1 - cpuSampler.sampleUtilization()) * processorCount;
    double ownCores =
        (double) cpuTime.minus(previousCpuTime).toNanos() / (nowNanos - previousSampleNanos);
    isActive =
        hasSpareCores(isActive, idleCores, ownCores)
            && isShared(processorCount, idleCores, ownCores);
    previousSampleNanos = nowNanos;
    previousCpuTime = cpuTime;
    if (isActive && !hasIdleCompilers) {
      hasIdleCompilers = true;
      applyToCompilerThreads();
    }
    timer.schedule(SAMPLE_INTERVAL, () -> sampleLoad(timer));
  }

  /** No safepoint waits for a compilation, and the first-tier compiler keeps its policy. */
  private static void applyToCompilerThreads() {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (Files.readString(thread.resolve("comm")).startsWith(OPTIMIZING_COMPILER_PREFIX)) {
          applyToThread(thread);
        }
      }
    } catch (IOException e) {
      LOGGER.debug("The compiler's threads keep the normal scheduling policy", e);
    }
  }

  /** Java 17 cannot call sched_setscheduler. */
  private static void applyToThread(Path threadDirectory) throws IOException {
    new ProcessBuilder("chrt", "-i", "-p", "0", String.valueOf(threadDirectory.getFileName()))
        .redirectOutput(Redirect.DISCARD)
        .redirectError(Redirect.DISCARD)
        .start();
  }
}
