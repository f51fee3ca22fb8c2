package io.phasegate.cli;

import io.phasegate.internal.protocol.AdminCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "record-build",
    description = {
      "Records the deployed build of a service, until another is recorded.",
      "A change waits until the recorded build has the new codec."
    },
    footer = {"%nExample:", "  phasegate record-build report.jar --service monthly-report"})
final class RecordBuildCommand extends MutatingCommand {
  @Mixin private BuildOptions buildOptions;

  @Override
  void setAction(AdminCommand.Builder command) {
    command.setRecordBuild(buildOptions.readBuildWithService());
  }
}
