package io.phasegate.core.store;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.spi.BuildCompatibility;
import io.phasegate.internal.spi.Generations;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.ConfirmProposalRequest;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.ResumeShardRequest;
import io.phasegate.protocol.ShardControlState;
import io.phasegate.protocol.UnregisteredProcess;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The checks and control state transitions that a shard applies atomically with each operation. */
public final class FenceRules {
  private static final int MAX_UNREGISTERED_PROCESS_COUNT = 20_000;

  /** No step could complete if a shard's unregistered processes did not fit into one response. */
  private static final int MAX_CONTROL_STATE_BYTES = Limits.MAX_FRAME_BYTES / 2;

  private FenceRules() {}

  /** Throws STALE_EPOCH, with the fence attached, if the request's epoch is below {@code fence}. */
  public static void checkEpoch(FleetState fence, RequestHeader header) {
    ClusterIdentities.checkStore(fence, header.getClusterId());
    if (header.getEpoch() < fence.getEpoch()) {
      throw createRefusal(
          ErrorCode.STALE_EPOCH,
          fence,
          "epoch="
              + header.getEpoch()
              + " of sessionId="
              + Long.toHexString(header.getSessionId())
              + " is below minimumEpoch="
              + fence.getEpoch());
    }
  }

  /**
   * Throws STALE_EPOCH if the request's epoch is one that a restore has lost, even if it is above
   * {@code fence}. Release 0.4.0 lacks this rule, so no replica may apply it to a logged command.
   */
  public static void checkLineage(FleetState fence, RequestHeader header) {
    if (header.getLineageId() != 0
        && header.getEpoch() >= fence.getEpoch()
        && Generations.areDifferentLineages(
            header.getLineageId(), Generations.getLineageId(fence))) {
      throw createRefusal(
          ErrorCode.STALE_EPOCH,
          fence,
          "epoch=%d of sessionId=%x precedes the restore of the cluster to minimumEpoch=%d"
              .formatted(header.getEpoch(), header.getSessionId(), fence.getEpoch()));
    }
  }

  /** Throws unless {@code fence} permits the request to store a record of {@code version}. */
  public static void checkWrite(
      FleetState fence, RequestHeader header, String format, int version) {
    checkEpoch(fence, header);
    FormatState state = fence.getFormatsMap().get(format);
    if (header.getEpoch() > fence.getEpoch()) {
      if (state == null || !state.getLiveVersionsList().contains(version)) {
        throw createRefusal(
            ErrorCode.LAGGING,
            fence,
            "version="
                + version
                + " of format="
                + format
                + " at epoch="
                + header.getEpoch()
                + " is not live at minimumEpoch="
                + fence.getEpoch());
      }
    } else if (state == null) {
      throw createRefusal(
          ErrorCode.UNKNOWN_FORMAT,
          fence,
          "format=" + format + " is not registered at epoch=" + fence.getEpoch());
    } else if (version != state.getWriteVersion()) {
      throw createRefusal(
          ErrorCode.WRONG_VERSION,
          fence,
          "version="
              + version
              + " of format="
              + format
              + " is not writeVersion="
              + state.getWriteVersion()
              + " at epoch="
              + fence.getEpoch());
    }
  }

  /** Throws UNREADABLE_VERSION unless the caller of a read decodes {@code version}. */
  public static void checkReadable(String format, int version, List<Integer> readableVersions) {
    if (!readableVersions.contains(version)) {
      throw new PhasegateException(
          ErrorCode.UNREADABLE_VERSION,
          "a record of format="
              + format
              + " has version="
              + version
              + ", which is not in readableVersions="
              + readableVersions);
    }
  }

  /** Returns the NOT_ADMITTED refusal of a process that cannot run in {@code state}. */
  public static Optional<PhasegateException> findRefusal(
      FleetState state, MemberIdentity identity, List<FormatCapability> capabilities) {
    return ClusterVersions.findRefusal(state, identity.getClusterVersions())
        .or(
            () ->
                findIncompatibility(state, capabilities)
                    .map(reason -> new PhasegateException(ErrorCode.NOT_ADMITTED, reason)));
  }

  /** Returns why a build with {@code capabilities} cannot run in {@code state}, if it cannot. */
  public static Optional<String> findIncompatibility(
      FleetState state, List<FormatCapability> capabilities) {
    return capabilities.stream()
        .flatMap(capability -> SqlTableRules.findIncompatibility(state, capability).stream())
        .findFirst()
        .or(() -> findMissingCodec(state, capabilities))
        .or(
            () ->
                capabilities.stream()
                    .flatMap(
                        capability ->
                            BuildCompatibility.findConflict(
                                state.getFormatsOrDefault(
                                    capability.getFormat(), FormatState.getDefaultInstance()),
                                capability)
                                .stream())
                    .findFirst());
  }

