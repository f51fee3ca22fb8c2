package io.phasegate.internal.coordinator.hook;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Runs a program, with no shell. Members choose their own names, so those are passed only as
 * environment variables and never become part of the command line.
 */
final class CommandHook extends BlockingHook {
  private final List<String> command;
  private final Duration timeout;

  CommandHook(List<String> command, Duration timeout, Executor executor) {
    super(executor);
    this.timeout = timeout;
    this.command = command;
  }

  @Override
  byte[] fetchAnswer(Map<String, String> parameters) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    parameters.forEach(
        (name, value) ->
            builder.environment().put("PHASEGATE_" + name.toUpperCase(Locale.ROOT), value));
    Process process = builder.start();
    try {
      process.getOutputStream().close();
      if (!process.waitFor(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
        throw new IOException(describeCommand() + " exceeded timeout=" + timeout);
      }
      if (process.exitValue() != 0) {
        throw new IOException(describeCommand() + " ended with exitCode=" + process.exitValue());
      }
      // The program's output is complete, but a child can keep the pipe open.
      InputStream output = process.getInputStream();
      return output.readNBytes(Math.min(output.available(), MAX_ANSWER_BYTES + 1));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(describeCommand() + " was interrupted", e);
    } finally {
      // A child stops being a descendant when its parent ends, so the list comes first.
      List<ProcessHandle> descendants =
          process.isAlive() ? process.descendants().toList() : List.of();
      process.destroyForcibly();
      descendants.forEach(ProcessHandle::destroyForcibly);
    }
  }

  /** Omits the arguments, which may hold a token. */
  private String describeCommand() {
    return "hookCommand=" + command.get(0);
  }
}
