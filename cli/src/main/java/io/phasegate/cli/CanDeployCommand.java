package io.phasegate.cli;

import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.protocol.Blocker;
import io.phasegate.internal.protocol.CanDeployResponse;
import io.phasegate.internal.protocol.ServiceBuild;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "can-deploy",
    description = {
      "Says whether a build can be deployed, or rolled back to, now.",
      "If not, it prints what must happen first and exits with 3."
    },
    footer = {
      "%nExamples:",
      "  phasegate can-deploy web.jar --service web",
      "  phasegate can-deploy web.json"
    })
final class CanDeployCommand extends OperatorCommand {
  @Mixin private BuildOptions buildOptions;

  @Override
  int runCommand(AdminClient admin) {
    ServiceBuild build = buildOptions.readBuildWithService();
    CanDeployResponse response = admin.checkDeployment(build).join();
    printResult(response, formatResponse(build, response));
    return response.getDeployable() ? ExitCode.SUCCESS : ExitCode.REFUSED;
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
    return lines;
  }
}
