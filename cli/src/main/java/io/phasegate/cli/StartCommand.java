package io.phasegate.cli;

import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.StartChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "start",
    description = {
      "Starts a change to a new version of a format.",
      "It may precede the rollout: the change waits until every build has the new codec."
    },
    footer = {
      "%nExamples:",
      "  phasegate start cart --to 2",
      "  phasegate start cart --to 2 --hold before-backfill --contract-after 2d"
    })
final class StartCommand extends ChangeCommand {
  @Option(
      names = "--to",
      paramLabel = "VERSION",
      converter = Arguments.PositiveIntegerConverter.class,
      description = "The new version. Default: the newest that any deployed build has.")
  private int targetVersion;

  @Option(
      names = "--hold",
      paramLabel = "HOLD",
      split = ",",
      converter = Arguments.HoldConverter.class,
      description =
          "Wait for 'promote' at before-expand, before-switch, before-backfill or before-contract.")
  private List<Hold> holds = new ArrayList<>();

  @Option(
      names = "--contract-after",
      paramLabel = "DURATION",
      description = "Contract this long after MIGRATED. Default: wait for 'contract'.")
  private @Nullable Duration contractDelay;

  @Override
  void setAction(AdminCommand.Builder command) {
    StartChange.Builder start =
        command
            .getStartBuilder()
            .setFormat(format)
            .setTargetVersion(targetVersion)
            .addAllHolds(holds);
    if (contractDelay != null) {
      start.setContractDelayMillis(contractDelay.toMillis());
    }
  }

  @Override
  void checkPreconditions(AdminClient admin) {
    inspectTable(targetVersion);
  }
}
