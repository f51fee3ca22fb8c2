package io.phasegate.internal.rpc;

import com.sun.jna.Function;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives threads Linux's SCHED_IDLE policy. The kernel then treats their cores as idle, and preempts
 * them as soon as another thread wakes. A low priority alone lets them finish their time slice.
 */
public final class IdleScheduling {
  /**
   * Halves the rise in p99 that a backfill causes. Off by default, because on saturated cores these
   * threads almost never run, and a safepoint waits for them. Turn it on where a quarter of the
   * cores stay idle (journal/idle-scheduling.md).
   */
  public static final boolean ENABLED =
      Boolean.getBoolean("phasegate.idleScheduling") && Platform.isLinux();

  /**
   * Extends the policy to the I/O and collector threads, which lowers the write p99 of nodes on the
   * same machine by about 0.2 ms. Off by default, because it would delay the process's own
   * requests. Turn it on in a process that only runs backfills
   * (journal/foreground-interference.md).
   */
  private static final boolean ALL_THREADS =
      Boolean.getBoolean("phasegate.idleScheduling.allThreads");

  private static final Logger LOGGER = LoggerFactory.getLogger(IdleScheduling.class);
  private static final int SCHED_IDLE = 5;
  private static final int CURRENT_THREAD_ID = 0;

  private IdleScheduling() {}

  /**
   * Applies the policy, if it is enabled, to this process's threads whose native name matches
   * {@code namePattern}. The threads that they start inherit it.
   */
  public static void applyToThreads(Pattern namePattern) {
    if (!ENABLED) {
      return;
    }
    try (Stream<Path> threadDirectories = Files.list(Path.of("/proc/self/task"))) {
      threadDirectories
          .filter(directory -> namePattern.matcher(readThreadName(directory)).matches())
          .forEach(directory -> setPolicy(Integer.parseInt(directory.getFileName().toString())));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list the threads of this process: " + e, e);
    }
  }

  public static void applyToJvmThreads() {
    applyToThreads(Pattern.compile(ALL_THREADS ? ".+" : "C[12] Compiler.*"));
  }

  static void applyToCurrentThread() {
    if (ENABLED) {
      setPolicy(CURRENT_THREAD_ID);
    }
  }

  /** Returns an empty string if the thread has exited. */
  private static String readThreadName(Path threadDirectory) {
    try {
      return Files.readString(threadDirectory.resolve("comm")).strip();
    } catch (IOException e) {
      return "";
    }
  }

  private static void setPolicy(int threadId) {
    int[] schedulingParameters = {0};
    int status =
        Function.getFunction(Platform.C_LIBRARY_NAME, "sched_setscheduler")
            .invokeInt(new Object[] {threadId, SCHED_IDLE, schedulingParameters});
    if (status != 0) {
      LOGGER.warn(
          "sched_setscheduler failed for threadId={} with errno={}",
          threadId,
          Native.getLastError());
    }
  }
}
