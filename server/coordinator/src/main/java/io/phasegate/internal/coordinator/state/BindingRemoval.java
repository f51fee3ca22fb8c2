package io.phasegate.internal.coordinator.state;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import java.util.List;

/** Removes a cache binding in two steps, so that writers invalidate until no reader uses it. */
final class BindingRemoval {
  private BindingRemoval() {}

  static AdminResult.Builder disableBinding(
      FleetStepProgress steps, CacheKey prefix, LogEncoding encoding) {
    FleetState.Builder state = steps.getCommittedState().toBuilder();
    String description =
        "cache binding with cacheFormat=%s and keyPrefix=\"%s\""
            .formatted(prefix.getFormat(), prefix.getKey());
    for (CacheBinding.Builder binding : state.getCacheBindingsBuilderList()) {
      if (hasPrefix(binding.build(), prefix)) {
        if (binding.getFirstEpoch() == Long.MAX_VALUE
            && !encoding.isLegacy()
            && steps.getIncompleteOperations().stream()
                .anyMatch(operation -> hasPrefix(operation.getDisabledBinding(), prefix))) {
          return AdminResults.createUnchanged("the " + description + " is being removed");
        }
        binding.setFirstEpoch(Long.MAX_VALUE);
        steps.commitState(
            state,
            List.of(
                Operation.newBuilder()
                    .setKind(Operation.Kind.REGISTER)
                    .setDisabledBinding(binding)
                    .build()));
        return AdminResult.newBuilder()
            .setChanged(true)
            .setMessage("started the removal of the " + description);
      }
    }
    if (state.getRemovedCacheBindingsList().stream()
        .anyMatch(binding -> hasPrefix(binding, prefix))) {
      return AdminResults.createUnchanged("the " + description + " is removed");
    }
    throw new PhasegateException(ErrorCode.NOT_FOUND, "there is no " + description);
  }

  private static boolean hasPrefix(CacheBinding binding, CacheKey prefix) {
    return binding.getCacheFormat().equals(prefix.getFormat())
        && binding.getKeyPrefix().equals(prefix.getKey());
  }

  /** Does nothing unless the committed state has {@code binding}. */
  static void removeBinding(FleetStepProgress steps, CacheBinding binding) {
    int index = steps.getCommittedState().getCacheBindingsList().indexOf(binding);
    if (index >= 0) {
      steps.commitState(
          steps.getCommittedState().toBuilder()
              .removeCacheBindings(index)
              .addRemovedCacheBindings(binding),
          List.of(Operation.newBuilder().setKind(Operation.Kind.REGISTER).build()));
    }
  }
}
