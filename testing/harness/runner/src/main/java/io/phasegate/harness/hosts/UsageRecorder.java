package io.phasegate.harness.hosts;

import io.phasegate.rpc.CpuSampler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Measures the whole machine during each action. Records nothing except on Linux. Thread-safe. */
public final class UsageRecorder {
  private static final Path MEMORY_FILE = Path.of("/proc/meminfo");
  private static final Pattern NUMBER = Pattern.compile("[0-9]+");
  private static final int MIN_ACTION_SECONDS = 5;

  /**
   * A machine's mean CPU utilization during one action, and its memory at the end.
   *
   * @param memoryMiB the memory in use, without reclaimable page cache
   */
  public record Usage(
      int actionIndex, String action, long seconds, long cpuPercent, long memoryMiB) {}

  private final List<Usage> usages = new ArrayList<>();
  private final CpuSampler cpuSampler = new CpuSampler();
  private int actionIndex = -1;
  private String action = "startCluster";
  private long startNanos = System.nanoTime();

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
    if (!Files.exists(MEMORY_FILE)) {
      return;
    }
    long cpuPercent = Math.round(100 * cpuSampler.sampleUtilization());
    long seconds = Math.round((System.nanoTime() - startNanos) / 1e9);
    if (seconds >= MIN_ACTION_SECONDS) {
      long usedKiB = readMemoryKiB("MemTotal:") - readMemoryKiB("MemAvailable:");
      usages.add(new Usage(actionIndex, action, seconds, cpuPercent, usedKiB >> 10));
    }
    startNanos = System.nanoTime();
  }

  private static long readMemoryKiB(String linePrefix) {
    try {
      return Files.readAllLines(MEMORY_FILE).stream()
          .filter(line -> line.startsWith(linePrefix))
          .flatMap(line -> NUMBER.matcher(line).results())
          .mapToLong(match -> Long.parseLong(match.group()))
          .findFirst()
          .orElseThrow();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
