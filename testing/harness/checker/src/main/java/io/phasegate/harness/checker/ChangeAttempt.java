package io.phasegate.harness.checker;

import io.phasegate.harness.checker.HostReport.Admission;
import io.phasegate.harness.checker.HostReport.EpochSummary;
import io.phasegate.harness.checker.HostReport.StagedBatches;
import io.phasegate.harness.checker.Report.ChangeOutcome;
import io.phasegate.harness.history.Event;
import io.phasegate.harness.history.Event.CommandKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reconstructs the outcome and durations of one change, from its START command on. */
final class ChangeAttempt {
  /** The time of an event that did not occur. */
  static final long NEVER = Long.MAX_VALUE;

  private final Event.CommandIssued start;
  private final List<Event.CommandIssued> commands;
  private final List<Event.PhaseObserved> phases;
  private final List<EpochSummary> epochs = new ArrayList<>();
  private final List<EpochSummary> allEpochs;
  private final long rollbackMicros;
  private final long revertWindowMicros;
  private final ChangeOutcome outcome;
  private final long endMicros;

  private ChangeAttempt(
      Event.CommandIssued start, Timeline timeline, List<EpochSummary> allEpochs) {
    this.start = start;
    revertWindowMicros =
        timeline.getEvents(Event.RevertWindowRequested.class).stream()
            .filter(
                window ->
                    window.format().equals(start.format())
                        && window.version() == start.version()
                        && window.timeMicros() >= start.timeMicros())
            .mapToLong(Event.RevertWindowRequested::durationMicros)
            .findFirst()
            .orElse(0);
    this.allEpochs = allEpochs;
    commands =
        timeline.getEvents(Event.CommandIssued.class).stream()
            .filter(command -> command.format().equals(start.format()))
            .toList();
    phases =
        timeline.getEvents(Event.PhaseObserved.class).stream()
            .filter(
                phase ->
                    phase.format().equals(start.format())
                        && phase.timeMicros() >= start.timeMicros())
            .toList();
    rollbackMicros =
        commands.stream()
            .filter(
                command ->
                    command.kind() == CommandKind.ROLLBACK
                        && command.version() == start.version()
                        && command.timeMicros() >= start.timeMicros())
            .mapToLong(Event::timeMicros)
            .findFirst()
            .orElse(NEVER);
    allEpochs.stream()
        .filter(epoch -> epoch.firstAdoptedMicros() >= start.timeMicros())
        .forEach(epochs::add);

    Optional<EpochSummary> expand = findEpoch(0, this::isExpanded);
    long restartMicros =
        getCommandTimes(CommandKind.START, rollbackMicros, NEVER).findFirst().orElse(NEVER);
    if (rollbackMicros != NEVER && getCommitMicros(expand) >= restartMicros) {
      // The change was cancelled before expand, so it has no step.
      epochs.clear();
      outcome = ChangeOutcome.ROLLED_BACK;
      endMicros = rollbackMicros;
      return;
    }
    Optional<EpochSummary> end =
        expand.flatMap(
            epoch ->
                findEpoch(
                    epoch.epoch(), versions -> isContracted(versions) || !isExpanded(versions)));
    endMicros = getCommitMicros(end);
    epochs.removeIf(epoch -> epoch.firstAdoptedMicros() > endMicros);
    if (end.isEmpty()) {
      outcome = ChangeOutcome.BLOCKED;
    } else {
      outcome =
          findEpoch(0, this::isContracted).isPresent()
              ? ChangeOutcome.CONTRACTED
              : ChangeOutcome.ROLLED_BACK;
    }
  }

  /** Returns an attempt for each START command that is not a repetition. */
  static List<ChangeAttempt> findAttempts(Timeline timeline, List<EpochSummary> epochs) {
    List<ChangeAttempt> attempts = new ArrayList<>();
    for (Event.CommandIssued command : timeline.getEvents(Event.CommandIssued.class)) {
      if (command.kind() == CommandKind.START
          && attempts.stream().noneMatch(attempt -> attempt.isRepeatedBy(command))) {
        attempts.add(new ChangeAttempt(command, timeline, epochs));
      }
    }
    return attempts;
  }

