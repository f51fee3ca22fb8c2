package io.phasegate.harness.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.Writer;
import java.util.List;

/** Runs operating system commands. */
public final class SystemCommand {
  private SystemCommand() {}

  /**
   * Runs {@code command} with {@code input}, and returns its output, or throws with it if the
   * command fails.
   */
  public static String runCommand(List<String> command, String input)
      throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (Writer writer = process.outputWriter(UTF_8)) {
      writer.write(input);
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    if (process.waitFor() != 0) {
      throw new IOException(
          "`%s` failed with exitCode=%d: %s"
              .formatted(String.join(" ", command), process.exitValue(), output));
    }
    return output;
  }
}
