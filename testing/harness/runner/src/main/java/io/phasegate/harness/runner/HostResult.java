package io.phasegate.harness.runner;

import io.phasegate.harness.checker.HostReport;
import io.phasegate.harness.hosts.UsageRecorder;
import java.util.List;

/** What one host of a run contributes to the merged report. */
public record HostResult(
    int hostIndex,
    long seed,
    int processorCount,
    List<String> failures,
    List<UsageRecorder.Usage> usages,
    List<Integer> lostHostIndexes,
    HostReport report) {}
