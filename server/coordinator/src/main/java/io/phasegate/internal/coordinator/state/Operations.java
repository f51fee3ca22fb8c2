package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.internal.protocol.Change;
import io.phasegate.protocol.ColumnChange;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Creates operations and computes their effect on a state. */
public final class Operations {
  private Operations() {}

  /** Returns whether {@code operation} needs confirmation and is blocked by verdicts. */
  public static boolean isForward(Operation operation) {
    return switch (operation.getKind()) {
      case EXPAND, SWITCH, SEAL, CONTRACT, FINALIZE_UPGRADE -> true;
      default -> false;
    };
  }

  /** Returns whether the forward or rollback {@code operation} belongs to a format's change. */
  public static boolean hasChange(Operation operation) {
    return operation.getKind() != Operation.Kind.FINALIZE_UPGRADE;
  }

  static Operation createOperation(Operation.Kind kind, Change change, int version) {
    return Operation.newBuilder()
        .setKind(kind)
        .setFormat(change.getFormat())
        .setVersion(version)
        .setChangeId(change.getId())
        .build();
  }

  /** Returns {@code state} with the version changes of {@code operations}, and the same epoch. */
  static FleetState.Builder applyOperations(FleetState state, List<Operation> operations) {
    FleetState.Builder next = state.toBuilder();
    for (Operation operation : operations) {
      if (!hasChange(operation)) {
        next.setClusterVersion(operation.getVersion());
        continue;
      }
      FormatState.Builder format = next.getFormatsOrThrow(operation.getFormat()).toBuilder();
      Set<Integer> liveVersions = new TreeSet<>(format.getLiveVersionsList());
      switch (operation.getKind()) {
        case EXPAND -> liveVersions.add(operation.getVersion());
        case SWITCH, ROLLBACK_SWITCH -> format.setWriteVersion(operation.getVersion());
        case SEAL -> format.setSealed(true).addAllSealingBuilds(operation.getSealingBuildsList());
        case CONTRACT -> {
          liveVersions.remove(operation.getVersion());
          format.clearSealed().clearSealingBuilds();
        }
        case ROLLBACK_CONTRACT -> liveVersions.remove(operation.getVersion());
        default ->
            throw new IllegalArgumentException("kind=" + operation.getKind() + " has no version");
      }
      if (!liveVersions.contains(format.getWriteVersion())) {
        throw new IllegalStateException(
            "writeVersion=%d of format=%s is not in liveVersions=%s"
                .formatted(format.getWriteVersion(), operation.getFormat(), liveVersions));
      }
      format.clearLiveVersions().addAllLiveVersions(liveVersions);
      ConverterRules.updatePins(format, operation);
      if (operation.getKind() == Operation.Kind.CONTRACT
          || operation.getKind() == Operation.Kind.ROLLBACK_CONTRACT) {
        List<ColumnChange> columnChanges =
            format.getColumnChangesList().stream()
                .filter(change -> change.getVersion() != operation.getVersion())
                .toList();
        format.clearColumnChanges().addAllColumnChanges(columnChanges);
      }
      next.putFormats(operation.getFormat(), format.build());
    }
    return next;
  }
}
