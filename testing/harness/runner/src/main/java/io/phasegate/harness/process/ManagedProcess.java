package io.phasegate.harness.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.phasegate.harness.spec.ProcessProtocol;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** A child JVM that follows {@link ProcessProtocol}. Thread-safe. */
public final class ManagedProcess {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration STOP_TIMEOUT = Duration.ofMinutes(2);
  private static final int LOG_TAIL_LINE_COUNT = 15;

  private final String name;
  private final Path logFile;
  private final Process process;
  private final PrintWriter input;

  /** True once the process is ready; false if its output ended before that. */
  private final CompletableFuture<Boolean> readiness = new CompletableFuture<>();

  private volatile boolean exitExpected;

  /** Starts {@code command}, and appends its output to {@code logFile}. */
  public ManagedProcess(Supervisor supervisor, String name, List<String> command, Path logFile)
      throws IOException {
    this.name = name;
    this.logFile = logFile;
    this.process =
        supervisor.startProcess(
            new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile())));
    this.input = new PrintWriter(process.outputWriter(UTF_8), true);
    Thread reader = new Thread(this::readOutput, "output-" + name);
    reader.setDaemon(true);
    reader.start();
  }

  private void readOutput() {
    try (BufferedReader output = process.inputReader(UTF_8)) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        if (line.equals(ProcessProtocol.READY)) {
          readiness.complete(true);
        } else {
          Files.writeString(logFile, line + "\n", StandardOpenOption.APPEND);
        }
      }
    } catch (IOException e) {
      // The stream closes when the process exits, which the exit code reports.
    } finally {
      readiness.complete(false);
    }
  }

  public String getName() {
    return name;
  }

  public ProcessHandle getHandle() {
    return process.toHandle();
  }

  /** Waits for the end of start-up, and returns false if the process exited without being ready. */
  public boolean waitForStart() throws InterruptedException {
    try {
      return readiness.get(START_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw createFailure("is not ready after " + START_TIMEOUT.toSeconds() + "s");
    }
  }

  /** Waits until the process is ready, and fails the run if it exits first. */
  public void waitUntilReady() throws InterruptedException {
    if (!waitForStart()) {
      throw createFailure("exited during start-up with exitCode=" + process.waitFor());
    }
  }

  /** Waits for the exit, and fails the run on another exit code. */
  public void waitForExit(int expectedExitCode) throws InterruptedException {
    int exitCode = process.waitFor();
    if (exitCode != expectedExitCode) {
      throw createFailure("exited with exitCode=" + exitCode + "; expected " + expectedExitCode);
    }
  }

  /** Reports an exit that neither {@link #requestStop} nor {@link #kill} has caused. */
  public void addCrashListener(Consumer<RunFailure> listener) {
    process
        .onExit()
        .thenRun(
            () -> {
              if (!exitExpected) {
                listener.accept(
                    createFailure("exited unexpectedly with exitCode=" + process.exitValue()));
              }
            });
  }

  public void sendLine(String line) {
    input.println(line);
  }

  public void requestStop() {
    exitExpected = true;
    input.close();
  }

  /** Waits for a successful exit after {@link #requestStop}. */
  public void waitUntilStopped() throws InterruptedException {
    if (!process.waitFor(STOP_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
      throw createFailure("has not stopped after " + STOP_TIMEOUT.toSeconds() + "s");
    }
    waitForExit(0);
  }

  /** Sends SIGKILL and waits for the exit. */
  public void kill() throws InterruptedException {
    exitExpected = true;
    process.destroyForcibly().waitFor();
  }

  /** Sends {@code signal}, such as STOP or CONT. */
  public void sendSignal(String signal) throws IOException, InterruptedException {
    if (process.isAlive()) {
      SystemCommand.runCommand(List.of("sh", "-c", "kill -" + signal + " " + process.pid()), "");
    }
  }

  /** Alternates SIGSTOP and SIGCONT, and returns after about {@code totalDuration}. */
  public void throttleCpu(Duration stopDuration, Duration runDuration, Duration totalDuration)
      throws IOException, InterruptedException {
    String script =
        "for cycle in $(seq %1$s); do kill -STOP %2$s; sleep %3$s; kill -CONT %2$s; sleep %4$s; done"
            .formatted(
                totalDuration.dividedBy(stopDuration.plus(runDuration)),
                process.pid(),
                stopDuration.toMillis() / 1e3,
                runDuration.toMillis() / 1e3);
    SystemCommand.runCommand(List.of("sh", "-ec", script), "");
  }

  private RunFailure createFailure(String problem) {
    String logTail;
    try {
      List<String> lines = Files.readAllLines(logFile);
      logTail =
          String.join(
              "\n    ",
              lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
    } catch (IOException e) {
      logTail = e.toString();
    }
    return new RunFailure(
        "process=" + name + " " + problem + ". Its log ends with:\n    " + logTail);
  }
}
