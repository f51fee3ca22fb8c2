package io.phasegate.internal.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.SimulatedProcess;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node moves to another address, while its former process keeps running. */
final class ReplacementTest {
  /** As after the reboot of a replaced machine, or a second start that cannot bind the port. */
  @Test
  void processThatNoPeerReachesStopsNoOther() {
    SimulatedCluster cluster = new SimulatedCluster(3, RaftOptions.DEFAULT);
    cluster.commitValues(5);

    TestNode<ValueList> otherNode = startUnreachedNode(cluster);

    cluster.verifyGroups();
    assertThat(otherNode.host.findUnreadyReason().orElseThrow()).contains("no peer has reached");
  }

  /** The second peer restarts with the former address, and so could form another majority. */
  @Test
  void peersRememberPausedProcessThroughTheirRestart() {
    SimulatedCluster cluster = new SimulatedCluster(3, RaftOptions.DEFAULT);
    cluster.commitValues(5);
    cluster.runForSeconds(1);
    TestNode<ValueList> formerNode = cluster.nodes.remove(0);
    SimulatedProcess formerProcess = cluster.processes.remove(0);
    formerProcess.pause();

    cluster.stopNodes(1, 2);
    cluster.startNodes(2);
    cluster.configs.set(0, new NodeConfig("replica0", new Address("other-host", 7000), 0));
    cluster.disks.set(0, new SimulatedDisk());
    cluster.startNodes(0, 1);
    cluster.runForSeconds(3);
    formerProcess.resume();
    cluster.runForSeconds(3);

    assertThat(formerNode.host.findUnreadyReason().orElse(""))
        .endsWith("another process has started as node=replica0");
  }

  private static TestNode<ValueList> startUnreachedNode(SimulatedCluster cluster) {
    List<NodeConfig> otherConfigs = new ArrayList<>(cluster.configs);
    otherConfigs.set(0, new NodeConfig("replica0", new Address("other-host", 7000), 0));
    SimulatedProcess process = cluster.simulation.startProcess("other-host");
    NodeContext context =
        TestNode.createContext(
            TestNode.createCluster(otherConfigs, Path.of("/data")),
            0,
            process,
            process.createTransport());

    TestNode<ValueList> otherNode =
        new TestNode<>(context, new SimulatedDisk(), RaftOptions.DEFAULT, 1, ValueList::new);
    cluster.runForSeconds(5);

    return otherNode;
  }

  /** Node 0 is the leader. A paused former process resumes after its successor has started. */
  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, false", "1, true"})
  void keepsValuesWhilePeersRestartWithNewAddress(int movedIndex, boolean isPaused) {
    SimulatedCluster cluster = new SimulatedCluster(3, RaftOptions.DEFAULT);
    int firstPeerIndex = 1 - movedIndex;
    int secondPeerIndex = 2;
    cluster.commitValues(5);
    TestNode<ValueList> formerNode = cluster.nodes.remove(movedIndex);
    SimulatedProcess formerProcess = cluster.processes.remove(movedIndex);
    if (isPaused) {
      formerProcess.pause();
    }
    cluster.configs.set(
        movedIndex, new NodeConfig("replica" + movedIndex, new Address("other-host", 7000), 0));
    cluster.disks.set(movedIndex, new SimulatedDisk());
    cluster.startNodes(movedIndex);
    cluster.runForSeconds(2);
    if (isPaused) {
      formerProcess.resume();
    }

    cluster.stopNodes(firstPeerIndex);
    cluster.startNodes(firstPeerIndex);
    cluster.runForSeconds(3);
    for (int index = 0; index < 5; index++) {
      if (formerNode.groups.get(0).isLeader()) {
        cluster.histories.get(0).appendValue(formerNode.groups.get(0));
      }
      cluster.nodes.keySet().forEach(cluster::appendValue);
      cluster.runForSeconds(1);
    }
    cluster.stopNodes(secondPeerIndex);
    cluster.runForSeconds(8);
    cluster.startNodes(secondPeerIndex);

    cluster.verifyGroups();
    assertThat(cluster.histories.get(0).getAcknowledgedCount()).isGreaterThan(10);
    assertThat(formerNode.host.findUnreadyReason().orElseThrow())
        .endsWith("another process has started as node=replica" + movedIndex);
    assertRefusesAsUnavailable(formerNode);
  }

  private static void assertRefusesAsUnavailable(TestNode<ValueList> node) {
    assertThatThrownBy(node.groups.get(0).readLinearizable(() -> 0)::join)
        .cause()
        .isInstanceOfSatisfying(
            PhasegateException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
  }
}
