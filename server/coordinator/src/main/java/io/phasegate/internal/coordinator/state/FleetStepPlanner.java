package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.coordinator.backfill.BackfillState;
import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.internal.coordinator.log.VersionRecord;
import io.phasegate.internal.membership.ChangePhases;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.spi.StagingRules;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.StagingTarget;
import io.phasegate.protocol.VersionLayout;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Decides which forward operations have their preconditions met. Changes nothing. */
public final class FleetStepPlanner {
  private final LogEncoding encoding;
  private final FleetStepProgress steps;
  private final MemberRegistry members;
  private final VersionRegistry versions;
  private final ChangeRegistry changes;
  private final ContractDelays contractDelays;
  private final BackfillState backfill;
  private final ClusterUpgrade upgrade;

  FleetStepPlanner(
      LogEncoding encoding,
      ContractDelays contractDelays,
      FleetStepProgress steps,
      MemberRegistry members,
      VersionRegistry versions,
      ChangeRegistry changes,
      BackfillState backfill,
      ClusterUpgrade upgrade) {
    this.upgrade = upgrade;
    this.backfill = backfill;
    this.encoding = encoding;
    this.steps = steps;
    this.members = members;
    this.versions = versions;
    this.changes = changes;
    this.contractDelays = contractDelays;
  }

  /** Returns the next step: at most one operation for each format, and none for a blocked one. */
  public List<Operation> planStep(long nowMillis) {
    return Stream.concat(
            changes.listChangingFormats().stream()
                .flatMap(format -> planFormat(format, nowMillis).stream()),
            upgrade.planFinalization().stream())
        .toList();
  }

  /** Returns the layout that an expand would pin, preferring that of the running builds. */
  public Optional<VersionLayout> findTargetLayout(Change change) {
    if (steps.isSqlTable(change.getFormat())) {
      return Optional.of(VersionLayout.newBuilder().setVersion(change.getTargetVersion()).build());
    }
    return findLayout(members.getRunningBuilds(), change)
        .or(() -> findLayout(members.getRememberedBuilds(), change));
  }

  private static Optional<VersionLayout> findLayout(
      Collection<ServiceBuild> builds, Change change) {
    // The minimum does not depend on the order of the builds, which differs after a snapshot.
    return builds.stream()
        .flatMap(
            build ->
                Builds.findLayout(build, change.getFormat(), change.getTargetVersion()).stream())
        .min(Comparator.comparingLong(VersionLayout::getFingerprint));
  }

  private Optional<Operation> planFormat(String format, long nowMillis) {
    List<Change> chain = changes.listUnfinishedChanges(format);
    if (changes.isRollingBack(format) || chain.stream().anyMatch(ChangePhases::isFullyPaused)) {
      return Optional.empty();
    }
    return chain.stream().flatMap(change -> planChange(change, nowMillis).stream()).findFirst();
  }

  private Optional<Operation> planChange(Change change, long nowMillis) {
    if (steps.hasIncompleteOperation(change)) {
      // The phase is PENDING until the expand is complete.
      return change.getPhase() == Phase.PENDING ? planSwitch(change) : Optional.empty();
    }
    if (change.getPhase() == Phase.PENDING && canExpand(change)) {
      return Optional.of(
          Operations.createOperation(Operation.Kind.EXPAND, change, change.getTargetVersion()));
    }
    if (change.getPhase() == Phase.EXPANDED) {
      return planSwitch(change);
    }
    if (change.getPhase() == Phase.MIGRATED && canContract(change, nowMillis)) {
      return planContract(change);
    }
    return Optional.empty();
  }

  /**
   * A staged copy has no residuals, so shards swap it in only after a seal has ruled out a
   * rollback. The contract then needs a count of zero like any other.
   */
  private Optional<Operation> planContract(Change change) {
    int version = change.getFromVersion();
    VersionRecord record = versions.getRecord(change.getFormat(), version);
    if (record.getDrained()) {
      return Optional.of(Operations.createOperation(Operation.Kind.CONTRACT, change, version));
    }
    return record.getStaged() && !steps.getFormatState(change.getFormat()).getSealed()
        ? Optional.of(createSeal(change))
        : Optional.empty();
  }

