package io.phasegate.harness.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Owns child processes and a temporary directory, and removes both when it is closed or the JVM
 * ends, even by SIGKILL. Thread-safe.
 */
public final class Supervisor implements AutoCloseable {
  /**
   * Reads the current process IDs, one list a line, and cleans up at the end of its input. A child
   * cannot do this itself while it is stopped. Job control puts the loop in its own process group,
   * which a signal to the runner's group does not reach.
   */
  private static final String REAPER_SCRIPT =
      """
      trap '' INT TERM HUP
      set -m
      (
        while read -r line; do pids=$line; done
        for pid in $pids; do kill -KILL "$pid"; done
        for attempt in {1..100}; do kill -0 $pids || break; sleep 0.1; done
        rm -rf "$1"
      ) &
      wait
      """;

  private final Path directory;
  private final Process reaper;
  private final PrintWriter reaperInput;
  private final Thread shutdownHook = new Thread(this::reapChildren);
  private final Set<Process> children = new HashSet<>();
  private boolean closed;

  /** Creates the temporary directory in {@code parentDirectory}. */
  public Supervisor(Path parentDirectory) throws IOException {
    directory =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), "phasegate-")
            .toAbsolutePath();
    reaper =
        new ProcessBuilder("bash", "-c", REAPER_SCRIPT, "reaper", directory.toString())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    reaperInput = new PrintWriter(reaper.outputWriter(UTF_8), true);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  public Path getDirectory() {
    return directory;
  }

  public synchronized Process startProcess(ProcessBuilder builder) throws IOException {
    if (closed) {
      throw new RunFailure("the run has ended");
    }
    Process process = builder.start();
    children.add(process);
    sendProcessIds();
    process.onExit().thenAccept(this::removeChild);
    return process;
  }

  private synchronized void removeChild(Process process) {
    children.remove(process);
    sendProcessIds();
  }

  private void sendProcessIds() {
    reaperInput.println(
        children.stream()
            .map(child -> Long.toString(child.pid()))
            .collect(Collectors.joining(" ")));
  }

  private void reapChildren() {
    synchronized (this) {
      closed = true;
      reaperInput.close();
    }
    reaper.onExit().join();
  }

  @Override
  public void close() {
    reapChildren();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException e) {
      throw new RunFailure("the run was interrupted by a signal");
    }
  }
}
