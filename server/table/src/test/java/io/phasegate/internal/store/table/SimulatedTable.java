package io.phasegate.internal.store.table;

import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.store.TableStore;
import io.phasegate.internal.consensus.RaftOptions;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.NodeService;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.store.driver.TableDriver;
import io.phasegate.internal.store.replicated.ShardLogic;
import io.phasegate.internal.store.replicated.StoreNode;
import io.phasegate.internal.store.replicated.storage.MemoryStorage;
import io.phasegate.internal.store.replicated.storage.StorageEngine;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import io.phasegate.store.conformance.SimulatedStoreCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** A table of three simulated nodes, and a driver on a fourth host. */
final class SimulatedTable implements AutoCloseable {
  static final String CLIENT_HOST = "client";

  final Simulation simulation;
  final SimulatedStoreCluster cluster;
  final TableStore driver;

  private SimulatedTable(
      long seed,
      Path directory,
      Supplier<Disk> diskFactory,
      BiFunction<NodeContext, Disk, NodeService> nodeFactory) {
    simulation = new Simulation(seed);
    cluster =
        new SimulatedStoreCluster(
            simulation, StoreKind.TABLE, 2, directory, diskFactory, nodeFactory);
    SimulatedProcess client = simulation.startProcess(CLIENT_HOST);
    driver =
        new TableDriver(
            client, new ChannelPool(client.createTransport()), cluster.getStoreConfig());
  }

  static SimulatedTable startInMemory(long seed) {
    return startOnEngine(seed, MemoryStorage::new);
  }

  static SimulatedTable startOnEngine(long seed, StorageEngine engine) {
    return new SimulatedTable(
        seed,
        Path.of("/data"),
        SimulatedDisk::new,
        (context, disk) -> TableNode.start(context, disk, engine));
  }

  static SimulatedTable startWithLogic(UnaryOperator<ShardLogic> decorator) {
    return new SimulatedTable(
        1,
        Path.of("/data"),
        SimulatedDisk::new,
        (context, disk) ->
            StoreNode.start(
                context,
                StoreKind.TABLE,
                decorator.apply(TableNode.createLogic(context)),
                disk,
                MemoryStorage::new,
                RaftOptions.DEFAULT));
  }

  static SimulatedTable startOnRocksDb(Path directory) {
    return new SimulatedTable(
        1, directory, SystemDisk::new, (context, disk) -> TableNode.start(context));
  }

  List<NodeConfig> getReplicas(String key) {
    return cluster.getStoreConfig().getReplicas(driver.getShard(key));
  }

  @Override
  public void close() {
    cluster.close();
  }
}
