package io.phasegate.harness.servers;

import static java.util.Objects.requireNonNullElse;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The PostgreSQL programs of this machine: those in the directory PHASEGATE_POSTGRES_BIN, on PATH,
 * or in Debian's location.
 */
public record PostgresInstallation(Path binaryDirectory) {
  public static final String INSTALL_HINT =
      "PostgreSQL is not installed; install it with `apt-get install postgresql`";
  private static final List<String> PROGRAMS =
      List.of("initdb", "postgres", "pg_ctl", "pg_basebackup");
  private static final String UNPRIVILEGED_USER = "nobody";
  private static final String UNPRIVILEGED_GROUP_ID = "65534";

  /** PostgreSQL does not run as root, so root runs it as {@link #UNPRIVILEGED_USER}. */
  private static final boolean RUNS_AS_ROOT = "root".equals(System.getProperty("user.name"));

  public static Optional<PostgresInstallation> findInstallation() {
    String selected = System.getenv("PHASEGATE_POSTGRES_BIN");
    if (selected != null) {
      return Optional.of(new PostgresInstallation(Path.of(selected)));
    }
    File[] debianVersions =
        requireNonNullElse(new File("/usr/lib/postgresql").listFiles(), new File[0]);
    return Stream.concat(
            Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
                .map(Path::of),
            Stream.of(debianVersions)
                .sorted(Comparator.reverseOrder())
                .map(version -> version.toPath().resolve("bin")))
        .filter(
            directory -> PROGRAMS.stream().map(directory::resolve).allMatch(Files::isExecutable))
        .findFirst()
        .map(PostgresInstallation::new);
  }

  /**
   * Returns whether the user that runs the programs can reach the children of {@code directory}.
   */
  public static boolean isTraversable(Path directory) throws IOException {
    for (Path path = directory.toRealPath();
        RUNS_AS_ROOT && path != null;
        path = path.getParent()) {
      if (!Files.getPosixFilePermissions(path).contains(PosixFilePermission.OTHERS_EXECUTE)) {
        return false;
      }
    }
    return true;
  }

  /** Creates a directory in {@code parent} that belongs to the user that runs the programs. */
  static Path createDataDirectory(Path parent) throws IOException {
    Path directory = Files.createTempDirectory(parent, "postgres-").toAbsolutePath();
    if (RUNS_AS_ROOT) {
      Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(parent);
      permissions.add(PosixFilePermission.OTHERS_EXECUTE);
      Files.setPosixFilePermissions(parent, permissions);
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName(UNPRIVILEGED_USER));
    }
    return directory;
  }

  /** Returns the command that runs {@code program} on {@code dataDirectory}. */
  ProcessBuilder createCommand(String program, Path dataDirectory, List<String> arguments) {
    return createUnprivilegedCommand(
        dataDirectory,
        Stream.concat(
                Stream.of(
                    binaryDirectory.resolve(program).toString(), "-D", dataDirectory.toString()),
                arguments.stream())
            .toList());
  }

  static ProcessBuilder createUnprivilegedCommand(Path dataDirectory, List<String> arguments) {
    List<String> command = new ArrayList<>();
    if (RUNS_AS_ROOT) {
      command.addAll(
          List.of(
              "setpriv",
              "--reuid",
              UNPRIVILEGED_USER,
              "--regid",
              UNPRIVILEGED_GROUP_ID,
              "--clear-groups"));
    }

    command.addAll(arguments);
    return new ProcessBuilder(command)
        .directory(dataDirectory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile(dataDirectory).toFile()));
  }

  /** Runs {@code program} to its end, and throws with the log if it fails. */
  void runProgram(String program, Path dataDirectory, String... arguments) throws IOException {
    int exitCode =
        createCommand(program, dataDirectory, List.of(arguments))
            .start()
            .onExit()
            .join()
            .exitValue();
    if (exitCode != 0) {
      throw new IOException(
          program
              + " failed with exitCode="
              + exitCode
              + ": "
              + Files.readString(getLogFile(dataDirectory)));
    }
  }

  static Path getLogFile(Path dataDirectory) {
    return Path.of(dataDirectory + ".log");
  }
}
