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

  static AdminResult.Builder disableBinding(FleetStepProgress steps, CacheKey prefix) {
    FleetState.Builder state = steps.getCommittedState().toBuilder();
    String description =
        "cache binding with cacheFormat=%s and keyPrefix=\"%s\""
            .formatted(prefix.getFormat(), prefix.getKey());
    for (CacheBinding.Builder binding : state.getCacheBindingsBuilderList()) {
      if (binding.getCacheFormat().equals(prefix.getFormat())
          && binding.getKeyPrefix().equals(prefix.getKey())) {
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
    throw new PhasegateException(ErrorCode.NOT_FOUND, "there is no " + description);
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
