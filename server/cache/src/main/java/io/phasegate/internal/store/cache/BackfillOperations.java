package io.phasegate.internal.store.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.store.cache.StoredEntry.Field;
import io.phasegate.internal.store.cache.StoredEntry.Flag;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertResponse;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.InspectRecordRequest;
import io.phasegate.protocol.InspectRecordResponse;
import io.phasegate.protocol.RepairRecordRequest;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.VersionCounts;

/** Counts, converts and repairs entries, with the contracts of {@code FencedStore}. Thread-safe. */
final class BackfillOperations {
  private static final int RECORDS_PER_YIELD_POINT = 16;

  private final ReplicaMemory memory;
  private final ReplicaFence fence;
  private final StartNumbers startNumbers;

  BackfillOperations(ReplicaMemory memory, ReplicaFence fence, StartNumbers startNumbers) {
    this.startNumbers = startNumbers;
    this.memory = memory;
    this.fence = fence;
  }

  VersionCounts countVersions(CountVersionsRequest request) {
    if (memory.isAwaitingCopies()) {
      // A copy of an unconverted entry could follow a count of zero.
      throw new PhasegateException(ErrorCode.UNAVAILABLE, EntryCopier.COPYING_REASON);
    }
    VersionCounts.Builder counts =
        VersionCounts.newBuilder().setFenceEpoch(fence.getFence().getEpoch());
    memory.visitSegments(segment -> segment.addCounts(request.getFormat(), counts));
    // Read after the entries, so that it covers each peer that has copied one before its
    // conversion.
    return counts
        .setCopyEpoch(
            fence.getFence().getCacheReplicaMap().getGeneration() + startNumbers.getHighestNumber())
        .build();
  }

  /** Runs {@code yieldPoint} often, with no lock held. */
  ConvertResponse convertRecords(ConvertRequest request, Runnable yieldPoint) {
    FenceRules.checkEpoch(fence.getFence(), request.getHeader());
    long nowNanos = memory.getElapsedNanos();
    int convertedCount = 0;
    ConversionReader record = new ConversionReader(request);
    for (int index = 0; record.advance(); index++) {
      if (index % RECORDS_PER_YIELD_POINT == 0) {
        yieldPoint.run();
      }
      Envelope envelope = Messages.parseMessage(Envelope.parser(), record.envelopeBytes);
      EntryKey key = EntryKey.of(request.getFormat(), record.key);
      Segment segment = memory.getSegment(key);
      synchronized (segment) {
        checkWrite(request.getHeader(), key, envelope);
        StoredEntry entry = segment.findEntry(key, nowNanos);
        if (entry != null
            && entry.hasRevisionAndVersion(record.expectedRevision, record.expectedVersion)) {
          segment.replaceEnvelope(key, entry, envelope, record.envelopeBytes);
          convertedCount++;
        }
      }
    }
    return ConvertResponse.newBuilder().setConvertedCount(convertedCount).build();
  }

  InspectRecordResponse inspectRecord(InspectRecordRequest request) {
    EntryKey key = EntryKey.of(request.getFormat(), request.getLocator());
    InspectRecordResponse.Builder response =
        InspectRecordResponse.newBuilder().setKey(key.key().toStringUtf8());
    Segment segment = memory.getSegment(key);
    synchronized (segment) {
      StoredEntry entry = segment.findEntry(key, memory.getElapsedNanos());
      return (entry == null || entry.isTombstone()
              ? response
              : response.setRecord(entry.toScannedRecord()))
          .build();
    }
  }

  Empty repairRecord(RepairRecordRequest request) {
    EntryKey key = EntryKey.of(request.getFormat(), request.getLocator());
    Segment segment = memory.getSegment(key);
    synchronized (segment) {
      FenceRules.checkEpoch(fence.getFence(), request.getHeader());
      if (request.hasReplacement()) {
        checkWrite(request.getHeader(), key, request.getReplacement());
      }
      StoredEntry entry = segment.findEntry(key, memory.getElapsedNanos());
      if (entry == null || entry.getField(Field.REVISION) != request.getExpectedRevision()) {
        throw new PhasegateException(
            ErrorCode.CONFLICT,
            "key="
                + key.key().toStringUtf8()
                + " does not have expectedRevision="
                + request.getExpectedRevision());
      }
      // A table-backed entry must equal its row, so a repair can only remove it.
      if (request.hasReplacement() && !entry.hasFlag(Flag.TABLE_BACKED)) {
        segment.replaceEnvelope(key, entry, request.getReplacement());
      } else {
        segment.deleteEntry(entry);
      }
    }
    return Empty.getDefaultInstance();
  }

  private void checkWrite(RequestHeader header, EntryKey key, Envelope envelope) {
    FenceRules.checkWrite(fence.getFence(), header, key.format(), envelope.getVersion());
    Limits.checkEnvelope(envelope);
  }
}
