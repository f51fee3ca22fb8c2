package io.phasegate.cli;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.ChangeStatus;
import io.phasegate.protocol.ErrorCode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "resume",
    description = "Continues a change that was paused, or halted by conversion failures.",
    footer = {"%nExample:", "  phasegate resume cart"})
final class ResumeCommand extends ChangeCommand {
  @Option(
      names = "--accept-data-loss",
      description =
          "Lets the contract drop columns of a table that a service can use without declaring it.")
  private boolean acceptsDataLoss;

  @Override
  void checkPreconditions(AdminClient admin) {
    if (acceptsDataLoss) {
      return;
    }
    for (ChangeStatus status : admin.getStatus(format).join().getChangesList()) {
      Change change = status.getChange();
      if (change.getPendingPauseReasonsList().contains(change.getPauseReason())) {
        throw new PhasegateException(
            ErrorCode.FAILED_PRECONDITION,
            "format=%s is paused, because %s. To drop those columns anyway, add --accept-data-loss"
                .formatted(format, change.getPauseReason()));
      }
    }
  }

  @Override
  void setAction(AdminCommand.Builder command) {
    command.getResumeBuilder().setFormat(format);
  }
}
