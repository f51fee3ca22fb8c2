package io.phasegate.harness.runner;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.phasegate.core.PhasegateException;
import io.phasegate.harness.checker.Checker;
import io.phasegate.harness.checker.Report;
import io.phasegate.harness.hosts.Placement;
import io.phasegate.harness.hosts.UsageRecorder.Usage;
import io.phasegate.harness.timeline.Scenario;
import io.phasegate.protocol.ErrorCode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * The outcome of a run on several machines.
 *
 * @param unreportedHostIndexes the hosts without a result. One that had applications, or whose loss
 *     the timeline did not declare, is a failure.
 */
public record MergedResult(
    @JsonUnwrapped RunResult result,
    int processorCount,
    List<Integer> unreportedHostIndexes,
    List<GroupUsage> machineUsage) {

  /** The machines that list the same {@code groups}, during one action. */
  public record GroupUsage(
      int actionIndex,
      String action,
      String groups,
      int machineCount,
      long seconds,
      long medianCpuPercent,
      long maxCpuPercent,
      long maxMemoryMiB,
      long maxPeerCount) {}

  private record UsageKey(int actionIndex, String action, String groups) {}

  /** Merges the results that the hosts of {@code hostsFile} wrote for {@code scenarioFile}. */
  public static MergedResult mergeResults(
      Path scenarioFile, Path hostsFile, List<HostResult> results) {
    Scenario scenario = Scenario.load(scenarioFile);
    Placement placement = Placement.load(scenario.getSetup(), hostsFile);
    Map<Integer, Placement.Host> unreported = new LinkedHashMap<>();
    placement.getHosts().forEach(host -> unreported.put(host.index(), host));
    Map<String, List<Integer>> hostIndexesByFailure = new LinkedHashMap<>();
    Map<UsageKey, List<Usage>> usages = new LinkedHashMap<>();
    for (HostResult result : results) {
      Placement.Host host = unreported.remove(result.hostIndex());
      if (host == null) {
        throw new PhasegateException(
            ErrorCode.INVALID_ARGUMENT,
            "hostIndex=" + result.hostIndex() + " has two results or is not in file=" + hostsFile);
      }
      result.failures().forEach(failure -> addValue(hostIndexesByFailure, failure, host.index()));
      String groups = String.join(" ", host.groups());
      for (Usage usage : result.usages()) {
        addValue(usages, new UsageKey(usage.actionIndex(), usage.action(), groups), usage);
      }
    }
    for (Placement.Host host : unreported.values()) {
      if (placement.findSlice(host).isPresent()) {
        addValue(hostIndexesByFailure, "the histories were not checked", host.index());
      } else if (results.stream()
          .noneMatch(result -> result.lostHostIndexes().contains(host.index()))) {
        addValue(
            hostIndexesByFailure,
            "no result, and no waitForMachineLoss names the host",
            host.index());
      }
    }
    Report report = Checker.mergeReports(results.stream().map(HostResult::report).toList());
    List<String> failures = new ArrayList<>();
    hostIndexesByFailure.forEach(
        (failure, indexes) ->
            failures.add(
                "hostCount=%d, firstHostIndex=%d: %s"
                    .formatted(indexes.size(), indexes.get(0), failure)));
    failures.addAll(scenario.getExpectations().listFailures(report));
    return new MergedResult(
        new RunResult(scenarioFile.toString(), results.get(0).seed(), failures, report),
        results.stream().mapToInt(HostResult::processorCount).sum(),
        List.copyOf(unreported.keySet()),
        usages.entrySet().stream()
            .map(entry -> summarizeUsages(entry.getKey(), entry.getValue()))
            .sorted(Comparator.comparing(GroupUsage::actionIndex).thenComparing(GroupUsage::groups))
            .toList());
  }

  private static <K, V> void addValue(Map<K, List<V>> valuesByKey, K key, V value) {
    valuesByKey.computeIfAbsent(key, unused -> new ArrayList<>()).add(value);
  }

  private static GroupUsage summarizeUsages(UsageKey key, List<Usage> usages) {
    int medianIndex = usages.size() / 2;
    int maxIndex = usages.size() - 1;
    long[] cpuPercents = sortValues(usages, Usage::cpuPercent);
    return new GroupUsage(
        key.actionIndex,
        key.action,
        key.groups,
        usages.size(),
        sortValues(usages, Usage::seconds)[medianIndex],
        cpuPercents[medianIndex],
        cpuPercents[maxIndex],
        sortValues(usages, Usage::memoryMiB)[maxIndex],
        sortValues(usages, Usage::peerCount)[maxIndex]);
  }

  private static long[] sortValues(List<Usage> usages, ToLongFunction<Usage> getter) {
    return usages.stream().mapToLong(getter).sorted().toArray();
  }
}
