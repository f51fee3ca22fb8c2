package io.phasegate.internal.coordinator.recovery;

import io.phasegate.internal.coordinator.state.Builds;
import io.phasegate.internal.coordinator.state.CoordinatorState;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.membership.ReservedServices;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the outbox entries of a recovered table after their relay, because a restore of the queue
 * from the same backup may follow. The retention ends when an application with their format starts:
 * it may run their steps, which a second enqueue would repeat. Thread-safe.
 */
public final class OutboxRetention {
  private record Start(long sequenceEnd, long admissionCount, boolean isUnused) {}

  private final LeaderTerm term;

  /** Confined to the coordinator's loop. */
  private final Map<String, Start> startsByFormat = new HashMap<>();

  public OutboxRetention(LeaderTerm term) {
    this.term = term;
  }

  /** Completes with the sequence below which the entries of {@code format} stay, or with 0. */
  public CompletableFuture<Long> getSequenceEnd(String format) {
    return CompletableFuture.supplyAsync(() -> computeSequenceEnd(format), term);
  }

  private long computeSequenceEnd(String format) {
    CoordinatorState state = term.getState();
    FleetState fleet = state.getSteps().getCommittedState();
    // Only a table's recovery suspends the cache, and then gives it a key epoch.
    long sequenceEnd =
        Generations.getSequenceFloor(
            fleet.getCacheSuspended() ? fleet.getEpoch() : fleet.getCacheKeyEpoch());
    if (sequenceEnd == 0) {
      return 0;
    }
    List<ServiceBuild> builds =
        state
            .getMembers()
            .streamBuilds()
            .filter(build -> !build.getService().equals(ReservedServices.WORKER))
            .filter(build -> !Builds.listLayouts(build, format).isEmpty())
            .toList();
    // The entries of retired services would block the removal of their format.
    boolean isUnused =
        !builds.isEmpty()
            && builds.stream().allMatch(build -> state.getMembers().countMembers(build) == 0);
    // The count also shows an application that has started and stopped between two calls.
    long admissionCount =
        fleet
            .getFormatsOrDefault(format, FormatState.getDefaultInstance())
            .getLiveVersionsList()
            .stream()
            .mapToLong(version -> state.getVersions().getAdmissionCount(format, version))
            .sum();
    Start current = new Start(sequenceEnd, admissionCount, isUnused);
    Start start =
        startsByFormat.merge(
            format,
            current,
            (earlier, later) -> earlier.sequenceEnd() == sequenceEnd ? earlier : later);
    return isUnused && start.equals(current) ? sequenceEnd : 0;
  }
}
