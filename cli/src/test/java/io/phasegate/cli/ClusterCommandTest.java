package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.phasegate.harness.servers.FreePorts;
import io.phasegate.rpc.config.ClusterFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ClusterCommandTest {
  @TempDir private Path directory;
  private Path clusterFile;

  private CommandResult runCommand(String... arguments) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + clusterFile)).toArray());
  }

  private void writeClusterFile(int port) throws IOException {
    clusterFile =
        Files.writeString(
            directory.resolve("cluster.yaml"),
            """
        tlsDirectory: tls
        coordinator:
          nodes: [{id: only, address: "127.0.0.1:%d"}]
        """
                .formatted(port));
  }

  @AfterEach
  void stopNodes() {
    runCommand("cluster", "down").expectExitCode(ExitCode.SUCCESS);
  }

  @Test
  void everyCommandIsSafeToRepeat() throws IOException {
    writeClusterFile(FreePorts.allocatePort());
    runCommand("cluster", "init").expectExitCode(ExitCode.SUCCESS);

    String firstOutput = runCommand("cluster", "up").expectExitCode(ExitCode.SUCCESS).output();
    assertThat(firstOutput).containsPattern("only +ready \\(pid [0-9]+\\)");
    assertThat(runCommand("cluster", "up").expectExitCode(ExitCode.SUCCESS).output())
        .isEqualTo(firstOutput);
    assertThat(runCommand("node", "only").expectExitCode(ExitCode.REFUSED).errors())
        .contains("already running");
    runCommand("status").expectExitCode(ExitCode.SUCCESS);

    assertThat(runCommand("cluster", "down").output()).contains("stopped");
    assertThat(runCommand("cluster", "down").output()).contains("No node is running");
  }

  @Test
  void dataAndLogsAreReadableOnlyByOwner() throws IOException {
    clusterFile =
        Files.writeString(
            directory.resolve("cluster.yaml"),
            "coordinator: {nodes: %s}%ntable: {shards: 1, replicas: 1, nodes: %s}%n"
                .formatted(
                    TestCluster.formatNodes("coordinator", 1),
                    TestCluster.formatNodes("table", 1)));
    runCommand("cluster", "init").expectExitCode(ExitCode.SUCCESS);
    Path existingLog = Files.createFile(directory.resolve("data/table-1.log"));
    Files.setPosixFilePermissions(existingLog, PosixFilePermissions.fromString("rw-r--r--"));

    runCommand("cluster", "up").expectExitCode(ExitCode.SUCCESS);
    runCommand("cluster", "down").expectExitCode(ExitCode.SUCCESS);

    try (Stream<Path> paths = Files.walk(directory.resolve("data"))) {
      assertThat(
              paths.filter(
                  path -> path.toString().matches(".*/(table|coordinator)-1(/.*|[.]log)?")))
          .anyMatch(path -> path.endsWith("CURRENT"))
          .allSatisfy(
              path ->
                  assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                      .endsWith("------"));
    }
  }

  @Test
  void upNamesTheCauseWhenANodeExits() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      writeClusterFile(socket.getLocalPort());
      runCommand("cluster", "init").expectExitCode(ExitCode.SUCCESS);

      assertThat(runCommand("cluster", "up").expectExitCode(ExitCode.UNAVAILABLE).errors())
          .contains("nodeId=only exited", "cannot listen on address");
    }
  }

  @Test
  void secondInitDoesNotBootstrapANodeThatLostItsData() throws IOException {
    clusterFile = directory.resolve("cluster.yaml");
    runCommand("cluster", "init").expectExitCode(ExitCode.SUCCESS);
    Path nodeDirectory = ClusterFile.load(clusterFile).dataDirectory().resolve("table-1");
    assertThat(nodeDirectory).isNotEmptyDirectory();
    FileUtils.deleteDirectory(nodeDirectory.toFile());

    assertThat(runCommand("cluster", "init").expectExitCode(ExitCode.SUCCESS).output())
        .startsWith("Already initialized");
    assertThat(nodeDirectory).doesNotExist();
  }

  @Test
  void upStartsNodeOfReplacementMachineWithoutDataDirectory() throws IOException {
    writeClusterFile(FreePorts.allocatePort());
    runCommand("cluster", "init").expectExitCode(ExitCode.SUCCESS);
    FileUtils.deleteDirectory(ClusterFile.load(clusterFile).dataDirectory().toFile());

    assertThat(
            runCommand("cluster", "up", "--timeout=1s").expectExitCode(ExitCode.TIMEOUT).errors())
        .contains("running but not ready");
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> runCommand("cluster", "down").output().contains("stopped"));
  }

  @Test
  void pidFileShowsThatARunningNodeIsNoLongerReady() throws IOException {
    clusterFile =
        Files.writeString(
            directory.resolve("cluster.yaml"),
            "coordinator: {nodes: %s}%n".formatted(TestCluster.formatNodes("coordinator", 3)));
    runCommand("cluster", "init").expectExitCode(ExitCode.SUCCESS);
    runCommand("cluster", "up").expectExitCode(ExitCode.SUCCESS);

    for (String nodeId : List.of("coordinator-2", "coordinator-3")) {
      ProcessHandle.of(Long.parseLong(readPidFile(nodeId).get(0))).orElseThrow().destroyForcibly();
    }

    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> readPidFile("coordinator-1").get(1).contains("no leader is known"));
  }

  private List<String> readPidFile(String nodeId) throws IOException {
    return Files.readAllLines(directory.resolve("data/" + nodeId + ".pid"));
  }

  @Test
  void nodeRefusesAnUnknownId() throws IOException {
    writeClusterFile(1);

    assertThat(runCommand("node", "other").expectExitCode(ExitCode.USAGE).errors())
        .contains("nodeId=other", "[only]");
  }
}
