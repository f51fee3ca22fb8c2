package io.phasegate.internal.coordinator.state;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.protocol.RegisterRequest;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.spi.LayoutComparison;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.UnregisteredProcess;
import io.phasegate.protocol.VersionLayout;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Admits processes, and registers the formats and cache bindings that they introduce. */
public final class Admission {
  private static final int MAX_FORMAT_COUNT = 4096;
  private static final int MAX_BINDING_COUNT = 4096;

  private final LogEncoding encoding;
  private final FleetStepProgress steps;
  private final MemberRegistry members;
  private final VersionRegistry versions;
  private final ChangeRegistry changes;
  private final AuditLog auditLog;

  Admission(
      LogEncoding encoding,
      FleetStepProgress steps,
      MemberRegistry members,
      VersionRegistry versions,
      ChangeRegistry changes,
      AuditLog auditLog) {
    this.changes = changes;
    this.encoding = encoding;
    this.steps = steps;
    this.members = members;
    this.versions = versions;
    this.auditLog = auditLog;
  }

  /** Returns the NOT_ADMITTED or FINGERPRINT_MISMATCH refusal that {@code build} would get now. */
  public Optional<PhasegateException> findRefusal(ServiceBuild build) {
    FleetState state = steps.getStateForBuild(build.getCapabilitiesList());
    Optional<String> layoutConflict = findLayoutConflict(build);
    if (layoutConflict.isPresent()
        && FenceRules.findMissingCodec(state, build.getCapabilitiesList()).isEmpty()) {
      return Optional.of(
          new PhasegateException(ErrorCode.FINGERPRINT_MISMATCH, layoutConflict.get()));
    }
    return FenceRules.findIncompatibility(state, build.getCapabilitiesList())
        .or(
            () ->
                build.getCapabilitiesList().stream()
                    .flatMap(
                        capability -> SqlTableRules.findUnreadyVersion(state, capability).stream())
                    .findFirst())
        .or(() -> ConverterRules.findChainConflict(build, state, members, versions, encoding))
        .or(
            () ->
                encoding.isBeforeRelease4()
                    ? Optional.empty()
                    : new DeclarationRules(members, versions).findMissingDeclaration(build, state))
        .map(reason -> new PhasegateException(ErrorCode.NOT_ADMITTED, reason));
  }

  /** Returns a refusal that only the leader makes, before it logs a command with {@code build}. */
  public Optional<PhasegateException> findLeaderRefusal(ServiceBuild build) {
    return ConverterRules.findRoundTripConflict(steps.getCommittedState(), members, build)
        .filter(reason -> findRefusal(build).isEmpty())
        .map(reason -> new PhasegateException(ErrorCode.NOT_ADMITTED, reason));
  }

  /** An operator's description of a build may lack its range, which only a registration needs. */
  public Optional<PhasegateException> findClusterVersionRefusal(ServiceBuild build) {
    return build.hasClusterVersions()
        ? ClusterVersions.findRefusal(steps.getCommittedState(), build.getClusterVersions())
        : Optional.empty();
  }

