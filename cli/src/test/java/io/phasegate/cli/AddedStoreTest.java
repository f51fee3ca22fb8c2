package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.internal.node.ClusterInitializer;
import io.phasegate.internal.node.ClusterNode;
import io.phasegate.internal.node.FormerCache;
import io.phasegate.rpc.config.ClusterFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddedStoreTest {
  @Test
  void bootstrapsAddedNodeThatACorrectedFileMovesToThisHost(@TempDir Path directory)
      throws Exception {
    String settings =
        "coordinator: {nodes: %s}\ntable: {nodes: %s}\n"
            .formatted(
                TestCluster.formatNodes("coordinator", 1), TestCluster.formatNodes("table", 1));
    Path file = Files.writeString(directory.resolve("cluster.yaml"), settings);
    List<ClusterNode> earlierNodes;
    try (TestCluster cluster = new TestCluster(file).startAllNodes()) {
      earlierNodes = ClusterNode.listNodes(cluster.config);
    }
    Files.writeString(
        file, settings + "queue: {nodes: %s}".formatted(TestCluster.formatNodes("queue", 1)));
    ClusterConfig extended = ClusterFile.load(file);

    ClusterInitializer.reconfigureNodes(extended, earlierNodes, FormerCache.UNSPECIFIED);
    ClusterInitializer.reconfigureNodes(
        extended, ClusterNode.listNodes(extended), FormerCache.UNSPECIFIED);

    assertThat(directory.resolve("data/queue-1/raft/log")).isNotEmptyDirectory();
  }
}
