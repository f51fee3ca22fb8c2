package io.phasegate.internal.node;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.config.ClusterLayouts;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.relay.RelayNode;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.NodeService;
import io.phasegate.internal.store.cache.SpareCacheNode;
import io.phasegate.internal.store.queue.QueueNode;
import io.phasegate.internal.store.table.TableNode;
import io.phasegate.protocol.StoreKind;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The service that a node runs. */
public enum NodeKind {
  COORDINATOR(null),
  TABLE(StoreKind.TABLE),
  QUEUE(StoreKind.QUEUE),
  CACHE(StoreKind.CACHE),
  RELAY(null);

  private final @Nullable StoreKind storeKind;

  NodeKind(@Nullable StoreKind storeKind) {
    this.storeKind = storeKind;
  }

  /** Returns the nodes of this kind, of which {@code cluster} may have none. */
  public List<NodeConfig> getNodes(ClusterConfig cluster) {
    if (storeKind == null) {
      return this == RELAY ? cluster.relay().nodes() : cluster.coordinator().nodes();
    }
    StoreConfig store = cluster.stores().get(storeKind);
    return store == null ? List.of() : store.listAllNodes();
  }

  /** Returns whether a cluster with {@code layout} has the section of this kind. */
  boolean isInLayout(Map<String, String> layout) {
    return storeKind == null || ClusterLayouts.containsStore(layout, storeKind);
  }

  /** Returns whether a node of this kind holds Raft replicas. */
  public boolean isDurable() {
    return this != CACHE && this != RELAY;
  }

  /** Returns the name of this kind's section in cluster and scenario files. */
  public String getSectionName() {
    return name().toLowerCase(Locale.ROOT);
  }

  NodeService startService(NodeContext context) {
    return switch (this) {
      case COORDINATOR -> CoordinatorService.start(context, new SystemDisk());
      case TABLE -> TableNode.start(context);
      case QUEUE -> QueueNode.start(context);
      case CACHE -> SpareCacheNode.startNode(context);
      case RELAY -> RelayNode.start(context);
    };
  }
}
