package io.phasegate.harness.timeline;

import static io.phasegate.internal.rpc.config.YamlFiles.requireSetting;

import io.phasegate.harness.history.Event;
import io.phasegate.harness.process.RunFailure;
import io.phasegate.harness.setup.PhasegateBuild;
import io.phasegate.harness.setup.Setup;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.UpgradeStatus;
import io.phasegate.protocol.Empty;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Actions that upgrade Phasegate itself. */
final class UpgradeActions {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private UpgradeActions() {}

  record ReplaceBuild(Targets targets, PhasegateBuild build) implements Action.WithTargets {
    @Override
    public void validate(Setup setup) {
      Action.WithTargets.super.validate(setup);
      requireSetting("build", build);
      requireSetting("previousBuildCommand", setup.previousBuildCommand());
    }

    @Override
    public void run(Branch branch) throws IOException, InterruptedException {
      branch.deployment.getFaultInjector().replaceBuild(targets.selectInstances(branch), build);
    }
  }

  /** Fails unless the cluster still has an earlier version than the runner's build. */
  record FinalizeUpgrade() implements Action.OfOperator {
    @Override
    public void run(Branch branch) throws InterruptedException {
      int version = ClusterVersions.SUPPORTED.getMaxVersion();
      FleetStatus earlier =
          branch
              .getOperator()
              .waitUntil(
                  "nothing holds the finalization",
                  status -> status.getUpgrade().getBlockersCount() == 0,
                  TIMEOUT);
      if (earlier.getUpgrade().getStage() != UpgradeStatus.Stage.UNFINALIZED) {
        throw new RunFailure(
            "the upgrade has stage=%s; expected UNFINALIZED"
                .formatted(earlier.getUpgrade().getStage()));
      }
      long startNanos = System.nanoTime();
      branch
          .getOperator()
          .executeCommand(AdminCommand.newBuilder().setFinalizeUpgrade(Empty.getDefaultInstance()));
      branch
          .getOperator()
          .waitUntil(
              "clusterVersion=" + version + " is finalized",
              status ->
                  status.getCommittedState().getClusterVersion() == version
                      && status.getUpgrade().getStage() == UpgradeStatus.Stage.FINALIZED,
              TIMEOUT);
      List<String> outdatedProcesses = branch.getFleet().listOutdatedProcesses();
      branch
          .deployment
          .getLog()
          .appendEvent(micros -> new Event.UpgradeFinalized(micros, outdatedProcesses));
      branch.printProgress(
          "Finalized clusterVersion=%d in %d ms"
              .formatted(version, Duration.ofNanos(System.nanoTime() - startNanos).toMillis()));
    }
  }
}
