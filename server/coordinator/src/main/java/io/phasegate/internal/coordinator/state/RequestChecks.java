package io.phasegate.internal.coordinator.state;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.store.QueueRules;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.EvictMembers;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.protocol.MemberKind;
import io.phasegate.internal.protocol.NodePlacement;
import io.phasegate.internal.protocol.RegisterRequest;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.protocol.StartChange;
import io.phasegate.internal.spi.RecordPasses;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.RecordPass;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.VersionLayout;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Refuses malformed requests before they reach the log. */
public final class RequestChecks {
  private static final int MAX_REQUEST_BYTES = 1 << 20;
  private static final int MAX_NAME_LENGTH = 256;
  private static final int MAX_COMMAND_BYTES = 4096;

  private RequestChecks() {}

  public static void checkRegistration(RegisterRequest request) {
    Limits.checkSize("registrationBytes", request.getSerializedSize(), MAX_REQUEST_BYTES);
    MemberIdentity identity = request.getIdentity();
    checkArgument(identity.getSessionId() != 0, "sessionId=0 must be non-zero");
    checkName("host", identity.getHost());
    checkArgument(
        identity.getProbePort() > 0 && identity.getProbePort() <= 65535,
        "probePort=" + identity.getProbePort() + " must be from 1 to 65535");
    Limits.checkSize("closedPort", Integer.toUnsignedLong(identity.getClosedPort()), 65535);
    Limits.checkSize(
        "verificationPort", Integer.toUnsignedLong(identity.getVerificationPort()), 65535);
    Limits.checkSize("instanceLength", identity.getInstance().length(), MAX_NAME_LENGTH);
    checkArgument(
        request.getKind() == MemberKind.APPLICATION || request.getKind() == MemberKind.NODE,
        "kind=" + request.getKindValue() + " must be APPLICATION or NODE");
    checkBuild(Builds.createBuild(identity, request.getCapabilitiesList()));
    for (CacheBinding binding : request.getCacheBindingsList()) {
      checkName("tableFormat", binding.getTableFormat());
      checkName("cacheFormat", binding.getCacheFormat());
      Limits.checkSize("keyPrefixLength", binding.getKeyPrefix().length(), MAX_NAME_LENGTH);
    }
  }

  public static void checkBuild(ServiceBuild build) {
    checkName("service", build.getService());
    Limits.checkSize("buildLength", build.getBuild().length(), MAX_NAME_LENGTH);
    Set<String> formats = new HashSet<>();
    for (FormatCapability capability : build.getCapabilitiesList()) {
      String format = capability.getFormat();
      checkName("format", format);
      checkArgument(formats.add(format), "format=" + format + " is declared twice");
      List<Integer> versions =
          capability.getVersionsList().stream().map(VersionLayout::getVersion).toList();
      checkArgument(
          !versions.isEmpty()
              && versions.get(0) > 0
              && versions.equals(List.copyOf(new TreeSet<>(versions))),
          "versions="
              + versions
              + " of format="
              + format
              + " must be non-empty, positive and ascending");
      if (capability.getSqlTable()) {
        SqlTableRules.checkCapability(capability);
      }
    }
  }

  public static void checkCommand(AdminCommand command) {
    Limits.checkSize(
        "commandBytes",
        command.getSerializedSize(),
        command.hasRecordBuild()
                || command.hasRecordReader()
                || command.hasApply()
                || command.hasAddNodes()
                || command.hasDrainNodes()
            ? MAX_REQUEST_BYTES
            : MAX_COMMAND_BYTES);
    Limits.checkSize("operatorLength", command.getOperator().length(), MAX_NAME_LENGTH);
    switch (command.getActionCase()) {
      case START -> {
        StartChange start = command.getStart();
        checkArgument(
            start.getHoldsList().stream()
                .noneMatch(hold -> hold == Hold.HOLD_UNSPECIFIED || hold == Hold.UNRECOGNIZED),
            "holds=" + start.getHoldsValueList() + " has an unknown value");
        checkNotNegative("contractDelayMillis", start.getContractDelayMillis());
      }
      case THROTTLE ->
          checkNotNegative("maxRecordsPerSecond", command.getThrottle().getMaxRecordsPerSecond());
      case EVICT -> {
        EvictMembers evict = command.getEvict();
        checkArgument(
            evict.getSessionId() != 0
                || !evict.getInstance().isEmpty()
                || !evict.getHost().isEmpty(),
            "evict needs a sessionId, an instance or a host");
      }
      case APPLY -> {
        checkBuild(command.getApply().getBuild());
        checkNotNegative("revertWindowMillis", command.getApply().getRevertWindowMillis());
      }
      case CONFIGURE_JOB -> {
        RecordPass job = command.getConfigureJob();
        RecordPasses.checkJobName(job.getName());
        checkArgument(
            job.getKind() == RecordPass.Kind.JOB, "kind=" + job.getKindValue() + " must be JOB");
        checkNotNegative("maxRecordsPerSecond", job.getMaxRecordsPerSecond());
      }
      case RECORD_BUILD -> checkBuild(command.getRecordBuild());
      case RECORD_READER -> checkBuild(command.getRecordReader());
      case REMOVE_FORMAT -> checkName("format", command.getRemoveFormat());
      case REMOVE_QUEUE -> {
        checkName("format", command.getRemoveQueue().getFormat());
        QueueRules.checkName("queue", command.getRemoveQueue().getQueue());
      }
      case REMOVE_CACHE_BINDING ->
          checkName("cacheFormat", command.getRemoveCacheBinding().getFormat());
      case REPLACE_CACHE_REPLICA -> checkAddress(command.getReplaceCacheReplica().getAddress());
      case ADD_NODES -> {
        for (NodePlacement node : command.getAddNodes().getNodesList()) {
          checkName("nodeId", node.getId());
          checkAddress(node.getAddress());
          checkArgument(
              node.getStore() != StoreKind.UNRECOGNIZED,
              "store=" + node.getStoreValue() + " is unknown");
        }
      }
      case ACTION_NOT_SET ->
          throw new PhasegateException(
              ErrorCode.INVALID_ARGUMENT, "the command has no known action");
      default -> {}
    }
  }

  private static void checkAddress(String address) {
    try {
      Address.parse(address);
    } catch (IllegalArgumentException e) {
      throw new PhasegateException(ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
    }
  }

  private static void checkNotNegative(String parameter, long value) {
    checkArgument(value >= 0, parameter + "=" + value + " must not be negative");
  }

  private static void checkName(String parameter, String name) {
    checkArgument(!name.isEmpty(), parameter + " is empty");
    Limits.checkSize(parameter + "Length", name.length(), MAX_NAME_LENGTH);
  }

  private static void checkArgument(boolean condition, String message) {
    if (!condition) {
      throw new PhasegateException(ErrorCode.INVALID_ARGUMENT, message);
    }
  }
}
