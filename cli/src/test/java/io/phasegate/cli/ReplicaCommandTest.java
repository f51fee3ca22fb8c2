package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.consensus.RaftHost;
import io.phasegate.internal.consensus.SystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaCommandTest {
  @TempDir private Path directory;

  @Test
  void restoresGroupFromTheOnlyRemainingDisk() throws IOException, InterruptedException {
    try (TestCluster cluster = new TestCluster(directory, 3, "").startAllNodes()) {
      cluster.connectClient("web", Ratings.OLD_FORMAT).close();
      assertThat(cluster.runSuccessfully("replica trust-disk table-1 --accept-data-loss"))
          .startsWith("No change");
      // Only the leader is certain to hold every committed entry.
      String survivorId =
          cluster.runCommand("status --json").parseJson().path("leaderNodeId").asText();
      String emptiedId = survivorId.equals("coordinator-1") ? "coordinator-2" : "coordinator-1";
      cluster.stopNodes();
      Path dataDirectory = cluster.config.dataDirectory();
      new SystemDisk().deleteRecursively(dataDirectory.resolve(emptiedId));
      cluster.startNode(survivorId);
      cluster.startNode(emptiedId);
      assertThat(cluster.runCommand("status --timeout 2s").exitCode())
          .isNotEqualTo(ExitCode.SUCCESS);

      for (String nodeId : List.of(emptiedId, survivorId)) {
        cluster.runSuccessfully(
            "replica trust-disk " + nodeId + " --reason disks-lost --accept-data-loss");
      }

      // Only the stores' fences can show that the trusted disk lacks no epoch.
      assertThat(cluster.runCommand("status --timeout 2s").exitCode())
          .isNotEqualTo(ExitCode.SUCCESS);
      cluster.config.stores().values().stream()
          .flatMap(store -> store.nodes().stream())
          .forEach(node -> cluster.startNode(node.id()));

      assertThat(cluster.runSuccessfully("status")).contains("rating: writes v1");
      assertThat(dataDirectory.resolve(emptiedId).resolve("raft/audit.log"))
          .content()
          .contains("disks-lost");
    }
  }

  @Test
  void finishesRestoreOfSomeTableShardsOnlyIfTheLossIsAccepted() throws Exception {
    Path clusterFile =
        Files.writeString(
            directory.resolve("cluster.yaml"),
            """
            dataDirectory: data
            coordinator: {nodes: %s}
            table: {shards: 2, replicas: 1, nodes: %s}
            queue: {shards: 1, replicas: 1, nodes: %s}
            """
                .formatted(
                    TestCluster.formatNodes("coordinator", 1),
                    TestCluster.formatNodes("table", 2),
                    TestCluster.formatNodes("queue", 1)));
    try (TestCluster cluster = new TestCluster(clusterFile).startAllNodes()) {
      cluster.stopNode("table-1");
      RaftHost.markRestored(new SystemDisk(), cluster.config.dataDirectory().resolve("table-1"));
      cluster.startNode("table-1");
      TestCluster.waitUntil(() -> cluster.runSuccessfully("status").contains("finish-restore"));

      assertThat(
              cluster
                  .runCommand("replica finish-restore")
                  .expectExitCode(ExitCode.REFUSED)
                  .errors())
          .contains("shards=[1] are not restored");
      cluster.runSuccessfully("replica finish-restore --accept-data-loss");
      cluster.waitUntilReady("table-1");
    }
  }

  @Test
  void refusesCacheNodeUnknownNodeAndUnconfirmedRisk() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1, "")) {
      assertThat(
              cluster
                  .runCommand("replica trust-disk table-1")
                  .expectExitCode(ExitCode.REFUSED)
                  .errors())
          .contains("--accept-data-loss");
      assertThat(
              cluster
                  .runCommand("replica trust-disk cache-1 --accept-data-loss")
                  .expectExitCode(ExitCode.USAGE)
                  .errors())
          .contains("nodeId=cache-1");
      assertThat(
              cluster
                  .runCommand("replica trust-disk table-9 --accept-data-loss")
                  .expectExitCode(ExitCode.USAGE)
                  .errors())
          .contains("table-9");
    }
  }
}
