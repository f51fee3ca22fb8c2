package io.phasegate.internal.node.backup;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.config.ClusterLayouts;
import io.phasegate.internal.config.Placement;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A Raft group of a cluster.
 *
 * @param store null for the coordinator
 */
record ReplicaGroup(@Nullable StoreKind store, int groupId) {
  static final ReplicaGroup COORDINATOR = new ReplicaGroup(null, 0);

  /** Returns every group, or throws FAILED_PRECONDITION if the table or the queue is external. */
  static List<ReplicaGroup> listGroups(ClusterConfig cluster) {
    List<ReplicaGroup> groups = new ArrayList<>(List.of(COORDINATOR));
    for (StoreKind kind : listDurableStores(cluster)) {
      StoreConfig config = cluster.getStore(kind);
      if (!config.type().equals(StoreConfig.BUILT_IN)) {
        throw new PhasegateException(
            ErrorCode.FAILED_PRECONDITION,
            "the cluster has %s.type=%s, but backup and restore support only built-in stores; use the database's own backup"
                .formatted(ClusterLayouts.getSectionName(kind), config.type()));
      }
      for (int shard = 0; shard < config.shardCount(); shard++) {
        groups.add(new ReplicaGroup(kind, shard));
      }
    }
    return groups;
  }

  static List<StoreKind> listDurableStores(ClusterConfig cluster) {
    return Stream.of(StoreKind.TABLE, StoreKind.QUEUE)
        .filter(cluster.stores()::containsKey)
        .toList();
  }

  /** Returns the group's subdirectory in a backup. */
  String getName() {
    return store == null ? "coordinator" : ClusterLayouts.getSectionName(store) + "/" + groupId;
  }

  /** Returns the holders of the group's slots, with the preferred leader first. */
  List<NodeConfig> listReplicas(ClusterConfig cluster, Placement placement) {
    return store == null ? cluster.coordinator().nodes() : placement.getReplicas(store, groupId);
  }

  /** Adds the group's name to the failure of {@code call}. */
  <T> CompletableFuture<T> describeFailure(CompletableFuture<T> call) {
    return call.exceptionally(
        error -> {
          PhasegateException failure = PhasegateException.from(error);
          throw new PhasegateException(
              failure.getCode(), "group=" + getName() + ": " + failure.getFailure().getMessage());
        });
  }
}
