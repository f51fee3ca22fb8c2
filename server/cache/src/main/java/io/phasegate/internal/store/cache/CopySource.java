package io.phasegate.internal.store.cache;

import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.internal.store.cache.StoredEntry.Field;
import io.phasegate.internal.store.cache.StoredEntry.Flag;
import io.phasegate.protocol.CopiedEntries;
import io.phasegate.protocol.CopiedEntry;
import io.phasegate.protocol.CopiedKey;
import io.phasegate.protocol.CopiedKeyPage;
import io.phasegate.protocol.EntryCopyRequest;
import io.phasegate.protocol.WriteOrder;
import java.util.List;

/** Serves the cache-only entries of a replica to a peer's {@link EntryCopier}. Thread-safe. */
final class CopySource {
  private static final int MAX_PAGE_BYTES = 256 << 10;

  private final ReplicaMemory memory;
  private final ReplicaFence fence;
  private final StartNumbers startNumbers;
  private final ReplicaAdmission admission;

  CopySource(
      ReplicaMemory memory,
      ReplicaFence fence,
      StartNumbers startNumbers,
      ReplicaAdmission admission) {
    this.admission = admission;
    this.memory = memory;
    this.fence = fence;
    this.startNumbers = startNumbers;
  }

  CopiedKeyPage listKeys(EntryCopyRequest request) {
    admitRequest(request);
    CopiedKeyPage.Builder page = CopiedKeyPage.newBuilder();
    ScanPosition position = ScanPosition.parseStart(request.getPosition());
    if (request.hasRevokedOrder() && request.getPosition().isEmpty()) {
      revokeWrites(request.getRevokedOrder());
    }
    if (memory.isCopyComplete()) {
      page.setStartOrder(memory.getStartOrder(Long.MAX_VALUE, startNumbers.getOwnNumber()));
    }
    long nowNanos = memory.getElapsedNanos();
    for (int scannedBytes = 0; position.segmentIndex() < memory.getSegments().size(); ) {
      if (scannedBytes >= MAX_PAGE_BYTES) {
        return page.setNextPosition(position.toBytes()).build();
      }
      Segment segment = memory.getSegments().get(position.segmentIndex());
      EntryLog.Chunk chunk;
      List<String> formats;
      synchronized (segment) {
        chunk = segment.copyChunk(position.address());
        formats = segment.listFormats();
      }
      if (chunk == null) {
        position = new ScanPosition(position.segmentIndex() + 1, 0);
        continue;
      }
      for (StoredEntry entry = chunk.findLiveEntry(0);
          entry != null;
          entry = entry.findNextLiveEntry()) {
        if (!entry.hasFlag(Flag.TABLE_BACKED) && entry.getField(Field.EXPIRY_NANOS) > nowNanos) {
          CopiedKey.Builder key =
              CopiedKey.newBuilder()
                  .setFormat(formats.get(entry.getFormatId()))
                  .setKey(entry.copyKey());
          page.addKeys(request.hasRevokedOrder() ? key.setOrder(entry.getOrder()) : key);
        }
      }
      scannedBytes += chunk.buffer.position();
      position = new ScanPosition(position.segmentIndex(), chunk.getNextChunkAddress());
    }
    return page.build();
  }

  private void revokeWrites(WriteOrder order) {
    WriteOrders.checkOrder(order);
    startNumbers.raiseHighestGeneration(order.getGeneration());
    startNumbers.raiseHighestNumber(order.getStartNumber());
    memory.revokeWrites(order.getSequence());
  }

  CopiedEntries fetchEntries(EntryCopyRequest request) {
    admitRequest(request);
    CopiedEntries.Builder entries =
        CopiedEntries.newBuilder()
            .setCopyIncomplete(!memory.isCopyComplete())
            .addAllRemovalPositions(memory.getRemovalPositions());
    int responseBytes = 0;
    for (int index = 0;
        index < request.getKeysCount() && responseBytes < Limits.MAX_BATCH_BYTES;
        index++) {
      CopiedEntry entry = fetchEntry(EntryKey.of(request.getKeys(index)));
      entries.addEntries(entry);
      responseBytes += entry.getSerializedSize();
    }
    return entries.build();
  }

  /**
   * After this, no write that the requester's earlier incarnation applied can still be applied
   * here. A replacement is refused until it is in the map, because its predecessor may still be
   * running.
   */
  private void admitRequest(EntryCopyRequest request) {
    admission.checkMember(request);
    admission.checkNotRefused();
    startNumbers.raiseHighestNumber(request.getStartNumber());
  }

  private CopiedEntry fetchEntry(EntryKey key) {
    Segment segment = memory.getSegment(key);
    synchronized (segment) {
      long nowNanos = memory.getElapsedNanos();
      StoredEntry entry = segment.findEntry(key, nowNanos);
      if (entry == null || entry.hasFlag(Flag.TABLE_BACKED)) {
        long generation = fence.getFence().getCacheReplicaMap().getGeneration();
        long startNumber = startNumbers.getOwnNumber();
        return CopiedEntry.newBuilder()
            .setOrder(segment.getAbsentKeyOrder(key, generation, startNumber))
            .setRemovalEvidence(
                segment.removalHistory.createEvidence(
                    key.hash(), memory.getStartOrder(generation, startNumber)))
            .build();
      }
      long expiryNanos = entry.getField(Field.EXPIRY_NANOS);
      CopiedEntry.Builder copy =
          CopiedEntry.newBuilder()
              .setOrder(entry.getOrder())
              .setRevision(entry.getField(Field.REVISION))
              .setWriterVersion((int) entry.getField(Field.WRITER_VERSION))
              .setMergedWrites(entry.copyMergedWrites())
              .setRemainingNanos(expiryNanos == Long.MAX_VALUE ? 0 : expiryNanos - nowNanos);
      return (entry.isTombstone() ? copy : copy.setEnvelope(entry.getEnvelope())).build();
    }
  }
}
