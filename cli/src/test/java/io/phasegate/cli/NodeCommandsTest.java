package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.Phasegate;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeCommandsTest {
  record Note(String text) {}

  private static final Format<Note> FORMAT = Format.define("note", 1, JsonCodec.of(Note.class));

  @TempDir private Path directory;

  @Test
  void replacesEveryTableNodeOverTlsForAnApplicationWithTheFirstClusterFile() throws Exception {
    List<String> nodes = TestCluster.formatNodes("table", 6);
    String settings =
        "tlsDirectory: tls%ncoordinator: {nodes: %s}%ntable:%n  shards: 2%n  nodes: %s%n"
            .formatted(TestCluster.formatNodes("coordinator", 1), nodes.subList(0, 3));
    Path firstFile = Files.writeString(directory.resolve("first.yaml"), settings);
    Path grownFile =
        Files.writeString(
            directory.resolve("grown.yaml"), settings + "  addedNodes: " + nodes.subList(3, 6));
    try (TestCluster cluster = new TestCluster(grownFile).startAllNodes();
        Phasegate client = connectClient(firstFile)) {
      client.getTable(FORMAT).put("key", new Note("kept")).getOrThrow();
      assertThat(cluster.runCommand("node drain table-1").expectExitCode(ExitCode.REFUSED).errors())
          .contains("run `phasegate node add` first");
      TestCluster.waitUntil(
          () ->
              cluster
                      .runSuccessfully("members")
                      .lines()
                      .filter(line -> line.contains("phasegate-table"))
                      .count()
                  == 6);

      cluster.runSuccessfully("node add table-4 table-5 table-6");
      cluster.runSuccessfully("node drain table-1 table-2 table-3 --wait");
      List.of("table-1", "table-2", "table-3").forEach(cluster::stopNode);

      assertThat(cluster.runSuccessfully("node list"))
          .doesNotContain("table-1")
          .containsPattern("table-6 +TABLE .* ACTIVE .*\\[0, 1]");
      assertThat(cluster.runSuccessfully("node add table-4")).startsWith("No change");
      assertThat(cluster.runSuccessfully("history"))
          .contains("nodeId=table-2 is drained and removed");
      assertThat(client.getTable(FORMAT).get("key").getOrThrow()).contains(new Note("kept"));

      cluster.stopNodes();
      for (String nodeId : List.of("coordinator-1", "table-4", "table-5", "table-6")) {
        cluster.startNode(nodeId);
      }
      cluster.waitUntilReady("table-6");
      try (Phasegate newClient = connectClient(firstFile)) {
        assertThat(newClient.getTable(FORMAT).get("key").getOrThrow()).contains(new Note("kept"));
      }
    }
  }

  @Test
  void nodeNeedsAnIdOrASubcommand() {
    assertThat(CommandResult.runCommand("node").expectExitCode(ExitCode.USAGE).errors())
        .contains("NODE_ID");
  }

  private static Phasegate connectClient(Path clusterFile) {
    return Phasegate.builder()
        .clusterFile(clusterFile)
        .service("notes")
        .buildName("1")
        .format(FORMAT)
        .connect();
  }
}
