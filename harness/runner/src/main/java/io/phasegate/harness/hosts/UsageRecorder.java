package io.phasegate.harness.hosts;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** Measures the whole machine during each action. Records nothing except on Linux. Thread-safe. */
public final class UsageRecorder {
  private static final Path CPU_FILE = Path.of("/proc/stat");
  private static final Path MEMORY_FILE = Path.of("/proc/meminfo");
  private static final Pattern NUMBER = Pattern.compile("[0-9]+");
  private static final int IDLE_COLUMN = 3;
  private static final int IO_WAIT_COLUMN = 4;

  /** The later columns, the time of guests, are also part of the first two. */
  private static final int CPU_COLUMN_COUNT = 8;

  private static final int MIN_ACTION_SECONDS = 5;

  /**
   * A machine's mean CPU utilization during one action, and its memory at the end.
   *
   * @param memoryMiB the memory in use, without reclaimable page cache
   */
  public record Usage(
      int actionIndex, String action, long seconds, long cpuPercent, long memoryMiB) {}

  private final List<Usage> usages = new ArrayList<>();
  private int actionIndex = -1;
  private String action = "startCluster";
  private long startNanos = System.nanoTime();
  private long startTotalTicks;
  private long startIdleTicks;

  UsageRecorder() {
    completeAction();
  }

  synchronized void beginAction(String actionName) {
    completeAction();
    actionIndex++;
    action = actionName;
  }

  public synchronized List<Usage> getUsages() {
    return List.copyOf(usages);
  }

  private void completeAction() {
    if (!Files.exists(CPU_FILE)) {
      return;
    }
    long[] ticks = readNumbers(CPU_FILE, "cpu ");
    long totalTicks = LongStream.of(ticks).limit(CPU_COLUMN_COUNT).sum();
    long idleTicks = ticks[IDLE_COLUMN] + ticks[IO_WAIT_COLUMN];
    long seconds = Math.round((System.nanoTime() - startNanos) / 1e9);
    if (seconds >= MIN_ACTION_SECONDS) {
      double idleShare = (double) (idleTicks - startIdleTicks) / (totalTicks - startTotalTicks);
      long usedKiB =
          readNumbers(MEMORY_FILE, "MemTotal:")[0] - readNumbers(MEMORY_FILE, "MemAvailable:")[0];
      usages.add(
          new Usage(
              actionIndex, action, seconds, Math.round(100 * (1 - idleShare)), usedKiB >> 10));
    }
    startNanos = System.nanoTime();
    startTotalTicks = totalTicks;
    startIdleTicks = idleTicks;
  }

  private static long[] readNumbers(Path file, String linePrefix) {
    try {
      return Files.readAllLines(file).stream()
          .filter(line -> line.startsWith(linePrefix))
          .flatMap(line -> NUMBER.matcher(line).results())
          .mapToLong(match -> Long.parseLong(match.group()))
          .toArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
