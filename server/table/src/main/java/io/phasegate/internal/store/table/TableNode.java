package io.phasegate.internal.store.table;

import io.phasegate.internal.consensus.RaftOptions;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.NodeService;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.store.replicated.StoreNode;
import io.phasegate.internal.store.replicated.storage.StorageEngine;
import io.phasegate.protocol.StoreKind;

/** Starts nodes of the built-in table. */
public final class TableNode {
  private TableNode() {}

  public static NodeService start(NodeContext context) {
    return StoreNode.start(context, StoreKind.TABLE, createLogic(context));
  }

  /** Starts a node on {@code disk} and {@code engine}, such as those of a simulation. */
  public static NodeService start(NodeContext context, Disk disk, StorageEngine engine) {
    return start(context, disk, engine, RaftOptions.DEFAULT);
  }

  public static NodeService start(
      NodeContext context, Disk disk, StorageEngine engine, RaftOptions raftOptions) {
    return StoreNode.start(
        context, StoreKind.TABLE, createLogic(context), disk, engine, raftOptions);
  }

  static TableLogic createLogic(NodeContext context) {
    return new TableLogic(
        context.environment(), context.cluster().getStore(StoreKind.TABLE).shardCount());
  }
}
