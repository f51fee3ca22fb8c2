package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.FleetState;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Gives the cache entries of one table format new keys. It takes two steps, so that writers
 * invalidate the old keys until no reader uses them.
 */
final class KeyRenewal {
  private KeyRenewal() {}

  static void suspendPrefixes(
      FleetStepProgress steps, AuditLog auditLog, String tableFormat, long timeMillis) {
    FleetState committed = steps.getCommittedState();
    Set<String> prefixes = new TreeSet<>(committed.getSuspendedPrefixesList());
    committed.getCacheBindingsList().stream()
        .filter(binding -> binding.getTableFormat().equals(tableFormat))
        .map(CacheBinding::getKeyPrefix)
        .forEach(prefixes::add);
    if (prefixes.size() > committed.getSuspendedPrefixesCount()) {
      commitState(
          steps, committed.toBuilder().clearSuspendedPrefixes().addAllSuspendedPrefixes(prefixes));
      auditLog.appendEntry(
          timeMillis, "", "table=%s was altered; dropped its cache entries".formatted(tableFormat));
    }
  }

  /** Renews the keys of the prefixes whose suspension is complete. */
  static void resumePrefixesIfDue(FleetStepProgress steps) {
    FleetState committed = steps.getCommittedState();
    FleetState completed = steps.getCompletedState();
    FleetState.Builder next = committed.toBuilder().clearSuspendedPrefixes();
    for (String prefix : committed.getSuspendedPrefixesList()) {
      if (completed.getSuspendedPrefixesList().contains(prefix)
          && completed.getEpoch() >= committed.getPrefixKeyEpochsOrDefault(prefix, 0)) {
        next.putPrefixKeyEpochs(prefix, committed.getEpoch() + 1);
      } else {
        next.addSuspendedPrefixes(prefix);
      }
    }
    if (next.getSuspendedPrefixesCount() < committed.getSuspendedPrefixesCount()) {
      commitState(steps, next);
    }
  }

  private static void commitState(FleetStepProgress steps, FleetState.Builder state) {
    steps.commitState(
        state, List.of(Operation.newBuilder().setKind(Operation.Kind.REGISTER).build()));
  }
}