  void registerMember(RegisterRequest request, long timeMillis) {
    MemberIdentity identity = request.getIdentity();
    ServiceBuild build = Builds.createBuild(identity, request.getCapabilitiesList());
    Optional<Member> existingMember = members.findMember(identity.getSessionId());
    if (members.isDeregistered(identity.getSessionId())
        || existingMember.filter(member -> !member.build().equals(build)).isPresent()) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "sessionId=%x has deregistered or belongs to another build"
              .formatted(identity.getSessionId()));
    }
    Optional<PhasegateException> refusal = findRefusal(build);
    if (refusal.isPresent()) {
      throw refusal.get();
    }
    members.checkCapacity(build);
    registerDefinitions(request, timeMillis);
    if (!encoding.isBeforeRelease4()) {
      members
          .getSqlServices()
          .recordRegistration(identity.getService(), request.getHasDataSource());
    }
    if (existingMember.isEmpty()) {
      cancelUnsupportedProposal(build);
      reserveVersions(build);
      countAdmission(build);
      members.registerMember(identity, request.getKind(), build);
    }
  }

  /** Registers the formats and versions of a build that is about to run, or throws its refusal. */
  void registerBuild(ServiceBuild build, long timeMillis) {
    FleetState state = steps.getStateForBuild(build.getCapabilitiesList());
    // The changes that this command starts will make the columns of a SQL table ready.
    List<FormatCapability> checkedCapabilities =
        build.getCapabilitiesList().stream()
            .filter(
                capability ->
                    !capability.getSqlTable()
                        || SqlTableRules.findConflict(state, capability).isPresent())
            .toList();
    Optional<PhasegateException> refusal =
        findClusterVersionRefusal(build)
            .or(
                () ->
                    findRefusal(
                        build.toBuilder()
                            .clearCapabilities()
                            .addAllCapabilities(checkedCapabilities)
                            .build()));
    if (refusal.isPresent()) {
      throw refusal.get();
    }
    members.checkCapacity(build);
    registerDefinitions(
        RegisterRequest.newBuilder().addAllCapabilities(build.getCapabilitiesList()).build(),
        timeMillis);
    cancelUnsupportedProposal(build);
    countAdmission(build);
  }

  /** Makes a member of a process that a shard admitted, so that steps and verdicts include it. */
  void importProcess(UnregisteredProcess process) {
    long sessionId = process.getIdentity().getSessionId();
    if (members.findMember(sessionId).isEmpty() && !members.isDeregistered(sessionId)) {
      ServiceBuild build = Builds.createBuild(process.getIdentity(), process.getCapabilitiesList());
      cancelUnsupportedProposal(build);
      reserveVersions(build);
      countAdmission(build);
      members.importMember(process.getIdentity(), build);
      FleetState state = steps.getStateForBuild(build.getCapabilitiesList());
      if (!state.equals(steps.getCommittedState())) {
        commitRegistration(state.toBuilder());
      }
    }
  }

  /** Commits epoch 1, because a shard serves nothing until it has a fence. */
  void commitInitialState() {
    if (steps.getCommittedEpoch() == 0) {
      commitRegistration(FleetState.newBuilder());
    }
  }

  private void cancelUnsupportedProposal(ServiceBuild build) {
    if (steps
        .findProposal()
        .flatMap(
            proposal ->
                FenceRules.findIncompatibility(proposal.getState(), build.getCapabilitiesList()))
        .isPresent()) {
      steps.cancelProposal();
    }
  }

  private Optional<String> findLayoutConflict(ServiceBuild build) {
    for (FormatCapability capability : build.getCapabilitiesList()) {
      for (VersionLayout layout : capability.getVersionsList()) {
        Optional<String> difference =
            versions
                .findRecord(capability.getFormat(), layout.getVersion())
                // A version that was restored from a fence of release 0.1 has no layout.
                .filter(record -> record.getLayout().getFingerprint() != 0)
                .flatMap(record -> LayoutComparison.findDifference(record.getLayout(), layout));
        if (difference.isPresent()) {
          return Optional.of(
              "build=%s changes the layout of version=%d of format=%s: %s"
                  .formatted(
                      build.getBuild(),
                      layout.getVersion(),
                      capability.getFormat(),
                      difference.get()));
        }
      }
    }
    return Optional.empty();
  }

  private void countAdmission(ServiceBuild build) {
    if (!encoding.isLegacy()) {
      versions.countAdmission(build);
    }
  }

  private void reserveVersions(ServiceBuild build) {
    build.getCapabilitiesList().forEach(this::reserveVersions);
  }

  private void reserveVersions(FormatCapability capability) {
    if (!encoding.isBeforeRelease4()) {
      new DeclarationRules(members, versions).recordReleasedChanges(capability);
    }
    capability
        .getVersionsList()
        .forEach(layout -> versions.reserveVersion(capability.getFormat(), layout));
  }

  private void registerDefinitions(RegisterRequest request, long timeMillis) {
    FleetState committedState = steps.getStateForBuild(request.getCapabilitiesList());
    List<FormatCapability> newFormats =
        request.getCapabilitiesList().stream()
            .filter(capability -> !committedState.containsFormats(capability.getFormat()))
            .toList();
    List<CacheBinding> newBindings =
        request.getCacheBindingsList().stream()
            .filter(binding -> !isBindingRegistered(binding))
            .map(
                binding -> binding.toBuilder().setFirstEpoch(committedState.getEpoch() + 1).build())
            .distinct()
            .toList();

    Limits.checkSize(
        "formatCount",
        (long) committedState.getFormatsCount() + newFormats.size(),
        MAX_FORMAT_COUNT);
    Limits.checkSize(
        "cacheBindingCount",
        (long) committedState.getCacheBindingsCount() + newBindings.size(),
        MAX_BINDING_COUNT);
    FleetState.Builder state = committedState.toBuilder();
    for (CacheBinding binding : newBindings) {
      state.getCacheBindingsList().forEach(other -> checkDisjointKeys(binding, other));
      state.getRemovedCacheBindingsList().forEach(other -> checkDisjointKeys(binding, other));
      state.addCacheBindings(binding);
    }
    for (FormatCapability capability : newFormats) {
      int version = capability.getVersions(0).getVersion();
      state.putFormats(
          capability.getFormat(),
          FormatState.newBuilder()
              .addLiveVersions(version)
              .setWriteVersion(version)
              .setSqlTable(capability.getSqlTable())
              .build());
    }
    request.getCapabilitiesList().forEach(capability -> registerVersions(state, capability));
    if (state.build().equals(steps.getCommittedState())) {
      return;
    }
    commitRegistration(state);
    newFormats.forEach(capability -> recordFirstVersion(capability, timeMillis));
    for (CacheBinding binding : newBindings) {
      auditLog.appendEntry(
          timeMillis,
          binding.getCacheFormat(),
          "registered a cache binding to tableFormat=%s with keyPrefix=\"%s\""
              .formatted(binding.getTableFormat(), binding.getKeyPrefix()));
    }
  }

  /** Puts fingerprints into the state, against which shards check a start during an outage. */
  private void registerVersions(FleetState.Builder state, FormatCapability capability) {
    if (capability.getIdentityScheme() != 0) {
      String format = capability.getFormat();
      reserveVersions(capability);
      state.putFormats(
          format,
          ConverterRules.registerVersions(
              steps.getCommittedState(),
              state.getFormatsOrThrow(format),
              capability,
              versions,
              changes.isRollingBack(format)));
      if (!encoding.isLegacy()) {
        state.putFormats(
            format,
            ConverterRules.markAbandonedVersions(state.getFormatsOrThrow(format), capability));
      }
    }
  }

  /** Refuses bindings that could map two rows to one entry, because a hit would return either. */
  private static void checkDisjointKeys(CacheBinding binding, CacheBinding other) {
    String prefix = binding.getKeyPrefix();
    String otherPrefix = other.getKeyPrefix();
    if (binding.getCacheFormat().equals(other.getCacheFormat())
        && (prefix.startsWith(otherPrefix) || otherPrefix.startsWith(prefix))) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "keyPrefix=\"%s\" overlaps keyPrefix=\"%s\" in cacheFormat=%s; neither may start with the other"
              .formatted(prefix, otherPrefix, binding.getCacheFormat()));
    }
  }

  private void recordFirstVersion(FormatCapability capability, long timeMillis) {
    String format = capability.getFormat();
    int version = capability.getVersions(0).getVersion();
    versions.addVersion(format, capability.getVersions(0), steps.getCommittedEpoch());
    versions.switchVersion(
        format, steps.getFormatState(format), version, steps.getCommittedEpoch());
    auditLog.appendEntry(timeMillis, format, "registered at version=" + version);
  }

  private boolean isBindingRegistered(CacheBinding binding) {
    FleetState state = steps.getCommittedState();
    return Stream.concat(
            state.getCacheBindingsList().stream(), state.getRemovedCacheBindingsList().stream())
        .anyMatch(
            other ->
                other.getTableFormat().equals(binding.getTableFormat())
                    && other.getCacheFormat().equals(binding.getCacheFormat())
                    && other.getKeyPrefix().equals(binding.getKeyPrefix()));
  }

  private void commitRegistration(FleetState.Builder state) {
    steps.commitState(
        state, List.of(Operation.newBuilder().setKind(Operation.Kind.REGISTER).build()));
  }
}
