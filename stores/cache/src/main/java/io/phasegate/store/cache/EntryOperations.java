package io.phasegate.store.cache;

import io.phasegate.core.Limits;
import io.phasegate.core.store.FenceRules;
import io.phasegate.protocol.CacheEntry;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EntryAddress;
import io.phasegate.protocol.FillEntryRequest;
import io.phasegate.protocol.FillToken;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.InvalidateEntryRequest;
import io.phasegate.protocol.ReadEntryRequest;
import io.phasegate.protocol.ReadEntryResponse;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.WriteEntryRequest;
import io.phasegate.protocol.WriteEntryResponse;
import io.phasegate.store.cache.StoredEntry.Field;
import io.phasegate.store.cache.StoredEntry.Flag;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The foreground operations of a replica, with the contracts of {@code CacheStore}. Thread-safe.
 */
final class EntryOperations {
  private static final long MAX_ORDER = Long.MAX_VALUE / 2;

  private final ReplicaMemory memory;
  private final ReplicaFence fence;

  EntryOperations(ReplicaMemory memory, ReplicaFence fence) {
    this.memory = memory;
    this.fence = fence;
  }

  ReadEntryResponse readEntry(ReadEntryRequest request) {
    EntryKey key = EntryKey.from(request.getAddress());
    Segment segment = memory.getSegment(key);
    long nowNanos = memory.getElapsedNanos();
    synchronized (segment) {
      FenceRules.checkEpoch(fence.getFence(request.getAddress()), request.getHeader());
      ReadEntryResponse.Builder response =
          ReadEntryResponse.newBuilder().setToken(memory.issueToken());
      StoredEntry entry = segment.findEntry(key, nowNanos);
      if (entry == null || !request.getReadableVersionsList().contains(entry.getVersion())) {
        return response.setFillInProgress(segment.recordMiss(key, nowNanos)).build();
      }
      entry.setFlag(Flag.REFERENCED, true);
      return response
          .setEntry(
              CacheEntry.newBuilder()
                  .setRevision(entry.getField(Field.REVISION))
                  .setTableBacked(entry.hasFlag(Flag.TABLE_BACKED))
                  .setEnvelope(entry.getEnvelope()))
          .build();
    }
  }

  Empty fillEntry(FillEntryRequest request) {
    EntryKey key = EntryKey.from(request.getAddress());
    Segment segment = memory.getSegment(key);
    long nowNanos = memory.getElapsedNanos();
    synchronized (segment) {
      checkWrite(request.getHeader(), request.getAddress(), request.getEntry());
      StoredEntry stored = segment.findEntry(key, nowNanos);
      boolean hasNewerRow =
          stored != null
              && stored.hasFlag(Flag.TABLE_BACKED)
              && stored.getField(Field.REVISION) > request.getEntry().getRevision();
      if (!hasNewerRow
          && isTokenValid(request.getToken(), segment.getMinTokenCounter(key, stored))) {
        segment
            .storeEntry(key, stored, request.getEntry())
            .setField(Field.EXPIRY_NANOS, computeExpiry(nowNanos, request.getTtlMillis()));
      }
    }
    return Empty.getDefaultInstance();
  }

  WriteEntryResponse writeEntry(WriteEntryRequest request) {
    EntryKey key = EntryKey.from(request.getAddress());
    Limits.checkSize("order", request.getOrder(), MAX_ORDER);
    Segment segment = memory.getSegment(key);
    long nowNanos = memory.getElapsedNanos();
    synchronized (segment) {
      checkWrite(request.getHeader(), request.getAddress(), request.getEntry());
      memory.advanceTokenCounter(request.getOrder());
      FillToken token = memory.issueToken();
      WriteEntryResponse.Builder response = WriteEntryResponse.newBuilder().setToken(token);
      StoredEntry stored = segment.findEntry(key, nowNanos);
      if (stored != null
          && request.getMergeBelowVersion() != 0
          && request.getReadableVersionsList().contains(stored.getVersion())
          && stored.getField(Field.REVISION) != request.getEntry().getRevision()
          && (stored.getVersion() < request.getMergeBelowVersion()
              || !stored.getResiduals().isEmpty())) {
        return response
            .setUnmergedEnvelope(stored.getEnvelope())
            .setUnmergedOrder(stored.getField(Field.ORDER))
            .build();
      }
      StoredEntry applied =
          memory.isOwnToken(request.getToken())
              ? applyWrite(request, segment, key, stored, nowNanos)
              : null;
      if (applied != null) {
        applied.raiseField(
            Field.MIN_TOKEN_COUNTER,
            request.getFirstCounter() == 0 ? token.getCounter() : request.getFirstCounter());
      }
      return response.setApplied(applied != null).build();
    }
  }

  /** Returns the entry that holds or supersedes the write, or null if the writer must retry. */
  private @Nullable StoredEntry applyWrite(
      WriteEntryRequest request,
      Segment segment,
      EntryKey key,
      @Nullable StoredEntry stored,
      long nowNanos) {
    long revision = request.getEntry().getRevision();
    if (stored != null && stored.getField(Field.REVISION) == revision) {
      stored.raiseField(Field.ORDER, request.getOrder());
      return stored;
    }
    if (stored != null
        && (stored.getField(Field.ORDER) > request.getOrder()
            || (stored.getField(Field.ORDER) == request.getOrder()
                && stored.getField(Field.REVISION) > revision))) {
      // A writer whose token is as new as firstCounter was still running after this set began.
      return request.getFirstCounter() != 0
              && stored.getField(Field.WRITE_COUNTER) >= request.getFirstCounter()
          ? stored
          : null;
    }
    if (!isTokenValid(request.getToken(), segment.getMinTokenCounter(key, stored))) {
      return null;
    }
    StoredEntry entry = segment.storeEntry(key, stored, request.getEntry());
    entry.setField(Field.ORDER, request.getOrder());
    entry.setField(Field.WRITE_COUNTER, request.getToken().getCounter());
    entry.setField(Field.EXPIRY_NANOS, computeExpiry(nowNanos, request.getTtlMillis()));
    entry.setFlag(Flag.REFERENCED, stored != null);
    return entry;
  }

  Empty invalidateEntry(InvalidateEntryRequest request) {
    // No length check: a long row key and a prefix can form a key that no entry can have.
    EntryKey key =
        EntryKey.of(request.getAddress().getFormat(), request.getAddress().getKeyBytes());
    Segment segment = memory.getSegment(key);
    synchronized (segment) {
      FleetState state = fence.getFence(request.getAddress());
      if (request.hasHeader()) {
        FenceRules.checkEpoch(state, request.getHeader());
      }
      segment.invalidateEntry(key, memory.issueToken().getCounter());
    }
    return Empty.getDefaultInstance();
  }

  private void checkWrite(RequestHeader header, EntryAddress address, CacheEntry entry) {
    FenceRules.checkWrite(
        fence.getFence(address), header, address.getFormat(), entry.getEnvelope().getVersion());
    Limits.checkEnvelope(entry.getEnvelope());
  }

  private boolean isTokenValid(FillToken token, long minTokenCounter) {
    return memory.isOwnToken(token) && token.getCounter() >= minTokenCounter;
  }

  private static long computeExpiry(long nowNanos, long ttlMillis) {
    return ttlMillis == 0
        ? Long.MAX_VALUE
        : nowNanos + Math.min(TimeUnit.MILLISECONDS.toNanos(ttlMillis), Long.MAX_VALUE - nowNanos);
  }
}
