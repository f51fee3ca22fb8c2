package io.phasegate.harness.servers;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A PgBouncer in transaction mode in front of a {@link PostgresServer}. */
public final class PgBouncer implements AutoCloseable {
  public static final String INSTALL_HINT =
      "PgBouncer is not installed; install it with `apt-get install pgbouncer`";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

  private final int port = FreePorts.allocatePort();
  private final Process process;

  public PgBouncer(Path directory, PostgresServer server) throws IOException, InterruptedException {
    this(directory, server, ProcessBuilder::start, List.of());
  }

  /** Starts the pooler. The parameters are like those of {@link PostgresServer#start}. */
  public PgBouncer(
      Path directory, PostgresServer server, ProcessStarter starter, List<String> settings)
      throws IOException, InterruptedException {
    Path executable = findExecutable().orElseThrow(() -> new IOException(INSTALL_HINT));
    Path dataDirectory = PostgresInstallation.createDataDirectory(directory);
    // With server_round_robin, consecutive transactions of a client use different connections.
    Files.writeString(
        dataDirectory.resolve("pgbouncer.ini"),
        """
        [databases]
        postgres = host=127.0.0.1 port=%d user=phasegate
        [pgbouncer]
        listen_addr = 127.0.0.1
        listen_port = %d
        unix_socket_dir =
        auth_type = any
        pool_mode = transaction
        server_round_robin = 1
        ignore_startup_parameters = extra_float_digits
        %s
        """
            .formatted(server.getPort(), port, String.join("\n", settings)));
    process =
        starter.startProcess(
            PostgresInstallation.createUnprivilegedCommand(
                dataDirectory, List.of(executable.toString(), "pgbouncer.ini")));
    Path logFile = PostgresInstallation.getLogFile(dataDirectory);
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (!Files.readString(logFile).contains("process up")) {
      if (process.waitFor(10, TimeUnit.MILLISECONDS) || System.nanoTime() - deadlineNanos > 0) {
        close();
        throw new IOException(
            "PgBouncer on port=" + port + " did not start: " + Files.readString(logFile));
      }
    }
  }

  public static Optional<Path> findExecutable() {
    return Stream.concat(
            Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator)),
            Stream.of("/usr/sbin"))
        .map(directory -> Path.of(directory, "pgbouncer"))
        .filter(Files::isExecutable)
        .findFirst();
  }

  /** Releases before 1.21 do not support named prepared statements. */
  public String getUri() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=phasegate&prepareThreshold=0";
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
