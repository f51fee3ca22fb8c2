package io.phasegate.simulator.cluster;

import com.google.protobuf.ByteString;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.internal.consensus.RaftOptions;
import io.phasegate.internal.coordinator.CoordinatorNode;
import io.phasegate.internal.node.ClusterNode;
import io.phasegate.internal.node.CoordinatorService;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.NodeService;
import io.phasegate.internal.store.queue.QueueNode;
import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.internal.store.replicated.storage.KeyValueStorage;
import io.phasegate.internal.store.replicated.storage.MemoryStorage;
import io.phasegate.internal.store.replicated.storage.StorageEngine;
import io.phasegate.internal.store.table.TableNode;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * Starts one node of a cluster with {@link ClusterOptions#DEFAULT} alone on given files, and
 * returns the state to which it replays its log. A later build calls it through a class loader, so
 * keep its name and its signature, which has only JDK types.
 */
public final class NodeReplay
    implements BiFunction<String, Map<String, byte[]>, Map<String, byte[]>> {
  /** The only key of a coordinator's state. Its value is a {@code CoordinatorSnapshot}. */
  public static final String SNAPSHOT_KEY = "snapshot";

  /**
   * Returns the storage of each shard, with its directory and the hexadecimal key as keys.
   *
   * @param files as from {@link SimulatedDisk#exportFiles}
   */
  @Override
  public Map<String, byte[]> apply(String nodeId, Map<String, byte[]> files) {
    SimulatedDisk disk = new SimulatedDisk();
    files.forEach(
        (path, contents) -> disk.replaceFile(Path.of(path), ByteString.copyFrom(contents)));
    ClusterConfig cluster =
        SimulatedCluster.createConfig(
            ClusterOptions.DEFAULT, StoreKind.TABLE, StoreKind.QUEUE, StoreKind.CACHE);
    ClusterNode node = ClusterNode.getNode(cluster, nodeId);
    Map<Path, KeyValueStorage> storages = new TreeMap<>();
    StorageEngine engine =
        (storageDisk, directory) -> {
          KeyValueStorage storage = new MemoryStorage(storageDisk, directory);
          storages.put(directory, storage);
          return storage;
        };
    Simulation simulation = new Simulation(1);
    NodeService service =
        simulation
            .startProcess(nodeId)
            .startNode(
                cluster, node.config(), context -> startService(node, context, disk, engine));
    simulation.runFor(Duration.ofSeconds(1));
    if (service instanceof CoordinatorNode coordinator) {
      return Map.of(
          SNAPSHOT_KEY, simulation.awaitResult(coordinator.getAppliedState()).toByteArray());
    }
    Map<String, byte[]> state = new TreeMap<>();
    storages.forEach(
        (directory, storage) -> {
          try (Cursor cursor = storage.openCursor(new byte[0], new byte[] {(byte) 0xff})) {
            while (cursor.advance()) {
              state.put(
                  directory + "/" + HexFormat.of().formatHex(cursor.getKey()), cursor.getValue());
            }
          }
        });
    return state;
  }

  private static NodeService startService(
      ClusterNode node, NodeContext context, SimulatedDisk disk, StorageEngine engine) {
    return switch (node.kind()) {
      case COORDINATOR -> CoordinatorService.start(context, disk);
      case TABLE -> TableNode.start(context, disk, engine, RaftOptions.DEFAULT);
      case QUEUE -> QueueNode.start(context, disk, engine, RaftOptions.DEFAULT);
      default -> throw new IllegalArgumentException("nodeId=" + node.getId() + " has no log");
    };
  }
}
