package io.phasegate.harness.deployment;

import io.phasegate.harness.process.ManagedProcess;
import io.phasegate.harness.process.RunFailure;
import io.phasegate.harness.setup.Setup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Samples the CPU time and memory of the run's processes. Thread-safe. */
final class ResourceMonitor {
  private static final Pattern PROPORTIONAL_SET_SIZE = Pattern.compile("Pss: +([0-9]+) kB");
  private static final Path PROCESSOR_STATISTICS = Path.of("/proc/stat");
  private static final int STEAL_COLUMN = 8;
  private static final double TICKS_PER_SECOND = 100;

  private final Map<ManagedProcess, Long> sampledCpuMillis = new HashMap<>();
  private final Map<String, Long> recentCpuMillisByGroup = new TreeMap<>();
  private final Map<ManagedProcess, Integer> memoryLimitsMiB = new ConcurrentHashMap<>();
  private final Map<String, Double> cpuSecondsByGroup = new TreeMap<>();
  private long recentStartNanos = System.nanoTime();

  synchronized void addProcess(ManagedProcess process, int memoryLimitMiB) {
    sampledCpuMillis.put(process, 0L);
    if (memoryLimitMiB > 0) {
      memoryLimitsMiB.put(process, memoryLimitMiB);
    }
  }

  /** Returns the CPU time of each group. An exited process counts up to its last sample. */
  synchronized Map<String, Double> sampleCpuSeconds() {
    sampledCpuMillis.keySet().removeIf(process -> !process.getHandle().isAlive());
    sampledCpuMillis.replaceAll(
        (process, previousMillis) -> {
          long cpuMillis =
              process
                  .getHandle()
                  .info()
                  .totalCpuDuration()
                  .map(Duration::toMillis)
                  .orElse(previousMillis);
          String group = Setup.getGroupName(process.getName());
          cpuSecondsByGroup.merge(group, (cpuMillis - previousMillis) / 1e3, Double::sum);
          recentCpuMillisByGroup.merge(group, cpuMillis - previousMillis, Long::sum);
          return cpuMillis;
        });
    return Map.copyOf(cpuSecondsByGroup);
  }

  /** Returns the machine's steal time since its boot, or 0 if the system is not Linux. */
  static double readStealSeconds() throws IOException {
    if (!Files.exists(PROCESSOR_STATISTICS)) {
      return 0;
    }
    String totals = Files.readAllLines(PROCESSOR_STATISTICS).get(0);
    return Long.parseLong(totals.split(" +", -1)[STEAL_COLUMN]) / TICKS_PER_SECOND;
  }

  /** Describes the cores that each group has used since the previous call. */
  synchronized String describeRecentUsage() {
    long nowNanos = System.nanoTime();
    double elapsedMillis = (nowNanos - recentStartNanos) / 1e6;
    String description =
        recentCpuMillisByGroup.entrySet().stream()
            .map(
                entry ->
                    String.format(
                        Locale.ROOT, "%s %.1f", entry.getKey(), entry.getValue() / elapsedMillis))
            .collect(Collectors.joining(", "));
    recentCpuMillisByGroup.clear();
    recentStartNanos = nowNanos;
    return description;
  }

  /**
   * Fails the run if a process is above its limit. It reads the proportional set size, because the
   * resident set size counts each of ZGC's three mappings of the heap.
   */
  void checkMemoryLimits() {
    memoryLimitsMiB.forEach(
        (process, limitMiB) -> {
          Matcher matcher;
          try {
            matcher =
                PROPORTIONAL_SET_SIZE.matcher(
                    Files.readString(
                        Path.of("/proc/" + process.getHandle().pid() + "/smaps_rollup")));
          } catch (IOException e) {
            // The process has exited, or the operating system is not Linux.
            memoryLimitsMiB.remove(process);
            return;
          }
          long usedMiB = matcher.find() ? Long.parseLong(matcher.group(1)) >> 10 : 0;
          if (usedMiB > limitMiB) {
            throw new RunFailure(
                "process=%s uses %d MiB, above memoryLimitMiB=%d"
                    .formatted(process.getName(), usedMiB, limitMiB));
          }
        });
  }
}
