package io.phasegate.store.queue;

import io.phasegate.consensus.RaftOptions;
import io.phasegate.core.runtime.Disk;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.NodeContext;
import io.phasegate.rpc.NodeService;
import io.phasegate.store.replicated.StoreNode;
import io.phasegate.store.replicated.storage.StorageEngine;

/** Starts nodes of the built-in queue. */
public final class QueueNode {
  private QueueNode() {}

  public static NodeService start(NodeContext context) {
    return StoreNode.start(context, StoreKind.QUEUE, createLogic(context));
  }

  /** Starts a node on {@code disk} and {@code engine}, such as those of a simulation. */
  public static NodeService start(NodeContext context, Disk disk, StorageEngine engine) {
    return start(context, disk, engine, RaftOptions.DEFAULT);
  }

  public static NodeService start(
      NodeContext context, Disk disk, StorageEngine engine, RaftOptions raftOptions) {
    return StoreNode.start(
        context, StoreKind.QUEUE, createLogic(context), disk, engine, raftOptions);
  }

  private static QueueLogic createLogic(NodeContext context) {
    return new QueueLogic(
        context.environment(), new ProducerHistory(ProducerHistory.DEFAULT_CAPACITY));
  }
}
