package io.phasegate.cli;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.ChangeStatus;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.protocol.ErrorCode;
import java.util.List;
import java.util.Set;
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
  private static final Set<Phase> ADVANCING_PHASES =
      Set.of(Phase.PENDING, Phase.EXPANDED, Phase.MIGRATING, Phase.MIGRATED);

  @Option(
      names = "--to",
      paramLabel = "VERSION",
      converter = Arguments.PositiveIntegerConverter.class,
      description =
          "Contract only the changes up to this version. Default: all, unless their holds or delays differ.")
  private int targetVersion;

  @Override
  void setAction(AdminCommand.Builder command) {
    command.getContractBuilder().setFormat(format).setTargetVersion(targetVersion);
  }

  @Override
  void checkPreconditions(AdminClient admin) {
    List<String> blockers =
        admin.getStatus(format).join().getChangesList().stream()
            .map(ChangeStatus::getChange)
            .filter(change -> ADVANCING_PHASES.contains(change.getPhase()))
            .map(Change::getTargetVersion)
            .filter(version -> targetVersion == 0 || version <= targetVersion)
            .max(Integer::compare)
            .map(this::inspectTable)
            .orElse(List.of());
    if (!blockers.isEmpty()) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "the contract of format=%s would drop columns that are in use: %s. Create each object on the new columns, and drop the old one"
              .formatted(format, String.join("; ", blockers)));
    }
  }
}
