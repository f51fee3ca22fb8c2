package io.phasegate.rpc;

import io.phasegate.core.runtime.ThreadTimes;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Reads the scheduler's statistics of the threads that serve requests, from Linux's /proc. */
record RequestThreadSampler(Path taskDirectory) {
  /** Linux keeps 15 characters of a name. These threads last as long as their node. */
  private static final Predicate<String> IS_REQUEST_THREAD =
      Pattern.compile("^phasegate-(io-[0-9]|raft-)").asPredicate();

  /** Returns zero if the statistics are unreadable, or a thread ends meanwhile. */
  ThreadTimes sampleTimes() {
    long runNanos = 0;
    long waitNanos = 0;
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(taskDirectory)) {
      for (Path thread : threads) {
        if (IS_REQUEST_THREAD.test(Files.readString(thread.resolve("comm")))) {
          String[] fields = Files.readString(thread.resolve("schedstat")).split(" ", -1);
          runNanos += Long.parseLong(fields[0]);
          waitNanos += Long.parseLong(fields[1]);
        }
      }
    } catch (IOException e) {
      return ThreadTimes.ZERO;
    }
    return new ThreadTimes(runNanos, waitNanos);
  }
}
