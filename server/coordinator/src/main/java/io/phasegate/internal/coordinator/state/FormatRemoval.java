package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.protocol.FleetState;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Removes an unused format from the fleet's state. Its version numbers stay reserved. */
public final class FormatRemoval {
  private FormatRemoval() {}

  /** Returns false if {@code format} is already removed. Throws if the replicated state uses it. */
  public static boolean checkRemovable(CoordinatorState state, String format) {
    if (state.getSteps().isFormatRemoved(format)) {
      return false;
    }
    state.getSteps().checkFormat(format);
    Optional<String> use = findUse(state, format);
    if (use.isPresent()) {
      throw AdminResults.createRefusal("format=" + format + " is used by " + use.get());
    }
    return true;
  }

  static AdminResult.Builder removeFormat(
      CoordinatorState state, String format, boolean fencesRemovedFormat) {
    if (!checkRemovable(state, format)) {
      return AdminResults.createUnchanged("format=" + format + " is removed");
    }
    FleetStepProgress steps = state.getSteps();
    FleetState.Builder next = steps.getCommittedState().toBuilder().removeFormats(format);
    if (fencesRemovedFormat) {
      next.putRemovedFormats(format, steps.getFormatState(format));
    }
    steps.commitState(
        next, List.of(Operation.newBuilder().setKind(Operation.Kind.REGISTER).build()));
    return AdminResults.createChanged("removed format=" + format);
  }

  private static Optional<String> findUse(CoordinatorState state, String format) {
    Stream<String> builds =
        state
            .getMembers()
            .streamBuildsAndReaders()
            .filter(build -> !Builds.listLayouts(build, format).isEmpty())
            .map(
                build ->
                    "build=%s of service=%s; apply a build without it, or retire the service"
                        .formatted(build.getBuild(), build.getService()))
            .sorted();
    Stream<String> changes =
        state.getChanges().listUnfinishedChanges(format).stream()
            .map(
                change ->
                    "the change to version=%d; finish it or roll it back"
                        .formatted(change.getTargetVersion()));
    Stream<String> bindings =
        state.getSteps().getCommittedState().getCacheBindingsList().stream()
            .filter(
                binding ->
                    binding.getTableFormat().equals(format)
                        || binding.getCacheFormat().equals(format))
            .map(
                binding ->
                    "a cache binding; run `phasegate cache unbind %s '%s'`"
                        .formatted(binding.getCacheFormat(), binding.getKeyPrefix()));
    return Stream.of(builds, changes, bindings).flatMap(Function.identity()).findFirst();
  }
}
