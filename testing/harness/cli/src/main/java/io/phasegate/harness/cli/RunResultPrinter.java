package io.phasegate.harness.cli;

import io.phasegate.harness.checker.Report;
import io.phasegate.harness.runner.RunResult;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Prints the result of a scenario as text. */
final class RunResultPrinter {
  private static final String CHANGE_ROW = "%-16s %-12s %10s %10s %13s %11s %12s%n";
  private static final String LATENCY_ROW = "%-16s %-12s %10s %10s %13s %11s%n";
  private static final String CPU_ROW = "%-16s %8s %7s %7s  %s%n";

  /** The percentiles of shorter phases are noise, and appear only in the JSON report. */
  private static final int MIN_PHASE_SECONDS = 10;

  private final PrintWriter output;

  RunResultPrinter(PrintWriter output) {
    this.output = output;
  }

  void printResult(RunResult result) {
    Report report = result.report();
    printChanges(report.changes());
    printLatencies(selectLongPhases(report.latencies()));
    if (!report.rolloutLatencies().isEmpty()) {
      output.printf("%nAgainst the redeployment:");
      printLatencies(selectLongPhases(report.rolloutLatencies()));
    }
    if (!report.pairedLatencies().isEmpty()) {
      output.printf("%nAgainst the stops of the backfill:");
      printLatencies(report.pairedLatencies());
    }
    printCpuUsage(report.cpuUsage());
    output.printf(
        Locale.ROOT,
        "%n%,d operations, %,d sessions, %,d faults, %,d application errors, %,d of %,d stale writes accepted%n",
        report.operationCount(),
        report.sessionCount(),
        report.faultCount(),
        report.applicationErrorCount(),
        report.staleWriteAcceptedCount(),
        report.staleWriteAttemptCount());
    output.println("Violations: " + report.violationCounts());
    report
        .violationExamples()
        .forEach(
            (promise, examples) ->
                examples.forEach(example -> output.println("  " + promise + ": " + example)));
    result.failures().forEach(failure -> output.println("Failure: " + failure));
    output.printf(
        "%s: %s, seed %d%n",
        result.isPassed() ? "PASSED" : "FAILED", result.scenario(), result.seed());
  }

  private static List<Report.Latency> selectLongPhases(List<Report.Latency> latencies) {
    return latencies.stream()
        .filter(latency -> latency.durationSeconds() >= MIN_PHASE_SECONDS)
        .toList();
  }

  private void printCpuUsage(List<Report.CpuUsage> phases) {
    if (!phases.isEmpty()) {
      output.printf("%n" + CPU_ROW, "Phase", "Seconds", "Cores", "Stolen", "Cores by group");
    }
    for (Report.CpuUsage usage : phases) {
      output.printf(
          CPU_ROW,
          usage.phase(),
          Math.round(usage.durationSeconds()),
          usage.coreCount(),
          usage.stolenCoreCount(),
          usage.coreCountsByGroup());
    }
  }

  private void printChanges(List<Report.Change> changes) {
    output.printf(
        "%n" + CHANGE_ROW,
        "Change",
        "Outcome",
        "Converted",
        "Switch ms",
        "Conversion ms",
        "Upgrade ms",
        "Rollback ms");
    for (Report.Change change : changes) {
      output.printf(
          CHANGE_ROW,
          change.format() + " v" + change.version(),
          change.outcome(),
          change.convertedRecordCount(),
          formatMillis(change.switchDelayMillis()),
          formatMillis(change.conversionMillis()),
          formatMillis(change.upgradeMillis()),
          formatMillis(change.rollbackMillis()));
    }
  }

  private void printLatencies(List<Report.Latency> latencies) {
    if (!latencies.isEmpty()) {
      output.printf(
          "%n" + LATENCY_ROW, "Operation", "Phase", "Count", "p99 ms", "Baseline p99", "Max ms");
    }
    for (Report.Latency latency : latencies) {
      output.printf(
          LATENCY_ROW,
          latency.operation(),
          latency.phase(),
          latency.operationCount(),
          formatMillis(latency.p99Millis()),
          formatMillis(latency.baselineP99Millis()),
          formatMillis(latency.maxMillis()));
    }
  }

  private static String formatMillis(@Nullable Double millis) {
    return millis == null ? "-" : String.format(Locale.ROOT, "%.1f", millis);
  }
}
