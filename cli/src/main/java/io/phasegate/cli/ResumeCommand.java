package io.phasegate.cli;

import io.phasegate.internal.protocol.AdminCommand;
import picocli.CommandLine.Command;

@Command(
    name = "resume",
    description = "Continues a change that was paused, or halted by conversion failures.",
    footer = {"%nExample:", "  phasegate resume cart"})
final class ResumeCommand extends ChangeCommand {
  @Override
  void setAction(AdminCommand.Builder command) {
    command.getResumeBuilder().setFormat(format);
  }
}
