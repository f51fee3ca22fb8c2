package io.phasegate.cli;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.node.http.AdminJson;
import io.phasegate.protocol.ErrorCode;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints the error of a command as one line and selects its exit code. */
final class ErrorPrinter {
  private ErrorPrinter() {}

  static int printUsageError(ParameterException error, String[] arguments) {
    CommandLine command = error.getCommandLine();
    String message =
        TerminalText.escapeLine(String.valueOf(error.getMessage()).replaceFirst("^Error: ", ""));
    if (List.of(arguments).contains("--json")) {
      command
          .getOut()
          .println(AdminJson.toJson(new PhasegateException(ErrorCode.INVALID_ARGUMENT, message)));
    }
    command
        .getErr()
        .printf("error: %s (see '%s --help')%n", message, command.getCommandSpec().qualifiedName());
    UnmatchedArgumentException.printSuggestions(error, command.getErr());
    return ExitCode.USAGE;
  }

  static int printExecutionError(Exception error, CommandLine command) {
    PhasegateException failure =
        error instanceof FileSystemException fileError
            ? translateFileError(fileError)
            : PhasegateException.from(error);
    OptionSpec jsonOption = command.getCommandSpec().findOption("--json");
    if (jsonOption != null && jsonOption.<Boolean>getValue()) {
      command.getOut().println(TerminalText.escapeLine(AdminJson.toJson(failure).toString()));
    }
    command.getErr().println(TerminalText.escapeLine("error: " + failure.getMessage()));
    if (System.getenv("PHASEGATE_DEBUG") != null) {
      error.printStackTrace(command.getErr());
    }
    return ExitCode.fromErrorCode(failure.getCode());
  }

  /** The paths that a command opens come from its arguments and input files. */
  private static PhasegateException translateFileError(FileSystemException error) {
    String reason = error.getReason();
    if (error instanceof NoSuchFileException) {
      reason = "no such file or directory";
    } else if (error instanceof AccessDeniedException) {
      reason = "permission denied";
    } else if (error instanceof FileAlreadyExistsException) {
      reason = "a file with this name exists";
    }
    return new PhasegateException(
        ErrorCode.INVALID_ARGUMENT,
        reason == null ? error.toString() : error.getFile() + ": " + reason);
  }
}
