package io.phasegate.internal.coordinator.barrier;

import io.phasegate.internal.coordinator.log.GrantChange;
import io.phasegate.internal.spi.CachePrimaries.ServerStatus;
import io.phasegate.internal.spi.CachePrimaries.Topology;
import io.phasegate.protocol.PrimaryGrant;
import io.phasegate.protocol.PrimaryGrant.Mode;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides the next grant of a cache group. Only {@code haveLeasesEnded} and the proof of a handover
 * matter for safety; a wrong value of any other input costs time or entries.
 *
 * @param failure why the granted server does not serve, or null if it does
 * @param topology the latest that was discovered, or null if the discovery fails
 * @param haveLeasesEnded whether the seal has outlasted every lease
 */
record GrantRules(
    PrimaryGrant grant,
    @Nullable String failure,
    @Nullable Topology topology,
    boolean haveLeasesEnded) {

  /** Returns the change to commit, still without its group. */
  Optional<GrantChange.Builder> decideChange() {
    if (grant.getMode() == Mode.VACANT) {
      return Optional.ofNullable(topology)
          .map(found -> createChange(createGrant(found.primary()), "it starts with no entries"));
    }
    if (topology != null && !grant.getDiscardsEntries() && isHandover(topology)) {
      return Optional.of(
          createChange(
              createGrant(topology.primary()).setKeptGrantEpoch(grant.getGrantEpoch()),
              "it keeps the entries of address=" + grant.getAddress()));
    }
    String problem = findProblem();
    if (grant.getMode() == Mode.ACTIVE) {
      return Optional.ofNullable(problem).map(reason -> changeMode(Mode.SEALED, reason));
    }
    if (problem == null && !grant.getDiscardsEntries()) {
      return Optional.of(changeMode(Mode.ACTIVE, "it answers again, and keeps its entries"));
    }
    return haveLeasesEnded
        ? Optional.of(changeMode(Mode.VACANT, "every lease has ended, and its entries are dropped"))
        : Optional.empty();
  }

  private @Nullable String findProblem() {
    if (failure != null || topology == null || isGranted(topology.primary())) {
      return failure;
    }
    return "the primary is now address=%s with replicationId=%s"
        .formatted(topology.primary().address(), topology.primary().replicationId());
  }

  /** A sentinel and a replica can name one server by different addresses. */
  private boolean isGranted(ServerStatus server) {
    return server.runId().equals(grant.getRunId())
        && server.replicationId().equals(grant.getReplicationId());
  }

  /**
   * Returns whether the new primary has every write of the granted one, which no longer answers. A
   * process that has restarted from a snapshot can resynchronize partially although it lost writes.
   */
  private boolean isHandover(Topology found) {
    ServerStatus successor = found.primary();
    return successor.previousReplicationId().equals(grant.getReplicationId())
        && found.otherServers().stream()
            .anyMatch(
                former ->
                    former.runId().equals(grant.getRunId())
                        && !former.isPrimary()
                        && former.previousReplicationId().equals(grant.getReplicationId())
                        && former.replicationId().equals(successor.replicationId()));
  }

  private PrimaryGrant.Builder createGrant(ServerStatus primary) {
    return PrimaryGrant.newBuilder()
        .setMode(Mode.ACTIVE)
        .setChangeEpoch(grant.getChangeEpoch())
        .setAddress(primary.address())
        .setRunId(primary.runId())
        .setReplicationId(primary.replicationId());
  }

  private GrantChange.Builder changeMode(Mode mode, String reason) {
    return createChange(grant.toBuilder().setMode(mode), reason);
  }

  private static GrantChange.Builder createChange(PrimaryGrant.Builder next, String reason) {
    return GrantChange.newBuilder().setGrant(next).setReason(reason);
  }
}
