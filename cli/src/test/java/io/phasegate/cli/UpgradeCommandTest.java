package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.protocol.ClusterVersionRange;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpgradeCommandTest {
  private static final int VERSION = ClusterVersions.SUPPORTED.getMaxVersion();
  private static final ClusterVersionRange PREVIOUS = ClusterVersions.createRange(1, VERSION - 1);
  private static final List<String> NODE_IDS =
      List.of("coordinator-1", "table-1", "queue-1", "cache-1");

  @Test
  void finalizesAfterLastNodeAndThenRefusesItsPreviousBuild(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, "")) {
      NODE_IDS.forEach(nodeId -> cluster.startNode(nodeId, PREVIOUS));
      waitForStatus(cluster, "phasegate-table", "phasegate-cache");
      assertThat(cluster.runSuccessfully("upgrade finalize")).startsWith("No change");

      for (String nodeId : List.of("coordinator-1", "table-1", "queue-1")) {
        cluster.stopNode(nodeId);
        cluster.startNode(nodeId);
      }
      waitForStatus(cluster, "to cluster version " + VERSION + ": not finalized", "nodeId=cache-1");
      assertThat(cluster.runCommand("upgrade finalize").expectExitCode(ExitCode.REFUSED).errors())
          .contains("nodeId=cache-1 supports only clusterVersion=");

      cluster.stopNode("cache-1");
      cluster.startNode("cache-1");
      waitForStatus(cluster, "ready for `phasegate upgrade finalize`");
      assertThat(cluster.runSuccessfully("upgrade finalize"))
          .contains("finalized clusterVersion=" + VERSION);
      assertThat(cluster.runSuccessfully("status"))
          .contains("cluster version " + VERSION)
          .doesNotContain("Upgrade of Phasegate");

      for (String nodeId : List.of("cache-1", "table-1")) {
        cluster.stopNode(nodeId);
        assertThatThrownBy(
                () -> {
                  throw cluster.startNode(nodeId, PREVIOUS).awaitTermination();
                })
            .hasMessageContaining("the upgrade is finalized, so use the later release");
      }
    }
  }

  private static void waitForStatus(TestCluster cluster, String... expectedTexts) throws Exception {
    TestCluster.waitUntil(
        () ->
            List.of(expectedTexts).stream().allMatch(cluster.runSuccessfully("status")::contains));
  }
}
