package io.phasegate.cli;

import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.Hold;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "promote",
    description = "Releases a hold of a change.",
    footer = {
      "%nExamples:",
      "  phasegate promote cart",
      "  phasegate promote cart --to 2 --hold before-backfill"
    })
final class PromoteCommand extends ChangeCommand {
  @Option(
      names = "--hold",
      paramLabel = "HOLD",
      converter = Arguments.HoldConverter.class,
      description =
          "The hold to release; name it in scripts. Default: the hold that the change has reached, except before-contract.")
  private Hold hold = Hold.HOLD_UNSPECIFIED;

  @Option(
      names = "--to",
      paramLabel = "VERSION",
      converter = Arguments.PositiveIntegerConverter.class,
      description =
          "Selects the change to this version. Default: all, unless they wait for different things.")
  private int targetVersion;

  @Override
  void setAction(AdminCommand.Builder command) {
    command.getPromoteBuilder().setFormat(format).setHold(hold).setTargetVersion(targetVersion);
  }
}
