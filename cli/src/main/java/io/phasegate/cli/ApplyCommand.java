package io.phasegate.cli;

import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.ApplyBuild;
import io.phasegate.internal.protocol.Blocker;
import io.phasegate.internal.protocol.CanDeployResponse;
import io.phasegate.internal.protocol.ServiceBuild;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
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
    long startNanos = System.nanoTime();
    CanDeployResponse check =
        pollCheck(
            admin,
            build,
            startNanos,
            response -> response.getTemporary() && !response.getNeedsApply());
    if (!check.getDeployable() && !check.getNeedsApply()) {
      return printRefusal(build, check);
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
    if (check.getNeedsApply()) {
      check = pollCheck(admin, build, startNanos, CanDeployResponse::getTemporary);
      if (!check.getDeployable()) {
        return printRefusal(build, check);
      }
    }
    List<String> lines = new ArrayList<>(List.of(result.getMessage()));
    lines.addAll(CanDeployCommand.formatResponse(build, check));
    printResult(result, lines);
    return ExitCode.SUCCESS;
  }

  private int printRefusal(ServiceBuild build, CanDeployResponse check) {
    printResult(check, CanDeployCommand.formatResponse(build, check));
    return check.getTemporary() ? ExitCode.TIMEOUT : ExitCode.REFUSED;
  }

  /**
   * Repeats the check while {@code isPending} holds, until the timeout since {@code startNanos}.
   */
  private CanDeployResponse pollCheck(
      AdminClient admin,
      ServiceBuild build,
      long startNanos,
      Predicate<CanDeployResponse> isPending)
      throws InterruptedException {
    Set<String> printedReasons = new HashSet<>();
    CanDeployResponse check = admin.checkDeployment(build).join();
    while (isPending.test(check)) {
      for (Blocker blocker : check.getBlockersList()) {
        if (printedReasons.add(blocker.getReason())) {
          printProgress("waiting: " + blocker.getReason());
        }
      }
      if (Duration.ofNanos(System.nanoTime() - startNanos)
              .compareTo(options.getTimeout(DEFAULT_TIMEOUT))
          >= 0) {
        break;
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
      check = admin.checkDeployment(build).join();
    }
    return check;
  }
}
