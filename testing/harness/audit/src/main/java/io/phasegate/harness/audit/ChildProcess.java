package io.phasegate.harness.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A process that the audit started, with its output in a file. */
final class ChildProcess {
  static final Duration TIMEOUT = Duration.ofMinutes(3);
  static final List<String> JVM_OPTIONS =
      List.of(
          "-Xmx256m",
          "-XX:-UseG1GC",
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "-XX:ActiveProcessorCount=2");

  private final Process process;
  private final Path outputFile;

  ChildProcess(Path directory, String name, List<String> command) throws IOException {
    outputFile = directory.resolve(name + "." + System.currentTimeMillis() + ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(outputFile.toFile());
    builder
        .environment()
        .put(
            "PHASEGATE_JAVA_OPTIONS",
            String.join(" ", JVM_OPTIONS) + " -Djava.io.tmpdir=" + directory);
    process = builder.start();
  }

  /** Runs {@code command} and returns its output. Throws unless its exit code is 0. */
  static String runCommand(Path directory, List<String> command)
      throws IOException, InterruptedException {
    ChildProcess child = new ChildProcess(directory, "command", command);
    child.waitForSuccess();
    String output = child.readOutput();
    Files.delete(child.outputFile);
    return output;
  }

  String readOutput() throws IOException {
    return new String(Files.readAllBytes(outputFile), UTF_8);
  }

  /** Returns true once the output contains {@code text}, or false if the process exits first. */
  boolean waitForOutputOrExit(String text) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!process.waitFor(100, TimeUnit.MILLISECONDS) && !readOutput().contains(text)) {
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new IOException(outputFile + " lacks text='" + text + "' after timeout=" + TIMEOUT);
      }
    }
    return readOutput().contains(text);
  }

  void waitForOutput(String text) throws IOException, InterruptedException {
    if (!waitForOutputOrExit(text)) {
      throw new IOException("the process exited without text='" + text + "' in " + outputFile);
    }
  }

  void sendLine(String line) throws IOException {
    process.getOutputStream().write((line + "\n").getBytes(UTF_8));
    process.getOutputStream().flush();
  }

  /** Closes the process's input, and waits for exit code 0. */
  void waitForSuccess() throws IOException, InterruptedException {
    process.getOutputStream().close();
    if (!process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS) || process.exitValue() != 0) {
      throw new IOException(process + " did not succeed; see " + outputFile);
    }
  }

  void sendSignal(String signal) throws IOException, InterruptedException {
    runCommand(
        requireNonNull(outputFile.getParent()),
        List.of("sh", "-c", "kill -" + signal + " " + process.pid()));
  }

  /** Sends SIGKILL. Throws if the process had already exited, because that was a crash. */
  void killProcess() throws IOException, InterruptedException {
    if (!process.isAlive()) {
      throw new IOException(process + " exited unexpectedly; see " + outputFile);
    }
    process.destroyForcibly().waitFor();
  }
}
