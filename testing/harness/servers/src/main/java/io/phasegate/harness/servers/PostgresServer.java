package io.phasegate.harness.servers;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A PostgreSQL server on loopback, whose superuser {@code phasegate} needs no password. */
public final class PostgresServer implements StoreServer {
  private static final String USER = "phasegate";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final int PID_FILE_STATUS_INDEX = 7;

  private final PostgresInstallation installation;
  private final Path dataDirectory;
  private final ProcessStarter starter;
  private final ProcessBuilder command;
  private final int port = FreePorts.allocatePort();
  private Process process;

  private PostgresServer(
      PostgresInstallation installation,
      Path dataDirectory,
      ProcessStarter starter,
      List<String> settings)
      throws IOException, InterruptedException {
    this.installation = installation;
    this.dataDirectory = dataDirectory;
    this.starter = starter;
    // With mmap, a killed server leaves its dynamic shared memory only in dataDirectory.
    Stream<String> fixedSettings =
        Stream.of(
            "listen_addresses=127.0.0.1",
            "port=" + port,
            "unix_socket_directories=",
            "dynamic_shared_memory_type=mmap");
    command =
        installation.createCommand(
            "postgres",
            dataDirectory,
            Stream.concat(fixedSettings, settings.stream())
                .map(setting -> "--" + setting)
                .toList());
    process = starter.startProcess(command);
    waitUntilServing();
  }

  /**
   * Creates a database cluster and waits until it accepts connections.
   *
   * @param directory a temporary directory whose parent is {@link
   *     PostgresInstallation#isTraversable}
   * @param settings server settings, each as {@code name=value}
   */
  public static PostgresServer start(Path directory, ProcessStarter starter, List<String> settings)
      throws IOException, InterruptedException {
    PostgresInstallation installation =
        PostgresInstallation.findInstallation()
            .orElseThrow(() -> new IOException(PostgresInstallation.INSTALL_HINT));
    Path dataDirectory = PostgresInstallation.createDataDirectory(directory);
    installation.runProgram(
        "initdb",
        dataDirectory,
        "--username=" + USER,
        "--auth=trust",
        "--encoding=UTF8",
        "--locale=C",
        "--no-sync");
    return new PostgresServer(installation, dataDirectory, starter, settings);
  }

  /** Starts a streaming replica of this server. The parameters are those of {@link #start}. */
  public PostgresServer startStandby(Path directory, List<String> settings)
      throws IOException, InterruptedException {
    return new PostgresServer(
        installation, copyFiles(directory, "--write-recovery-conf"), starter, settings);
  }

  /** Takes a physical backup into a new child of {@code directory}, and returns that child. */
  public Path createBackup(Path directory) throws IOException {
    return copyFiles(directory, "--wal-method=stream");
  }

  private Path copyFiles(Path directory, String option) throws IOException {
    Path copyDirectory = PostgresInstallation.createDataDirectory(directory);
    installation.runProgram(
        "pg_basebackup",
        copyDirectory,
        "--host=127.0.0.1",
        "--port=" + port,
        "--username=" + USER,
        option,
        "--checkpoint=fast",
        "--no-sync");
    return copyDirectory;
  }

  /** Restarts this server on the result of {@link #createBackup}, which it consumes. */
  public void restoreBackup(Path backupDirectory) throws IOException, InterruptedException {
    close();
    Files.move(dataDirectory, Path.of(backupDirectory + "-replaced"));
    Files.move(backupDirectory, dataDirectory);
    restart();
  }

  /** Stops the server with a checkpoint, so that its next start needs no crash recovery. */
  public void stopCleanly() throws IOException {
    installation.runProgram("pg_ctl", dataDirectory, "--mode=fast", "stop");
  }

  /** Restarts this server as a standby without a primary. */
  public void restartAsStandby() throws IOException, InterruptedException {
    stopCleanly();
    Files.createFile(dataDirectory.resolve("standby.signal"));
    restart();
  }

  int getPort() {
    return port;
  }

  public Path getLogFile() {
    return PostgresInstallation.getLogFile(dataDirectory);
  }

  @Override
  public String getUri() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=" + USER;
  }

  @Override
  public void kill() {
    List<ProcessHandle> backends = process.isAlive() ? suspendAndListBackends() : List.of();
    process.destroyForcibly();
    backends.forEach(ProcessHandle::destroyForcibly);
    process.onExit().join();
  }

  /**
   * A running server can fork a backend after the listing. That one could wait forever for a killed
   * backend's lock, and its shared memory would prevent each restart.
   */
  private List<ProcessHandle> suspendAndListBackends() {
    try {
      new ProcessBuilder("sh", "-c", "kill -STOP " + process.pid()).start().onExit().join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return process.descendants().toList();
  }

  @Override
  public void restart() throws IOException, InterruptedException {
    kill();
    process = starter.startProcess(command);
    waitUntilServing();
  }

  private void waitUntilServing() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    Path logFile = PostgresInstallation.getLogFile(dataDirectory);
    while (!isServing()) {
      boolean timedOut = System.nanoTime() - deadlineNanos > 0;
      if (timedOut || process.waitFor(10, TimeUnit.MILLISECONDS)) {
        kill();
        String log = Files.readString(logFile);
        // A server exits at once while a backend of its killed predecessor is still exiting.
        if (timedOut || !log.contains("pre-existing shared memory block")) {
          throw new IOException("the server on port=" + port + " did not start: " + log);
        }
        Files.delete(logFile);
        process = starter.startProcess(command);
      }
    }
  }

  private boolean isServing() throws IOException {
    try {
      List<String> lines = Files.readAllLines(dataDirectory.resolve("postmaster.pid"));
      return lines.size() > PID_FILE_STATUS_INDEX
          && lines.get(0).equals(Long.toString(process.pid()))
          && lines.get(PID_FILE_STATUS_INDEX).startsWith("ready");
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /** Stops the server without a checkpoint. Unlike a kill, this releases its shared memory. */
  @Override
  public void close() {
    try {
      if (process.isAlive()) {
        installation.runProgram("pg_ctl", dataDirectory, "--mode=immediate", "stop");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      kill();
    }
  }
}
