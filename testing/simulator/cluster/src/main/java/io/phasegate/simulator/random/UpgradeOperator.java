package io.phasegate.simulator.random;

import static io.phasegate.simulator.cluster.SimulatedBuilds.NEXT;
import static io.phasegate.simulator.cluster.SimulatedBuilds.PREVIOUS;

import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.UpgradeStatus;
import io.phasegate.protocol.ClusterVersionRange;
import io.phasegate.protocol.Empty;
import io.phasegate.simulator.cluster.SimulatedCluster;
import io.phasegate.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;

/** Moves nodes and applications between two builds of Phasegate, and finalizes at random times. */
record UpgradeOperator(
    RunContext run, SimulatedCluster cluster, Deployment deployment, FaultInjector faults) {
  void upgradeNodesInTurn(double probability) {
    for (SimulatedNode node : cluster.getNodes()) {
      if (run.drawBoolean(probability)) {
        node.installBuild(NEXT);
        node.restart();
        run.simulation.runUntil(
            () -> cluster.getNodes().stream().allMatch(SimulatedNode::isReady),
            Duration.ofMinutes(1));
      }
    }
  }

  void issueCommand() {
    run.simulation.setClusterVersions(NEXT);
    List<SimulatedNode> previousNodes = listPreviousNodes();
    switch (run.random.nextInt(20)) {
      case 0 -> replaceNode(run.drawElement(cluster.getNodes()), PREVIOUS);
      case 1 -> startPreviousApplication();
      case 2, 3, 4, 5 ->
          listPreviousApplications().stream()
              .filter(application -> !application.participant.process.isPaused())
              .findFirst()
              .ifPresent(this::replaceApplication);
      case 6, 7, 8, 9, 10, 11 -> {
        if (!previousNodes.isEmpty()) {
          replaceNode(run.drawElement(previousNodes), NEXT);
        }
      }
      default -> requestFinalization();
    }
  }

  /** Starts an old process, which must withdraw a finalization or be refused. */
  void disturbFinalization() {
    if (run.drawBoolean(0.5)) {
      startPreviousApplication();
    } else {
      replaceNode(run.drawElement(cluster.getNodes()), PREVIOUS);
    }
  }

  /** Precedes the end of the faults, which restarts the nodes. */
  void upgradeAllNodes() {
    run.simulation.setClusterVersions(NEXT);
    listPreviousNodes().forEach(node -> replaceNode(node, NEXT));
  }

  /** Returns what remains to be done. */
  List<String> finishUpgrade() {
    listPreviousApplications().forEach(deployment::stopApplication);
    requestFinalization();
    UpgradeStatus status = cluster.getStatus().getUpgrade();
    return status.getStage() == UpgradeStatus.Stage.FINALIZED
            && status.getTargetVersion() == NEXT.getMaxVersion()
        ? List.of()
        : List.of(status.toString());
  }

  private void requestFinalization() {
    cluster
        .getAdmin()
        .executeCommand(AdminCommand.newBuilder().setFinalizeUpgrade(Empty.getDefaultInstance()))
        .whenComplete(
            (result, error) -> {
              if (error != null || result.getChanged()) {
                run.recordEvent(error == null ? "upgrade.requested" : "upgrade.refused", "");
              }
            });
  }

  private void replaceNode(SimulatedNode node, ClusterVersionRange build) {
    run.recordEvent("upgrade.nodesReplaced", node.getId() + " " + build.getMaxVersion());
    node.installBuild(build);
    faults.crashNode(node);
  }

  private void replaceApplication(Application application) {
    deployment.stopApplication(application);
    deployment.startApplication(application.build);
  }

  private void startPreviousApplication() {
    run.simulation.setClusterVersions(PREVIOUS);
    deployment.drawApplication().ifPresent(other -> deployment.startApplication(other.build));
    run.simulation.setClusterVersions(NEXT);
  }

  private List<SimulatedNode> listPreviousNodes() {
    return cluster.getNodes().stream()
        .filter(
            node ->
                node.getInstalledBuild().equals(PREVIOUS)
                    || node.getProcess().getClusterVersions().equals(PREVIOUS))
        .toList();
  }

  private List<Application> listPreviousApplications() {
    return deployment.getApplications().stream()
        .filter(
            application -> application.participant.process.getClusterVersions().equals(PREVIOUS))
        .toList();
  }
}