  /** Returns the batches that were staged before the switch, which count as conversion. */
  Optional<StagedBatches> findEarlyStaging() {
    long switchEpoch = findSwitch().map(EpochSummary::epoch).orElse(NEVER);
    return allEpochs.stream()
        .filter(epoch -> epoch.epoch() < switchEpoch)
        .flatMap(epoch -> Optional.ofNullable(epoch.stagedBatches().get(start.format())).stream())
        .filter(
            batches ->
                start.timeMicros() <= batches.lastMicros() && batches.firstMicros() < endMicros)
        .reduce(StagedBatches::mergeWith);
  }

  /** Returns when every writer had switched and no operator held the backfill. */
  long getConversionStartMicros() {
    long switchedMicros = getSwitchedMicros();
    return getCommandTimes(
            CommandKind.PROMOTE, switchedMicros, Math.min(endMicros, getConversionEndMicros()))
        .findFirst()
        .orElse(switchedMicros);
  }

  /** Returns when status first showed no old record. A contract proves the same. */
  long getConversionEndMicros() {
    long switchEpoch = findSwitch().map(EpochSummary::epoch).orElse(NEVER);
    long limitMicros =
        outcome == ChangeOutcome.CONTRACTED ? endMicros : Math.min(endMicros, rollbackMicros);
    long migratedMicros =
        findPhaseMicros(
            phase ->
                phase.phase().equals(PhaseWindows.MIGRATED)
                    && phase.completedEpoch() >= switchEpoch);
    if (migratedMicros <= limitMicros) {
      return migratedMicros;
    }
    return outcome == ChangeOutcome.CONTRACTED ? endMicros : NEVER;
  }

  Report.Change summarizeChange(List<Admission> admissions) {
    Optional<EpochSummary> expand = findEpoch(0, this::isExpanded);
    long rolledOutMicros =
        Math.max(start.timeMicros(), expand.map(EpochSummary::lastIncapableExitMicros).orElse(0L));
    // A revert window is a hold, which a promotion ends early.
    long releasedMicros =
        getCommandTimes(CommandKind.PROMOTE, start.timeMicros(), getCommitMicros(expand))
            .findFirst()
            .orElse(rolledOutMicros + revertWindowMicros);
    Double switchDelayMillis =
        computeMillis(Math.max(releasedMicros, rolledOutMicros), getSwitchedMicros());
    Double conversionMillis = computeMillis(getConversionStartMicros(), getConversionEndMicros());
    Double contractMillis = null;
    if (outcome == ChangeOutcome.CONTRACTED) {
      long requestedMicros =
          getCommandTimes(CommandKind.CONTRACT, start.timeMicros(), endMicros).max().orElse(0);
      contractMillis =
          computeMillis(Math.max(getConversionEndMicros(), requestedMicros), getCompletionMicros());
    }
    Double waitMillis =
        switchDelayMillis == null || conversionMillis == null || contractMillis == null
            ? null
            : Math.round((switchDelayMillis + conversionMillis + contractMillis) * 1e3) / 1e3;
    return new Report.Change(
        start.format(),
        start.version(),
        outcome,
        switchDelayMillis,
        addEarlyStagingTime(conversionMillis),
        countConvertedRecords() + findEarlyStaging().map(StagedBatches::recordCount).orElse(0L),
        contractMillis,
        addEarlyStagingTime(waitMillis),
        waitMillis,
        outcome == ChangeOutcome.ROLLED_BACK
            ? computeMillis(rollbackMicros, findReadmissionMicros(admissions))
            : null);
  }

  private @Nullable Double addEarlyStagingTime(@Nullable Double millis) {
    long stagingMicros =
        findEarlyStaging().map(batches -> batches.lastMicros() - batches.firstMicros()).orElse(0L);
    return millis == null ? null : (Math.round(millis * 1e3) + stagingMicros) / 1e3;
  }

