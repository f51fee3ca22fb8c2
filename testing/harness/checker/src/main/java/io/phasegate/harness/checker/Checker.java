package io.phasegate.harness.checker;

import io.phasegate.harness.checker.HostReport.Admission;
import io.phasegate.harness.checker.HostReport.EpochSummary;
import io.phasegate.harness.history.Event;
import io.phasegate.harness.history.EventLog;
import io.phasegate.harness.history.Operation;
import io.phasegate.harness.spec.KeySlice;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Checks a run, using only what application processes sent and received and the runner's event log.
 * Each host checks its own histories; the small host reports are then merged.
 */
public final class Checker {
  /** A generous estimate of the heap that one write to one field group needs. */
  private static final long BYTES_PER_WRITE = 500;

  /** Every partition scans all histories, so more threads than this gain little. */
  private static final int MAX_THREAD_COUNT = 8;

  private Checker() {}

  /**
   * Checks the histories of all processes that used {@code slice}. They must have exited.
   *
   * @param sessionTimeout the coordinator's setting
   */
  public static HostReport checkHost(Path historyDirectory, KeySlice slice, Duration sessionTimeout)
      throws IOException {
    Timeline timeline = new Timeline(EventLog.readEvents(historyDirectory));
    FaultLog faults = new FaultLog(timeline);
    PhaseWindows windows = new PhaseWindows(timeline);
    List<ProcessHistory> processes = ProcessHistory.openHistories(historyDirectory, timeline);
    List<ProcessScan> scans =
        processes.parallelStream()
            .map(process -> ProcessScan.scanHistory(process, timeline, faults, windows))
            .toList();

    Findings findings = checkKeys(processes, scans, slice, faults);
    LatencyStatistics latencies = new LatencyStatistics();
    HitRatioStatistics hitRatios = new HitRatioStatistics();
    for (ProcessScan scan : scans) {
      findings.addAll(scan.findings);
      latencies.addHistograms(scan.latencies.encodeHistograms());
      hitRatios.addReads(scan.hitRatios.getReadsBySecond());
    }
    SessionCheck sessions = new SessionCheck(scans, faults, sessionTimeout, findings);
    return new HostReport(
        findings,
        sessionTimeout.toMillis(),
        sessions.countPeakSessions(),
        timeline.events().stream()
            .filter(
                event ->
                    !(event instanceof Event.ProcessStarted
                        || event instanceof Event.StateReceived))
            .toList(),
        sessions.checkEpochs(timeline),
        sessions.listAdmissions(),
        sessions.listRevertMillis(),
        latencies.encodeHistograms(),
        hitRatios.getReadsBySecond());
  }

  /** Combines the reports of all hosts, and checks P6, which needs all of them. */
  public static Report mergeReports(List<HostReport> hosts) {
    if (hosts.isEmpty()) {
      throw new IllegalArgumentException("hosts is empty");
    }
    Findings findings = new Findings();
    LatencyStatistics latencyStatistics = new LatencyStatistics();
    HitRatioStatistics hitRatios = new HitRatioStatistics();
    Map<Long, EpochSummary> summariesByEpoch = new TreeMap<>();
    for (HostReport host : hosts) {
      findings.addAll(host.findings());
      latencyStatistics.addHistograms(host.latencies());
      hitRatios.addReads(host.cacheReads());
      host.epochs()
          .forEach(epoch -> summariesByEpoch.merge(epoch.epoch(), epoch, EpochSummary::mergeWith));
    }
    List<EpochSummary> epochs = List.copyOf(summariesByEpoch.values());
    Timeline timeline =
        new Timeline(
            hosts.stream()
                .flatMap(host -> host.events().stream())
                .filter(event -> !(event instanceof Event.CpuSampled))
                .toList());
    FaultLog faults = new FaultLog(timeline);
    new AdvanceCheck(timeline, faults, findings).checkEpochs(epochs);
    RangeCheck.checkRanges(timeline, findings);

    List<ChangeAttempt> attempts = ChangeAttempt.findAttempts(timeline, epochs);
    List<Admission> admissions =
        hosts.stream().flatMap(host -> host.admissions().stream()).toList();
    List<Report.Latency> latencies = latencyStatistics.summarizeLatencies();
    List<Report.Latency> pairedLatencies = latencyStatistics.summarizePairedLatencies();
    List<Report.Latency> rolloutLatencies = latencyStatistics.summarizeRolloutLatencies();
    LatencyCondition latencyCondition =
        new LatencyCondition(latencies, pairedLatencies, rolloutLatencies, hosts.size());
    PhaseWindows phases = new PhaseWindows(timeline);
    double hitRatioDrop = hitRatios.computeWorstDrop(phases);
    CpuSamples cpuSamples = new CpuSamples(hosts);
    List<Report.CpuUsage> cpuUsage = cpuSamples.summarizePhases(phases);
    return new Report(
        findings.violationCounts(),
        findings.describeExamples(),
        findings.getCount(OperationCheck.OPERATION_COUNT),
        findings.violationCounts().getOrDefault(Promise.P8, 0L),
        hosts.stream().mapToLong(HostReport::peakSessionCount).sum(),
        faults.getFaultCount(),
        findings.getCount(OperationCheck.STALE_ATTEMPT_COUNT),
        findings.getCount(OperationCheck.STALE_ACCEPTED_COUNT),
        attempts.stream().map(attempt -> attempt.summarizeChange(admissions)).toList(),
        hosts.stream()
            .flatMap(host -> host.revertMillis().stream())
            .sorted(Comparator.reverseOrder())
            .toList(),
        faults.listRepairs(timeline),
        latencies,
        pairedLatencies,
        rolloutLatencies,
        latencyStatistics.summarizeFaultLatencies(),
        latencyCondition.describeFailures().isEmpty(),
        latencyCondition.findMaxP99Ratio(),
        hitRatioDrop,
        hitRatioDrop <= HitRatioStatistics.ALLOWED_DROP_POINTS,
        (double) findings.getCount(DatasetModel.EVICTED_ENTRY_MISS_COUNT)
            / Math.max(1, findings.getCount(Operation.CACHE_READ.name())),
        new ConversionCpu(attempts).computeCpuSeconds(cpuSamples),
        cpuUsage.stream()
            .filter(usage -> usage.phase().equals(PhaseWindows.BASELINE))
            .map(Report.CpuUsage::coreCount)
            .findFirst()
            .orElse(null),
        cpuUsage,
        hosts.size(),
        findings.counters());
  }

  /** Checks the keys in enough partitions that the concurrent ones use at most half the heap. */
  private static Findings checkKeys(
      List<ProcessHistory> processes, List<ProcessScan> scans, KeySlice slice, FaultLog faults) {
    List<KeyPartitionCheck.DatasetEntry> datasetEntries =
        scans.stream().flatMap(scan -> scan.datasetEntries.stream()).toList();
    long totalBytes =
        scans.stream().mapToLong(scan -> scan.groupWriteCount).sum() * BYTES_PER_WRITE;
    int roundCount = Math.toIntExact(1 + totalBytes / (Runtime.getRuntime().maxMemory() / 2));
    int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
    Findings findings = new Findings();
    for (int round = 0; round < roundCount; round++) {
      IntStream.range(round * threadCount, (round + 1) * threadCount)
          .parallel()
          .mapToObj(
              partition ->
                  new KeyPartitionCheck(
                          processes, slice, faults, partition, roundCount * threadCount)
                      .checkKeys(datasetEntries))
          .toList()
          .forEach(findings::addAll);
    }
    return findings;
  }
}
