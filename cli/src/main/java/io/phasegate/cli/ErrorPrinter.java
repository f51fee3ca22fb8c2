package io.phasegate.cli;

import io.phasegate.core.PhasegateException;
import io.phasegate.node.http.AdminJson;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints the error of a command as one line and selects its exit code. */
final class ErrorPrinter {
  private ErrorPrinter() {}

  static int printUsageError(ParameterException error) {
    CommandLine command = error.getCommandLine();
    command
        .getErr()
        .printf(
            "error: %s (see '%s --help')%n",
            error.getMessage(), command.getCommandSpec().qualifiedName());
    UnmatchedArgumentException.printSuggestions(error, command.getErr());
    return ExitCode.USAGE;
  }

  static int printExecutionError(Exception error, CommandLine command) {
    PhasegateException failure = PhasegateException.from(error);
    OptionSpec jsonOption = command.getCommandSpec().findOption("--json");
    if (jsonOption != null && jsonOption.<Boolean>getValue()) {
      command.getOut().println(AdminJson.toJson(failure));
    }
    command.getErr().println("error: " + failure.getMessage());
    if (System.getenv("PHASEGATE_DEBUG") != null) {
      error.printStackTrace(command.getErr());
    }
    return ExitCode.fromErrorCode(failure.getCode());
  }
}