  private Operation createSeal(Change change) {
    Operation.Builder seal =
        Operations.createOperation(Operation.Kind.SEAL, change, change.getFromVersion())
            .toBuilder();
    if (ConverterRules.isStagedWithoutEvidence(steps.getCommittedState(), change.getFormat())) {
      seal.addAllSealingBuilds(new TreeSet<>(listBuildNames(change)));
    }
    return seal.build();
  }

  /**
   * Returns the conversion to stage before the switch of {@code format}. There is one if the format
   * has one change, whose backfill is not held, and the builds that have its version agree on the
   * converters.
   */
  public Optional<StagingTarget> findEarlyStagingTarget(String format) {
    List<Change> chain = changes.listUnfinishedChanges(format);
    if (chain.size() != 1 || steps.isSqlTable(format)) {
      return Optional.empty();
    }
    Change change = chain.get(0);
    return (change.getPhase() == Phase.PENDING || change.getPhase() == Phase.EXPANDED)
            && !change.getHoldsList().contains(Hold.BEFORE_BACKFILL)
            && ConverterRules.findDisagreeingBuilds(steps.getCommittedState(), members, change)
                .isEmpty()
        ? StagingRules.findTarget(
                change.getFromVersion(),
                change.getTargetVersion(),
                ConverterRules.listCommonConverters(steps.getCommittedState(), members, change))
            .map(target -> target.toBuilder().addAllBuilds(listBuildNames(change)).build())
        : Optional.empty();
  }

  private List<String> listBuildNames(Change change) {
    return members
        .streamBuilds(change.getFormat())
        .filter(
            build ->
                Builds.findLayout(build, change.getFormat(), change.getTargetVersion()).isPresent())
        .map(build -> StagingRules.formatBuild(build.getService(), build.getBuild()))
        .toList();
  }

  /** Returns the number of unconvertible records that keep a change of {@code apply} revertible. */
  public int countBlockingRecords(Change change) {
    return streamCheckedCapabilities(change).mapToInt(backfill::countCheckFailures).max().orElse(0);
  }

  /**
   * Returns whether a failed conversion in a client keeps a change of {@code apply} revertible. One
   * later scan suffices, because an expand needs builds with the same converters.
   */
  public boolean hasUncheckedFailure(Change change) {
    return streamCheckedCapabilities(change).anyMatch(backfill::hasUncheckedFailure)
        && listTargetCapabilities(change).stream().noneMatch(backfill::isCheckCurrent);
  }

  /** Returns whether a change of {@code apply} waits for the end of the check of its records. */
  public boolean isCheckRunning(Change change) {
    return backfill.isCheckRunning(listTargetCapabilities(change));
  }

  private List<FormatCapability> listTargetCapabilities(Change change) {
    return streamCheckedCapabilities(change)
        .filter(
            capability ->
                capability.getVersionsList().stream()
                    .anyMatch(layout -> layout.getVersion() == change.getTargetVersion()))
        .toList();
  }

  /** Returns the capabilities whose converters are checked, since they are ahead of the writers. */
  public List<FormatCapability> listCheckedCapabilities() {
    return members
        .streamBuilds()
        .flatMap(build -> build.getCapabilitiesList().stream())
        .filter(
            capability -> {
              FormatState format =
                  steps.getCommittedState().getFormatsMap().get(capability.getFormat());
              VersionLayout newest = capability.getVersions(capability.getVersionsCount() - 1);
              return format != null
                  && newest.hasConverter()
                  && newest.getVersion() > format.getWriteVersion()
                  && !changes.isRollingBack(capability.getFormat());
            })
        .toList();
  }

  /** Checks again for {@code change}, because the old builds have written behind the scans. */
  void restartChecks(Change change) {
    streamCheckedCapabilities(change).forEach(backfill::restartCheck);
  }

