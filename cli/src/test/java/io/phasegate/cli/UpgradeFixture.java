package io.phasegate.cli;

import static java.util.Objects.requireNonNull;

import io.phasegate.harness.servers.FreePorts;
import io.phasegate.harness.servers.PostgresServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Today's nodes on the files that an earlier release left. src/test/upgrade/generate.sh wrote them.
 */
final class UpgradeFixture implements AutoCloseable {
  private static final Pattern PORT = Pattern.compile("(?<=:)[0-9]+(?=\")");

  final TestCluster nodes;
  private final Path directory;
  private final @Nullable PostgresServer database;

  UpgradeFixture(String release, String name, Path directory) throws Exception {
    this.directory = directory;
    extractArchive("/upgrade/" + release + "/" + name + ".zip");
    Path clusterFile = directory.resolve("cluster.yaml");
    String settings =
        PORT.matcher(Files.readString(clusterFile)).replaceAll(port -> allocatePort());
    if (Files.exists(directory.resolve("dump.sql"))) {
      ServerAssumptions.assumeServersInstalled();
      database = PostgresServer.start(directory, ProcessBuilder::start, List.of());
      settings = settings.replaceAll("jdbc:[^']+'", database.getUri() + "', acceptDataLoss: true");
      restoreDump();
    } else {
      database = null;
    }
    Files.writeString(clusterFile, settings);
    if (Files.exists(directory.resolve("backup"))) {
      CommandResult.runCommand("restore", directory.resolve("backup"), "--cluster", clusterFile)
          .expectExitCode(ExitCode.SUCCESS);
    }
    nodes = new TestCluster(clusterFile).startAllNodes();
  }

  /** Returns "FORMAT ROW_INDEX REVISION STORED_VERSION" of each row, as that release read it. */
  List<String> readRecordedRevisions() throws IOException {
    return Files.readAllLines(directory.resolve("revisions.txt"));
  }

  boolean hasDatabase() {
    return database != null;
  }

  List<String> executeSql(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(requireNonNull(database).getUri())) {
      return PostgresCluster.executeSql(connection, sql);
    }
  }

  @Override
  public void close() {
    nodes.close();
    if (database != null) {
      database.close();
    }
  }

  private void restoreDump() throws IOException, SQLException {
    executeSql(Files.readString(directory.resolve("dump.sql")));
    // Delays and leases then end as if the dump had just been taken, whatever this machine's date.
    executeSql(
        "UPDATE phasegate.messages SET ready_at = ready_at + (now() - timestamptz '%s')"
            .formatted(Files.readString(directory.resolve("dump-time.txt")).strip()));
  }

  private void extractArchive(String resourceName) throws IOException {
    try (ZipInputStream archive =
        new ZipInputStream(requireNonNull(getClass().getResourceAsStream(resourceName)))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        if (entry.isDirectory()) {
          Files.createDirectories(directory.resolve(entry.getName()));
        } else {
          Files.copy(archive, directory.resolve(entry.getName()));
        }
      }
    }
  }

  private static String allocatePort() {
    try {
      return Integer.toString(FreePorts.allocatePort());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
