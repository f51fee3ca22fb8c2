package io.phasegate.cli;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.Blocker;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.UpgradeStatus;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;

@Command(
    name = "upgrade",
    description = "Ends a rolling upgrade of Phasegate itself.",
    subcommands = UpgradeCommand.Finalize.class)
final class UpgradeCommand {
  private UpgradeCommand() {}

  @Command(
      name = "finalize",
      description = {
        "Raises the cluster version to that of the nodes' release. This cannot be undone.",
        "Exits with 3 while a node, application or recorded build has the previous release, and with 4 after --timeout (default: 10m)."
      },
      footer = {"%nExample:", "  phasegate upgrade finalize"})
  static final class Finalize extends OperatorCommand {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    @Override
    Duration getCallTimeout() {
      return DEFAULT_CALL_TIMEOUT;
    }

    @Override
    int runCommand(AdminClient admin) throws IOException, InterruptedException {
      UpgradeStatus earlier = admin.getStatus(/* format= */ "").join().getUpgrade();
      if (earlier.getStage() == UpgradeStatus.Stage.UNFINALIZED) {
        StatusText.formatBlockers(earlier.getBlockersList()).forEach(this::printProgress);
      }
      admin
          .executeCommand(AdminCommand.newBuilder().setFinalizeUpgrade(Empty.getDefaultInstance()))
          .join();
      FleetStatus status = waitForStep(admin);
      int version = status.getCommittedState().getClusterVersion();
      if (version < earlier.getTargetVersion()) {
        StatusText.formatBlockers(status.getUpgrade().getBlockersList())
            .forEach(this::printProgress);
        throw new PhasegateException(
            ErrorCode.FAILED_PRECONDITION,
            "the finalization of clusterVersion=%d was withdrawn; `phasegate history` has the reason"
                .formatted(earlier.getTargetVersion()));
      }
      printResult(
          status.getUpgrade(),
          List.of(
              earlier.getStage() == UpgradeStatus.Stage.FINALIZED
                  ? "No change: the cluster has clusterVersion=%d, the highest that any node supports"
                      .formatted(version)
                  : "finalized clusterVersion=" + version));
      return ExitCode.SUCCESS;
    }

    private FleetStatus waitForStep(AdminClient admin) throws InterruptedException {
      Duration timeout = options.getTimeout(DEFAULT_TIMEOUT);
      long deadlineNanos = System.nanoTime() + timeout.toNanos();
      List<Blocker> blockers = List.of();
      do {
        Optional<FleetStatus> status = pollStatus(admin, /* format= */ "");
        if (status.isPresent()) {
          if (status.get().getUpgrade().getStage() != UpgradeStatus.Stage.FINALIZING) {
            return status.get();
          }
          blockers = status.get().getUpgrade().getBlockersList();
        }
        Thread.sleep(POLL_INTERVAL.toMillis());
      } while (System.nanoTime() - deadlineNanos < 0);
      StatusText.formatBlockers(blockers).forEach(this::printProgress);
      throw new PhasegateException(
          ErrorCode.TIMEOUT,
          "the finalization continues after timeoutMillis=%d; `phasegate status` shows what it waits for"
              .formatted(timeout.toMillis()));
    }
  }
}
