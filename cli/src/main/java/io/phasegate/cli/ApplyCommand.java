package io.phasegate.cli;

import io.phasegate.membership.AdminClient;
import io.phasegate.protocol.AdminCommand;
import io.phasegate.protocol.AdminResult;
import io.phasegate.protocol.ApplyBuild;
import io.phasegate.protocol.CanDeployResponse;
import io.phasegate.protocol.ServiceBuild;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "apply",
    description = {
      "Prepares the cluster for a build. Run it before each deployment.",
      "It returns when the build can be admitted, and starts a change to each new version.",
      "Exits with 3 if the build needs an operator, and with 4 after --timeout (default: 1h)."
    },
    footer = {
      "%nExamples:",
      "  phasegate apply web.jar --service web",
      "  phasegate apply web.json --revert-window 2h"
    })
final class ApplyCommand extends OperatorCommand {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofHours(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Mixin private BuildOptions buildOptions;

  @Option(
      names = "--revert-window",
      paramLabel = "DURATION",
      description =
          "How long the previous build stays deployable after its last process stops. Default: 1d.")
  private Duration revertWindow = Duration.ofDays(1);

  @Override
  int runCommand(AdminClient admin) throws InterruptedException {
    ServiceBuild build = buildOptions.readBuildWithService();
    CanDeployResponse check = waitUntilDecided(admin, build);
    if (!check.getDeployable()) {
      printResult(check, CanDeployCommand.formatResponse(build, check));
      return check.getTemporary() ? ExitCode.TIMEOUT : ExitCode.REFUSED;
    }
    AdminResult result =
        admin
            .executeCommand(
                AdminCommand.newBuilder()
                    .setApply(
                        ApplyBuild.newBuilder()
                            .setBuild(build)
                            .setRevertWindowMillis(revertWindow.toMillis())))
            .join();
    List<String> lines = new ArrayList<>(List.of(result.getMessage()));
    lines.addAll(CanDeployCommand.formatResponse(build, check));
    printResult(result, lines);
    return ExitCode.SUCCESS;
  }

  private CanDeployResponse waitUntilDecided(AdminClient admin, ServiceBuild build)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    CanDeployResponse check = admin.checkDeployment(build).join();
    if (check.getTemporary()) {
      check.getBlockersList().forEach(blocker -> printProgress("waiting: " + blocker.getReason()));
    }
    while (check.getTemporary()
        && Duration.ofNanos(System.nanoTime() - startNanos)
                .compareTo(options.getTimeout(DEFAULT_TIMEOUT))
            < 0) {
      Thread.sleep(POLL_INTERVAL.toMillis());
      check = admin.checkDeployment(build).join();
    }
    return check;
  }
}
