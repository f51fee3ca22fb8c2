package io.phasegate.cli;

import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.AdminResult;
import java.io.IOException;
import java.util.List;

/**
 * A command that appends one entry to the coordinator's log. Repeating it has no further effect.
 */
abstract class MutatingCommand extends OperatorCommand {
  abstract void setAction(AdminCommand.Builder command);

  /** Throws if the command must not be sent. */
  void checkPreconditions(AdminClient admin) {}

  /** Returns when the accepted command has had the effect that its caller relies on. */
  void waitForEffect(AdminClient admin) throws InterruptedException {}

  @Override
  final int runCommand(AdminClient admin) throws IOException, InterruptedException {
    checkPreconditions(admin);
    AdminCommand.Builder command = AdminCommand.newBuilder();
    setAction(command);
    AdminResult result = admin.executeCommand(command).join();
    waitForEffect(admin);
    printResult(
        result,
        List.of(result.getChanged() ? result.getMessage() : "No change: " + result.getMessage()));
    return ExitCode.SUCCESS;
  }
}
