package io.phasegate.node;

import io.phasegate.consensus.SystemDisk;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.protocol.StoreKind;
import io.phasegate.relay.RelayNode;
import io.phasegate.rpc.NodeContext;
import io.phasegate.rpc.NodeService;
import io.phasegate.store.cache.CacheNode;
import io.phasegate.store.queue.QueueNode;
import io.phasegate.store.table.TableNode;
import java.util.List;
import java.util.Locale;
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
    return store == null ? List.of() : store.nodes();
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
      case CACHE -> CacheNode.start(context);
      case RELAY -> RelayNode.start(context);
    };
  }
}
