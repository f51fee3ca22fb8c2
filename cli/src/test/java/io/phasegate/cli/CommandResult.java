package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** The outcome of one phasegate command that ran in this JVM. */
public record CommandResult(int exitCode, String output, String errors) {
  public static CommandResult runCommand(Object... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    String[] texts = Stream.of(arguments).map(Object::toString).toArray(String[]::new);
    int exitCode =
        PhasegateCommand.createCommandLine(texts)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(texts);
    return new CommandResult(exitCode, output.toString(), errors.toString());
  }

  public CommandResult expectExitCode(int expectedExitCode) {
    assertThat(exitCode).as("%s", this).isEqualTo(expectedExitCode);
    return this;
  }

  JsonNode parseJson() throws IOException {
    return new ObjectMapper().readTree(output);
  }
}
