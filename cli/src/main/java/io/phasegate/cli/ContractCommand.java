package io.phasegate.cli;

import io.phasegate.protocol.AdminCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "contract",
    description = {
      "Removes the old version as soon as no record has it.",
      "A contract cannot be undone: builds without the new codec are never admitted again."
    },
    footer = {
      "%nExample:",
      "  phasegate contract cart --to 2 && phasegate wait cart --until stable"
    })
final class ContractCommand extends ChangeCommand {
  @Option(
      names = "--to",
      paramLabel = "VERSION",
      converter = Arguments.PositiveIntegerConverter.class,
      description = "Contract only the changes up to this version. Default: all.")
  private int targetVersion;

  @Override
  void setAction(AdminCommand.Builder command) {
    command.getContractBuilder().setFormat(format).setTargetVersion(targetVersion);
  }
}