  /** Gives the checks that release 0.2 stored their present names, and their second scan. */
  void renameLegacyChecks() {
    members
        .streamBuilds()
        .flatMap(build -> build.getCapabilitiesList().stream())
        .forEach(capability -> backfill.copyCheck(keepNewestVersion(capability), capability));
    changes.listChangesInRevertWindow().stream()
        .filter(change -> !steps.isSqlTable(change.getFormat()))
        .forEach(this::restartChecks);
  }

  private Stream<FormatCapability> streamCheckedCapabilities(Change change) {
    return members
        .streamBuilds(change.getFormat())
        .flatMap(build -> build.getCapabilitiesList().stream())
        .filter(
            capability ->
                change.hasRevertWindow() && capability.getFormat().equals(change.getFormat()))
        .map(capability -> encoding.isLegacy() ? keepNewestVersion(capability) : capability);
  }

  /** Release 0.2 named a check after the newest converter alone. */
  private static FormatCapability keepNewestVersion(FormatCapability capability) {
    return capability.toBuilder()
        .clearVersions()
        .addVersions(capability.getVersions(capability.getVersionsCount() - 1))
        .build();
  }

  private boolean canExpand(Change change) {
    if (steps.isSqlTable(change.getFormat())) {
      return change.getColumnsReady()
          && !change.getHoldsList().contains(Hold.BEFORE_EXPAND)
          && steps.getNewestLiveVersion(change.getFormat()) == change.getFromVersion();
    }
    return !change.getHoldsList().contains(Hold.BEFORE_EXPAND)
        && findHeldPredecessor(change).isEmpty()
        && !isInRevertWindow(change)
        && countBlockingRecords(change) == 0
        && !hasUncheckedFailure(change)
        && !isCheckRunning(change)
        && !members.hasOldService(change)
        && findTargetLayout(change).isPresent()
        && ConverterRules.findDisagreeingBuilds(steps.getCommittedState(), members, change)
            .isEmpty();
  }

  /**
   * Returns an earlier change that is held before its expand, and that this one would supersede.
   */
  public Optional<Change> findHeldPredecessor(Change change) {
    return changes.listUnfinishedChanges(change.getFormat()).stream()
        .filter(
            other ->
                !encoding.isLegacy()
                    && other.getId() < change.getId()
                    && other.getPhase() == Phase.PENDING
                    && other.getHoldsList().contains(Hold.BEFORE_EXPAND))
        .findFirst();
  }

  /** An earlier change's running window counts, because expanding this version would end it. */
  private boolean isInRevertWindow(Change change) {
    return changes.listChangesInRevertWindow().stream()
        .filter(
            other ->
                other.getId() == change.getId()
                    || (other.getFormat().equals(change.getFormat())
                        && other.getId() < change.getId()
                        && other.getRevertWindow().getRunning()))
        .map(Change::getRevertWindow)
        .anyMatch(window -> window.getElapsedMillis() < window.getDurationMillis());
  }

  private Optional<Operation> planSwitch(Change change) {
    if (change.getHoldsList().contains(Hold.BEFORE_SWITCH)
        || (!steps.isSqlTable(change.getFormat())
            && !members.getReaders().listOldReaders(change).isEmpty())
        || steps.getFormatState(change.getFormat()).getWriteVersion() != change.getFromVersion()
        || !ConverterRules.findDisagreeingBuilds(steps.getCommittedState(), members, change)
            .isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        Operations.createOperation(Operation.Kind.SWITCH, change, change.getTargetVersion())
            .toBuilder()
            .addAllConverters(
                ConverterRules.listCommonConverters(steps.getCommittedState(), members, change))
            .build());
  }

  private boolean canContract(Change change, long nowMillis) {
    if (steps.isSqlTable(change.getFormat())
        && (!change.getPauseReason().isEmpty()
            || change.getRevertWindow().getElapsedMillis()
                < change.getRevertWindow().getDurationMillis()
            || members.hasOldService(change))) {
      return false;
    }
    return !change.getHoldsList().contains(Hold.BEFORE_CONTRACT)
        && contractDelays.getRemainingMillis(change, nowMillis) == 0
        && steps.getFormatState(change.getFormat()).getLiveVersions(0) == change.getFromVersion();
  }
}
