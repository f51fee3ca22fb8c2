package io.phasegate.simulator.cluster;

import io.phasegate.internal.consensus.protocol.BackupManifest;
import io.phasegate.internal.node.ClusterNode;
import io.phasegate.internal.node.backup.BackupDirectory;
import io.phasegate.internal.node.backup.BackupDriver;
import io.phasegate.internal.node.backup.NodeRestorer;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.EvictMembers;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A running backup command, on a host of its own. */
final class SimulatedBackup {
  static final String HOST = "backup";
  static final Path DIRECTORY = Path.of("/backup");

  final SimulatedDisk disk = new SimulatedDisk();
  final List<String> progressLines = new ArrayList<>();
  final SimulatedProcess process;
  final CompletableFuture<BackupManifest> result;
  private final SimulatedCluster cluster;

  SimulatedBackup(Simulation simulation, SimulatedCluster cluster) {
    this.cluster = cluster;
    process = simulation.startProcess(HOST);
    result =
        new BackupDriver(
                process,
                new ChannelPool(process.createTransport()),
                cluster.getConfig(),
                Duration.ofSeconds(15),
                process.createWorkerPool("backup", 1),
                progressLines::add)
            .createBackup(new BackupDirectory(disk, DIRECTORY));
  }

  NodeRestorer openRestorer(SimulatedDisk backupDisk) {
    return new NodeRestorer(cluster.getConfig(), new BackupDirectory(backupDisk, DIRECTORY));
  }

  /** The restored coordinator has not seen the end of a member of the backup. */
  void evictMember(SimulatedProcess member) {
    cluster.executeCommand(
        AdminCommand.newBuilder().setEvict(EvictMembers.newBuilder().setHost(member.getHost())));
  }

  /** Restarts every node on a new disk, which has the durable part of the backup. */
  void restoreCluster() {
    NodeRestorer restorer = openRestorer(disk.createImage());
    cluster.getNodes().forEach(node -> node.getProcess().kill());
    for (ClusterNode node : ClusterNode.listNodes(cluster.getConfig())) {
      SimulatedDisk nodeDisk = new SimulatedDisk();
      if (node.kind().isDurable()) {
        restorer.restoreNode(node, nodeDisk);
      }
      cluster.getNode(node.getId()).restart(nodeDisk.createImage());
    }
  }
}
