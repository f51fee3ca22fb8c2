package io.phasegate.simulator.random;

import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.simulator.DeliveredCall;
import io.phasegate.simulator.SimulatedProcess;

/**
 * P7: a finalization excludes no live process. P4: afterwards no process of the previous build
 * adopts an epoch that the stores accept, or serves under the new fence.
 */
final class ClusterVersionChecker implements Checker {
  private final RunContext run;
  private final FleetObserver fleet;
  private final Deployment deployment;
  private int clusterVersion;

  ClusterVersionChecker(RunContext run, FleetObserver fleet, Deployment deployment) {
    this.run = run;
    this.fleet = fleet;
    this.deployment = deployment;
    clusterVersion = fleet.getCommittedState().getClusterVersion();
  }

  @Override
  public void onCommit(FleetState state, boolean isForward) {
    run.checkProperty(
        Property.P7,
        state.getClusterVersion() == clusterVersion
            || (isForward && state.getClusterVersion() > clusterVersion),
        () -> "clusterVersion=%d follows %d".formatted(state.getClusterVersion(), clusterVersion));
    if (state.getClusterVersion() > clusterVersion) {
      run.recordEvent("upgrade.committed", state.getClusterVersion());
    }
    clusterVersion = state.getClusterVersion();
    fleet
        .streamParticipants()
        .filter(participant -> participant.isRunning() && !isSupported(participant.process, state))
        .forEach(
            participant -> {
              run.incrementCount(
                  participant.build == null
                      ? "upgrade.outdatedNodes"
                      : "upgrade.outdatedApplications");
              run.checkProperty(
                  Property.P7,
                  !participant.isLive(fleet.getState()),
                  () -> participant + " is live and lacks clusterVersion=" + clusterVersion);
            });
  }

  @Override
  public void onEvent() {
    for (Application application : deployment.getApplications()) {
      run.checkProperty(
          Property.P4,
          isSupported(application.participant.process, application.client.getState()),
          () -> application.participant + " has adopted a cluster version that it lacks");
    }
  }

  @Override
  public void onCall(DeliveredCall call) {
    if (call.request() instanceof RaiseFenceRequest request
        && !isSupported(call.receiver(), request.getState())) {
      run.incrementCount("upgrade.fencesToOutdatedNodes");
      call.response()
          .thenRun(
              () ->
                  run.reportViolation(
                      Property.P4,
                      "host=%s has stored a fence whose cluster version it lacks"
                          .formatted(call.receiver().getHost())));
    }
  }

  static boolean isSupported(SimulatedProcess process, FleetState state) {
    return state.getClusterVersion() <= ClusterVersions.getMaxVersion(process.getClusterVersions());
  }
}
