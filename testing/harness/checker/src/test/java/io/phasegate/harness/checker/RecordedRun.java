package io.phasegate.harness.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.harness.history.Event;
import io.phasegate.harness.history.Event.CommandKind;
import io.phasegate.harness.history.Event.FaultKind;
import io.phasegate.harness.history.EventLog;
import io.phasegate.harness.history.HarnessJson;
import io.phasegate.harness.spec.KeySlice;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** Writes the files of an invented run on one host, with one format. Times are in milliseconds. */
final class RecordedRun {
  static final String FORMAT = "listing";
  static final Duration SESSION_TIMEOUT = Duration.ofSeconds(10);

  private final Path directory;
  private final KeySlice slice;
  private final EventLog log;
  private final List<RecordedProcess> processes = new ArrayList<>();
  private int faultCount;

  RecordedRun(Path directory, KeySlice slice) throws IOException {
    this.directory = directory;
    this.slice = slice;
    log = new EventLog(directory, "runner");
  }

  static Event.ProcessStarted describeProcess(String name, Integer... versions) {
    return new Event.ProcessStarted(
        0,
        name,
        "web",
        "build",
        List.of(new Event.DatasetInfo("listings", FORMAT)),
        Map.of(FORMAT, List.of(versions)));
  }

  RecordedProcess startProcess(String name, Integer... versions) throws IOException {
    log.appendEvent(describeProcess(name, versions));
    RecordedProcess process = new RecordedProcess(directory, name);
    processes.add(process);
    return process;
  }

  void logState(long millis, long epoch, int writeVersion, List<Integer> liveVersions) {
    log.appendEvent(
        new Event.StateReceived(
            millis * 1000, epoch, Map.of(FORMAT, new Event.Versions(liveVersions, writeVersion))));
  }

  void logCommand(long millis, CommandKind kind) {
    log.appendEvent(new Event.CommandIssued(millis * 1000, kind, FORMAT, 2));
  }

  void logPhase(long millis, String phase, long completedEpoch) {
    log.appendEvent(new Event.PhaseObserved(millis * 1000, FORMAT, phase, completedEpoch));
  }

  void expectEvictionAfter(long retentionMillis) {
    log.appendEvent(new Event.EvictionExpected(0, retentionMillis * 1000));
  }

  void logStage(long millis, Event.Stage stage) {
    log.appendEvent(new Event.StageStarted(millis * 1000, stage));
  }

  void logBackfillStop(long startMillis, long endMillis) {
    log.appendEvent(new Event.BackfillToggled(startMillis * 1000, true));
    log.appendEvent(new Event.BackfillToggled(endMillis * 1000, false));
  }

  void logFinalization(long millis, String outdatedProcess) {
    log.appendEvent(new Event.UpgradeFinalized(millis * 1000, List.of(outdatedProcess)));
  }

  void logCpuTime(long millis, double cpuSeconds) {
    log.appendEvent(
        new Event.CpuSampled(
            millis * 1000,
            Map.of("web", cpuSeconds * 0.75, "table", cpuSeconds * 0.25),
            cpuSeconds / 10));
  }

  void logFault(FaultKind kind, String target, long startMillis, long endMillis) {
    logFaultEnd(logFaultStart(kind, target, startMillis), endMillis);
  }

  /** Returns the fault's ID. */
  int logFaultStart(FaultKind kind, String target, long startMillis) {
    int faultId = faultCount++;
    log.appendEvent(
        new Event.FaultStarted(
            startMillis * 1000, faultId, kind, List.of(target), false, target.startsWith("cache")));
    log.appendEvent(new Event.FaultInjected(startMillis * 1000, faultId));
    return faultId;
  }

  void logRepair(String nodeId, long millis, long repairDelayMillis, long copiedBytes) {
    log.appendEvent(
        new Event.NodeRepaired(millis * 1000, nodeId, repairDelayMillis * 1000, copiedBytes));
  }

  void logHealStart(int faultId, long millis) {
    log.appendEvent(new Event.HealStarted(millis * 1000, faultId));
  }

  void logFaultEnd(int faultId, long millis) {
    log.appendEvent(new Event.FaultEnded(millis * 1000, faultId));
  }

  /** Returns the host's report after a round trip through JSON. */
  HostReport checkHost() throws IOException {
    for (RecordedProcess process : processes) {
      process.close();
    }
    log.close();
    Path file = directory.resolve("host.json");
    HarnessJson.writeFile(file, Checker.checkHost(directory, slice, SESSION_TIMEOUT));
    return HarnessJson.readFile(file, HostReport.class);
  }

  Report createReport() throws IOException {
    return Checker.mergeReports(List.of(checkHost()));
  }

  /** Asserts one violation per element of {@code expected}, and no other. */
  Report assertViolations(Promise... expected) throws IOException {
    Report report = createReport();
    List<Promise> actual = new ArrayList<>();
    report
        .violationCounts()
        .forEach((promise, count) -> actual.addAll(Collections.nCopies(count.intValue(), promise)));
    assertThat(actual).as("%s", report.violationExamples()).containsExactlyInAnyOrder(expected);
    assertThat(report.hasViolations()).isEqualTo(expected.length > 0);
    return report;
  }

  Report assertNoViolation() throws IOException {
    return assertViolations();
  }

  void logRevertWindow(long millis, long durationMillis) {
    log.appendEvent(
        new Event.RevertWindowRequested(millis * 1000, FORMAT, 2, durationMillis * 1000));
  }
}