  /** Names a live version of {@code state} for which {@code capabilities} have no codec. */
  public static Optional<String> findMissingCodec(
      FleetState state, List<FormatCapability> capabilities) {
    for (FormatCapability capability : capabilities) {
      FormatState format =
          state.getFormatsOrDefault(capability.getFormat(), FormatState.getDefaultInstance());
      for (int version : format.getLiveVersionsList()) {
        if (!capability.getSqlTable()
            && capability.getVersionsList().stream()
                .noneMatch(layout -> layout.getVersion() == version)) {
          return Optional.of(
              "the build has no codec for version="
                  + version
                  + " of format="
                  + capability.getFormat()
                  + ", which is live at epoch="
                  + state.getEpoch());
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Returns {@code control} with its fence raised to {@code state}, unless it is already as high.
   */
  public static ShardControlState raiseFence(ShardControlState control, FleetState state) {
    ClusterIdentities.checkStore(control.getFence(), state.getCluster().getId());
    if (state.getEpoch() <= control.getFence().getEpoch()) {
      return control;
    }
    ShardControlState.Builder next = control.toBuilder().setFence(state);
    if (control.getConfirmedState().getEpoch() <= state.getEpoch()) {
      next.clearConfirmedState();
    }
    return next.build();
  }

  /** Raises the fence, and the sequence floor to that of the request's generation. */
  public static ShardControlState resumeShard(
      ShardControlState control, ResumeShardRequest request) {
    long revisionFloor =
        request.getRevisionOffset() == 0
            ? 0
            : Generations.getSequenceFloor(request.getFence().getEpoch())
                + request.getRevisionOffset();
    return raiseFence(control, request.getFence()).toBuilder()
        .clearSuspended()
        .setRevisionFloor(Math.max(control.getRevisionFloor(), revisionFloor))
        .setRecoveryId(request.getRecoveryId())
        .setSequenceFloor(
            Math.max(
                control.getSequenceFloor(),
                Generations.getSequenceFloor(request.getFence().getEpoch())))
        .build();
  }

  /**
   * Removes the released processes and records the proposal, so that later admissions need its
   * codecs. The shard has confirmed only if the result has no unregistered process.
   */
  public static ShardControlState confirmProposal(
      ShardControlState control, ConfirmProposalRequest request) {
    ClusterIdentities.checkStore(
        control.getFence(), request.getProposedState().getCluster().getId());
    ShardControlState.Builder next = removeProcesses(control, request.getReleasedSessionIdsList());
    if (request.getProposalId() >= control.getProposalId()) {
      next.setProposalId(request.getProposalId()).clearConfirmedState();
      if (request.getProposedState().getEpoch() > control.getFence().getEpoch()) {
        next.setConfirmedState(request.getProposedState());
      }
    }
    return next.build();
  }

  /**
   * Records {@code process} as unregistered. Throws NOT_ADMITTED unless it is compatible with the
   * fence and the confirmed proposal, UNKNOWN_FORMAT if the fence lacks one of its formats or
   * versions, and LIMIT_EXCEEDED if the state would be too large.
   */
  public static ShardControlState admitProcess(
      ShardControlState control, UnregisteredProcess process) {
    FleetState fence = control.getFence();
    for (FormatCapability capability : process.getCapabilitiesList()) {
      if (!fence.containsFormats(capability.getFormat())) {
        throw createRefusal(
            ErrorCode.UNKNOWN_FORMAT,
            fence,
            "format=" + capability.getFormat() + " can only be registered by the coordinator");
      }
    }
    for (FleetState state : List.of(fence, control.getConfirmedState())) {
      Optional<PhasegateException> refusal =
          findRefusal(state, process.getIdentity(), process.getCapabilitiesList());
      if (refusal.isPresent()) {
        throw new PhasegateException(
            refusal.get().getFailure().toBuilder().setFence(fence).build());
      }
    }
    for (FormatCapability capability : process.getCapabilitiesList()) {
      Optional<Integer> version =
          BuildCompatibility.findUnregisteredVersion(
              fence.getFormatsOrThrow(capability.getFormat()), capability);
      if (version.isPresent()) {
        throw createRefusal(
            ErrorCode.UNKNOWN_FORMAT,
            fence,
            "version=%d of format=%s can only be registered by the coordinator"
                .formatted(version.get(), capability.getFormat()));
      }
    }
    ShardControlState next =
        removeProcesses(control, List.of(process.getIdentity().getSessionId()))
            .addUnregisteredProcesses(process)
            .build();
    Limits.checkSize(
        "unregisteredProcessCount",
        next.getUnregisteredProcessesCount(),
        MAX_UNREGISTERED_PROCESS_COUNT);
    Limits.checkSize("controlStateBytes", next.getSerializedSize(), MAX_CONTROL_STATE_BYTES);
    return next;
  }

  private static ShardControlState.Builder removeProcesses(
      ShardControlState control, List<Long> sessionIds) {
    Set<Long> removedIds = Set.copyOf(sessionIds);
    return control.toBuilder()
        .clearUnregisteredProcesses()
        .addAllUnregisteredProcesses(
            control.getUnregisteredProcessesList().stream()
                .filter(process -> !removedIds.contains(process.getIdentity().getSessionId()))
                .toList());
  }

  private static PhasegateException createRefusal(
      ErrorCode code, FleetState fence, String message) {
    return new PhasegateException(
        Failure.newBuilder().setCode(code).setMessage(message).setFence(fence).build());
  }
}
