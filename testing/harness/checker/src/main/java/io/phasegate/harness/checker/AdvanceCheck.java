package io.phasegate.harness.checker;

import io.phasegate.harness.checker.HostReport.EpochSummary;
import io.phasegate.harness.history.Event;
import io.phasegate.harness.history.Event.CommandKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks P6: no forward step takes effect under a partition that began before its proposal, or over
 * 1 s before its decision.
 */
final class AdvanceCheck {
  /** The promised second, and another for the decision's replication and first delivery. */
  private static final long DETECTION_WINDOW_MICROS = 2_000_000;

  private final List<Event.CommandIssued> commands;
  private final List<FaultLog.Fault> partitions;

  private final Findings findings;
  private final Map<String, Long> lastStepMicrosByFormat = new HashMap<>();

  AdvanceCheck(Timeline timeline, FaultLog faults, Findings findings) {
    this.findings = findings;
    commands = timeline.getEvents(Event.CommandIssued.class);
    partitions = faults.getPartitions();
  }

  void checkEpochs(List<EpochSummary> epochs) {
    for (int index = 1; index < epochs.size(); index++) {
      EpochSummary previous = epochs.get(index - 1);
      EpochSummary next = epochs.get(index);
      previous.formats().forEach((format, before) -> checkStep(format, before, previous, next));
    }
  }

  private void checkStep(
      String format, Event.Versions before, EpochSummary previous, EpochSummary next) {
    Event.Versions after = next.formats().getOrDefault(format, before);
    if (after.equals(before)) {
      return;
    }
    boolean expands = !before.liveVersions().containsAll(after.liveVersions());
    boolean contracts = after.liveVersions().get(0) > before.liveVersions().get(0);
    if (expands || contracts || after.writeVersion() > before.writeVersion()) {
      long committedMicros = next.firstAdoptedMicros();
      // Each of these precedes the confirmations that the step needs.
      long confirmedAfterMicros =
          Math.max(previous.firstAdoptedMicros(), committedMicros - DETECTION_WINDOW_MICROS);
      if (expands) {
        confirmedAfterMicros = Math.max(confirmedAfterMicros, next.lastIncapableExitMicros());
      }
      if (expands || contracts) {
        CommandKind trigger = expands ? CommandKind.START : CommandKind.CONTRACT;
        confirmedAfterMicros =
            Math.max(confirmedAfterMicros, findCommandMicros(format, trigger, committedMicros));
      }
      if (expands) {
        confirmedAfterMicros =
            Math.max(
                confirmedAfterMicros,
                findCommandMicros(format, CommandKind.PROMOTE, committedMicros));
      }
      for (FaultLog.Fault partition : partitions) {
        if (partition.isInEffect(confirmedAfterMicros, committedMicros)) {
          findings.addViolation(
              Promise.P6,
              committedMicros,
              () ->
                  "epoch=%d moved format=%s from %s to %s at timeMicros=%d, under the partition with faultId=%d and injectedMicros=%d"
                      .formatted(
                          next.epoch(),
                          format,
                          before,
                          after,
                          committedMicros,
                          partition.start().faultId(),
                          partition.injectedMicros()));
        }
      }
    }
    lastStepMicrosByFormat.put(format, next.firstAdoptedMicros());
  }

  /** Returns the time of the first such command since the format's previous step, or 0. */
  private long findCommandMicros(String format, CommandKind kind, long limitMicros) {
    long lastStepMicros = lastStepMicrosByFormat.getOrDefault(format, 0L);
    return commands.stream()
        .filter(command -> command.kind() == kind && command.format().equals(format))
        .mapToLong(Event::timeMicros)
        .filter(micros -> lastStepMicros < micros && micros < limitMicros)
        .findFirst()
        .orElse(0);
  }
}
