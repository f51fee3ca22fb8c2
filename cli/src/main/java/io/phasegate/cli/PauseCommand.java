package io.phasegate.cli;

import io.phasegate.internal.protocol.AdminCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "pause",
    description = "Stops the backfill and the forward steps of a change until 'resume'.",
    footer = {"%nExample:", "  phasegate pause cart --reason 'incident 4711'"})
final class PauseCommand extends ChangeCommand {
  @Option(names = "--reason", paramLabel = "TEXT", description = "Shown by 'status' and 'history'.")
  private String reason = "";

  @Override
  void setAction(AdminCommand.Builder command) {
    command.getPauseBuilder().setFormat(format).setReason(reason);
  }
}
