package io.phasegate.cli;

import io.phasegate.internal.protocol.AdminCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "retire",
    description = "Forgets a service that has no process, so that its last build holds no change.",
    footer = {"%nExample:", "  phasegate retire monthly-report"})
final class RetireCommand extends MutatingCommand {
  @Parameters(paramLabel = "SERVICE", description = "The name of the service.")
  private String service;

  @Override
  void setAction(AdminCommand.Builder command) {
    command.getRetireServiceBuilder().setService(service);
  }
}