  /** Returns when an old build was admitted or, if none tried, when the rollback was complete. */
  private long findReadmissionMicros(List<Admission> admissions) {
    long restartMicros =
        getCommandTimes(CommandKind.START, rollbackMicros, NEVER).findFirst().orElse(NEVER);
    return admissions.stream()
        .filter(
            admission ->
                !admission
                    .capabilities()
                    .getOrDefault(start.format(), List.of(start.version()))
                    .contains(start.version()))
        .mapToLong(Admission::timeMicros)
        .filter(micros -> rollbackMicros <= micros && micros < restartMicros)
        .min()
        .orElse(getCompletionMicros());
  }

  /** Counts in both directions, until a later change of the same format takes over the backfill. */
  private long countConvertedRecords() {
    long firstEpoch = findSwitch().map(EpochSummary::epoch).orElse(NEVER);
    long limitEpoch =
        findEpoch(0, versions -> versions.writeVersion() > start.version())
            .map(EpochSummary::epoch)
            .orElse(NEVER);
    return epochs.stream()
        .filter(epoch -> firstEpoch <= epoch.epoch() && epoch.epoch() < limitEpoch)
        .mapToLong(
            epoch ->
                epoch.convertedCounts().getOrDefault(start.format(), 0L)
                    + Optional.ofNullable(epoch.stagedBatches().get(start.format()))
                        .map(StagedBatches::recordCount)
                        .orElse(0L))
        .sum();
  }

  private long getCompletionMicros() {
    if (epochs.isEmpty()) {
      return endMicros;
    }
    long lastEpoch = epochs.get(epochs.size() - 1).epoch();
    return findPhaseMicros(phase -> phase.completedEpoch() >= lastEpoch);
  }

  private long getSwitchedMicros() {
    return findSwitch()
        .map(epoch -> Math.max(epoch.firstAdoptedMicros(), epoch.lastAdoptedMicros()))
        .orElse(NEVER);
  }

  private boolean isRepeatedBy(Event.CommandIssued command) {
    return command.format().equals(start.format())
        && command.version() == start.version()
        && (outcome != ChangeOutcome.ROLLED_BACK || command.timeMicros() < endMicros);
  }

  private boolean isExpanded(Event.Versions versions) {
    return versions.liveVersions().contains(start.version());
  }

  private boolean isContracted(Event.Versions versions) {
    return versions.liveVersions().get(0) >= start.version();
  }

  private Optional<EpochSummary> findSwitch() {
    return findEpoch(0, versions -> versions.writeVersion() >= start.version());
  }

  private Optional<EpochSummary> findEpoch(long minimumEpoch, Predicate<Event.Versions> condition) {
    return epochs.stream()
        .filter(
            epoch -> {
              Event.Versions versions = epoch.formats().get(start.format());
              return epoch.epoch() >= minimumEpoch && versions != null && condition.test(versions);
            })
        .findFirst();
  }

  private long findPhaseMicros(Predicate<Event.PhaseObserved> condition) {
    return phases.stream().filter(condition).mapToLong(Event::timeMicros).findFirst().orElse(NEVER);
  }

  private LongStream getCommandTimes(CommandKind kind, long fromMicros, long toMicros) {
    return commands.stream()
        .filter(command -> command.kind() == kind)
        .mapToLong(Event::timeMicros)
        .filter(micros -> fromMicros <= micros && micros < toMicros);
  }

  private static long getCommitMicros(Optional<EpochSummary> epoch) {
    return epoch.map(EpochSummary::firstAdoptedMicros).orElse(NEVER);
  }

  private static @Nullable Double computeMillis(long fromMicros, long toMicros) {
    return fromMicros == NEVER || toMicros == NEVER
        ? null
        : Math.max(0, toMicros - fromMicros) / 1e3;
  }
}
