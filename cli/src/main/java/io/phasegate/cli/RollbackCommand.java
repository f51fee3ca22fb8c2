package io.phasegate.cli;

import io.phasegate.internal.protocol.AdminCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "rollback",
    description = {
      "Returns a format to its old version, from any phase before the contract.",
      "No acknowledged field is lost. Old builds are admitted again at ROLLED_BACK."
    },
    footer = {"%nExample:", "  phasegate rollback cart && phasegate wait cart --until rolled-back"})
final class RollbackCommand extends ChangeCommand {
  @Option(
      names = "--to",
      paramLabel = "VERSION",
      converter = Arguments.PositiveIntegerConverter.class,
      description = "The live version to return to. Default: undo only the latest change.")
  private int toVersion;

  @Override
  void setAction(AdminCommand.Builder command) {
    command.getRollbackBuilder().setFormat(format).setToVersion(toVersion);
  }
}
