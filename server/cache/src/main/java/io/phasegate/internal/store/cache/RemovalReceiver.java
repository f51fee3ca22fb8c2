package io.phasegate.internal.store.cache;

import com.google.protobuf.UInt64Value;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.protocol.Removal;
import io.phasegate.protocol.RemovalBatch;
import io.phasegate.protocol.RemovalPosition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Applies the batches of the peers' {@link RemovalSender}s. Confined to its event loop. */
final class RemovalReceiver {
  private final ReplicaMemory memory;
  private final ReplicaFence fence;
  private final StartNumbers startNumbers;
  private final Map<String, RemovalPosition> positionsByNodeId = new TreeMap<>();

  RemovalReceiver(ReplicaMemory memory, ReplicaFence fence, StartNumbers startNumbers) {
    this.memory = memory;
    this.fence = fence;
    this.startNumbers = startNumbers;
  }

  /** Returns the replica's start number. */
  UInt64Value applyBatch(RemovalBatch batch) {
    fence.checkRecovered();
    for (Removal removal : batch.getRemovalsList()) {
      WriteOrders.checkOrder(removal.getOrder());
      startNumbers.raiseHighestNumber(removal.getOrder().getStartNumber());
      startNumbers.raiseHighestGeneration(removal.getOrder().getGeneration());
      Segment segment = memory.getSegment(removal.getKeyHash());
      synchronized (segment) {
        segment.applyPeerRemoval(removal);
      }
    }
    positionsByNodeId.put(batch.getNodeId(), batch.getPosition());
    memory.setRemovalPositions(List.copyOf(positionsByNodeId.values()));
    return UInt64Value.of(startNumbers.getOwnNumber());
  }
}
