package io.phasegate.internal.store.queue;

import io.phasegate.core.store.QueueStore;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.NodeService;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.store.driver.QueueDriver;
import io.phasegate.internal.store.replicated.StoreNode;
import io.phasegate.internal.store.replicated.storage.MemoryStorage;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import io.phasegate.store.conformance.SimulatedStoreCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** A queue of three simulated nodes, and a driver on a fourth host. */
final class SimulatedQueue {
  static final int PRODUCER_CAPACITY = 50;

  final Simulation simulation;
  final SimulatedStoreCluster cluster;
  final QueueStore driver;

  private SimulatedQueue(
      long seed,
      Path directory,
      Supplier<Disk> disks,
      BiFunction<NodeContext, Disk, NodeService> nodes) {
    simulation = new Simulation(seed);
    cluster = new SimulatedStoreCluster(simulation, StoreKind.QUEUE, 2, directory, disks, nodes);
    SimulatedProcess client = simulation.startProcess("client");
    driver =
        new QueueDriver(
            client, new ChannelPool(client.createTransport()), cluster.getStoreConfig());
  }

  static SimulatedQueue startInMemory(long seed) {
    return new SimulatedQueue(
        seed,
        Path.of("/data"),
        SimulatedDisk::new,
        (context, disk) ->
            StoreNode.start(
                context,
                StoreKind.QUEUE,
                new QueueLogic(context.environment(), new ProducerHistory(PRODUCER_CAPACITY)),
                disk,
                MemoryStorage::new));
  }

  static SimulatedQueue startOnRocksDb(Path directory) {
    return new SimulatedQueue(
        1, directory, SystemDisk::new, (context, disk) -> QueueNode.start(context));
  }

  void shiftWallClocks(Duration offset) {
    cluster
        .getStoreConfig()
        .nodes()
        .forEach(node -> cluster.getProcess(node).shiftWallClock(offset));
  }
}
