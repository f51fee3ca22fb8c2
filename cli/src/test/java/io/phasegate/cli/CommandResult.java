package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** The outcome of one phasegate command that ran in this JVM. */
record CommandResult(int exitCode, String output) {
  static CommandResult runCommand(Object... arguments) {
    StringWriter output = new StringWriter();
    String[] texts = Stream.of(arguments).map(Object::toString).toArray(String[]::new);
    int exitCode =
        PhasegateCommand.createCommandLine(texts)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(texts);
    return new CommandResult(exitCode, output.toString());
  }

  /** Checks the exit code, and returns the standard output and error. */
  String expectExitCode(int expectedExitCode) {
    assertThat(exitCode).as("%s", output).isEqualTo(expectedExitCode);
    return output;
  }
}
