package io.phasegate.cli;

import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.protocol.Blocker;
import io.phasegate.internal.protocol.CanDeployResponse;
import io.phasegate.internal.protocol.ServiceBuild;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "can-deploy",
    description = {
      "Says whether a build can be deployed, or rolled back to, now.",
      "If not, it prints what must happen first and exits with 3.",
      "While a canary checks the stored records with the build's converters, it waits for the result, and exits with 4 after --timeout (default: 1h)."
    },
    footer = {
      "%nExamples:",
      "  phasegate can-deploy web.jar --service web",
      "  phasegate can-deploy web.json"
    })
final class CanDeployCommand extends OperatorCommand {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofHours(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Mixin private BuildOptions buildOptions;

  @Override
  int runCommand(AdminClient admin) throws InterruptedException {
    ServiceBuild build = buildOptions.readBuildWithService();
    long startNanos = System.nanoTime();
    CanDeployResponse response = admin.checkDeployment(build).join();
    if (isUndecided(response)) {
      response
          .getUnfinishedChecksList()
          .forEach(check -> printProgress("waiting: " + check.getReason()));
    }
    while (isUndecided(response)) {
      if (Duration.ofNanos(System.nanoTime() - startNanos)
              .compareTo(options.getTimeout(DEFAULT_TIMEOUT))
          >= 0) {
        CanDeployResponse refusal =
            response.toBuilder()
                .setDeployable(false)
                .setTemporary(true)
                .addAllBlockers(response.getUnfinishedChecksList())
                .clearUnfinishedChecks()
                .build();
        printResult(refusal, formatResponse(build, refusal));
        return ExitCode.TIMEOUT;
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
      response = admin.checkDeployment(build).join();
    }
    printResult(response, formatResponse(build, response));
    return response.getDeployable() ? ExitCode.SUCCESS : ExitCode.REFUSED;
  }

  private static boolean isUndecided(CanDeployResponse response) {
    return response.getDeployable() && response.getUnfinishedChecksCount() > 0;
  }

  static List<String> formatResponse(ServiceBuild build, CanDeployResponse response) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "build %s of service %s %s be deployed now"
            .formatted(
                build.getBuild(), build.getService(), response.getDeployable() ? "can" : "cannot"));
    for (Blocker blocker : response.getBlockersList()) {
      lines.add("refused: " + blocker.getReason());
      lines.add("  next: " + blocker.getNextAction());
    }
    response.getWarningsList().forEach(warning -> lines.add("warning: " + warning));
    response.getUnfinishedChecksList().forEach(check -> lines.add("warning: " + check.getReason()));
    return lines;
  }
}
