package io.phasegate.harness.hosts;

import java.util.ArrayList;
import java.util.List;

/** Measures the whole machine during each action. Records nothing except on Linux. Thread-safe. */
public final class UsageRecorder {
  private static final int MIN_ACTION_SECONDS = 5;

  /**
   * A machine's mean CPU utilization during one action, and its memory and peers at the end.
   *
   * @param memoryMiB the memory in use, without reclaimable page cache
   */
  public record Usage(
      int actionIndex,
      String action,
      long seconds,
      long cpuPercent,
      long memoryMiB,
      long peerCount) {}

  private final List<Usage> usages = new ArrayList<>();
  private final MachineSampler sampler = new MachineSampler();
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
    if (!MachineSampler.isSupported()) {
      return;
    }
    long cpuPercent = sampler.sampleCpuPercent();
    long seconds = Math.round((System.nanoTime() - startNanos) / 1e9);
    if (seconds >= MIN_ACTION_SECONDS) {

      usages.add(
          new Usage(
              actionIndex,
              action,
              seconds,
              cpuPercent,
              MachineSampler.readMemoryMiB(),
              MachineSampler.countPeers()));
    }
    startNanos = System.nanoTime();
  }
}
