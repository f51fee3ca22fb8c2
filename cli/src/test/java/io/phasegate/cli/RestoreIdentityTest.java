package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.Phasegate;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.node.ClusterInitializer;
import io.phasegate.internal.node.ClusterNode;
import io.phasegate.internal.node.backup.RestoreFile;
import io.phasegate.protocol.RestoreIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreIdentityTest {
  record Note(String text) {}

  private static final Format<Note> NOTE = Format.define("note", 1, JsonCodec.of(Note.class));

  @TempDir private Path directory;

  @Test
  void servesNothingUntilEveryNodeHasTheSameRestore() throws Exception {
    Path clusterFile =
        Files.writeString(
            directory.resolve("cluster.yaml"),
            "dataDirectory: data%ncoordinator: {nodes: %s}%ntable: {shards: 1, nodes: %s}%n"
                .formatted(
                    TestCluster.formatNodes("coordinator", 1),
                    TestCluster.formatNodes("table", 3)));
    try (TestCluster cluster = new TestCluster(clusterFile).startAllNodes()) {
      for (String day : List.of("monday", "tuesday")) {
        replaceNote(cluster, day);
        cluster.runSuccessfully("backup " + directory.resolve(day));
      }
      cluster.stopNodes();

      restoreNodes(cluster, "monday", "coordinator-1", "table-1", "table-2");
      ClusterNode.listNodes(cluster.config).forEach(node -> cluster.startNode(node.getId()));
      waitForConflict(cluster, "nodes=[table-3] have data that was not restored");
      restartTableNode(cluster, "tuesday");
      waitForConflict(cluster, "nodes=[table-3] have a new restore");
      restartTableNode(cluster, "monday");
      cluster.waitUntilReady("table-3");
      assertThat(replaceNote(cluster, "wednesday")).isEqualTo("monday");

      // A replacement learns the identity, and then misses a second restore of the same backup.
      cluster.stopNode("table-3");
      new SystemDisk().deleteRecursively(cluster.config.dataDirectory().resolve("table-3"));
      cluster.startNode("table-3");
      cluster.waitUntilReady("table-3");
      RestoreFile file =
          new RestoreFile(new SystemDisk(), cluster.config.dataDirectory().resolve("table-3"));
      TestCluster.waitUntil(
          () -> file.readIdentity().orElseThrow().getState() == RestoreIdentity.State.CLOSED);
      cluster.stopNodes();
      restoreNodes(cluster, "monday", "coordinator-1", "table-1", "table-2");
      ClusterNode.listNodes(cluster.config).forEach(node -> cluster.startNode(node.getId()));
      waitForConflict(cluster, "nodes=[table-3] have data that has been in use");
      restartTableNode(cluster, "monday");
      cluster.waitUntilReady("table-3");
      assertThat(replaceNote(cluster, "thursday")).isEqualTo("monday");
    }
  }

  @Test
  void returnsNodeToAnAddressFromWhichItHadMoved() throws Exception {
    List<String> tableNodes = TestCluster.formatNodes("table", 3);
    Path firstFile =
        Files.writeString(
            directory.resolve("first.yaml"),
            "dataDirectory: data%ncoordinator: {nodes: %s}%ntable: {shards: 1, nodes: %s}%n"
                .formatted(TestCluster.formatNodes("coordinator", 1), tableNodes));
    Path movedFile =
        Files.writeString(
            directory.resolve("moved.yaml"),
            Files.readString(firstFile)
                .replace(tableNodes.get(0), TestCluster.formatNodes("table", 1).get(0)));
    try (TestCluster cluster = new TestCluster(firstFile).startAllNodes()) {
      replaceNote(cluster, "monday");
      cluster.stopNode("table-1");
      try (TestCluster moved = new TestCluster(movedFile)) {
        moved.startNode("table-1");
        moved.runSuccessfully("node add table-1");
        moved.waitUntilReady("table-1");
        moved.runSuccessfully("backup " + directory.resolve("monday"));
      }
      cluster.stopNodes();

      restoreNodes(cluster, "monday", "coordinator-1", "table-1", "table-2", "table-3");
      ClusterNode.listNodes(cluster.config).forEach(node -> cluster.startNode(node.getId()));
      cluster.runSuccessfully("status");
      cluster.waitUntilReady("table-1");
      assertThat(replaceNote(cluster, "tuesday")).isEqualTo("monday");
    }
  }

  /** Returns the former text. */
  private static String replaceNote(TestCluster cluster, String text) {
    try (Phasegate client = cluster.connectClient("notes", NOTE)) {
      String formerText = client.getTable(NOTE).get("key").getOrThrow().map(Note::text).orElse("");
      client.getTable(NOTE).put("key", new Note(text)).getOrThrow();
      return formerText;
    }
  }

  private void restartTableNode(TestCluster cluster, String backupName) throws IOException {
    cluster.stopNode("table-3");
    restoreNodes(cluster, backupName, "table-3");
    cluster.startNode("table-3");
  }

  private void restoreNodes(TestCluster cluster, String backupName, String... nodeIds)
      throws IOException {
    for (String nodeId : nodeIds) {
      new SystemDisk().deleteRecursively(cluster.config.dataDirectory().resolve(nodeId));
      ClusterInitializer.restoreNodes(
          cluster.config,
          List.of(ClusterNode.getNode(cluster.config, nodeId)),
          directory.resolve(backupName));
    }
  }

  private static void waitForConflict(TestCluster cluster, String expectedText) throws Exception {
    TestCluster.waitUntil(
        () ->
            cluster
                .runCommand("status --timeout 2s")
                .expectExitCode(ExitCode.UNAVAILABLE)
                .errors()
                .contains(expectedText));
  }
}
