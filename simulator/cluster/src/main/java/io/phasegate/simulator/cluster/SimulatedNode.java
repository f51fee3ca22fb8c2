package io.phasegate.simulator.cluster;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.phasegate.consensus.RaftHost;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.Disk;
import io.phasegate.rpc.NodeContext;
import io.phasegate.rpc.NodeService;
import io.phasegate.rpc.RpcHandlers;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.util.Optional;
import java.util.function.BiFunction;

/** One machine with one node. Its host name is the node ID, and its disk outlives its processes. */
public final class SimulatedNode {
  private final Simulation simulation;
  private final ClusterConfig cluster;
  private final NodeConfig config;
  private final BiFunction<NodeContext, Disk, NodeService> serviceFactory;
  private SimulatedDisk disk = new SimulatedDisk();
  private SimulatedProcess process;
  private NodeService service;

  /** Bootstraps the disk and starts the node. */
  SimulatedNode(
      Simulation simulation,
      ClusterConfig cluster,
      NodeConfig config,
      BiFunction<NodeContext, Disk, NodeService> serviceFactory) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.config = config;
    this.serviceFactory = serviceFactory;
    RaftHost.bootstrapNode(disk, cluster.dataDirectory().resolve(config.id()));
    startProcess();
  }

  public String getId() {
    return config.id();
  }

  /** Returns the latest process, which a test can pause or kill. */
  public SimulatedProcess getProcess() {
    return process;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public boolean isReady() {
    return findUnreadyReason().isEmpty();
  }

  public Optional<String> findUnreadyReason() {
    return process.isKilled() ? Optional.of("killed") : service.findUnreadyReason();
  }

  /** Kills the process, if it runs, and starts another on the same disk. */
  public void restart() {
    restart(disk);
  }

  /** Restarts on {@code newDisk}, such as an old image or an empty disk. */
  public void restart(SimulatedDisk newDisk) {
    process.kill();
    disk = newDisk;
    startProcess();
  }

  private void startProcess() {
    process = simulation.startProcess(config.address().host());
    NodeContext context =
        new NodeContext(
            cluster,
            config,
            process,
            process.createTransport(),
            new RpcHandlers(),
            new CompositeMeterRegistry());
    service = serviceFactory.apply(context, disk);
    context.transport().listen(config.address(), context.handlers());
  }
}
