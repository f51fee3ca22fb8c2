package io.phasegate.store.cache;

import static java.util.Objects.requireNonNull;

import io.phasegate.core.Limits;
import io.phasegate.core.store.FenceRules;
import io.phasegate.core.store.WriteOrders;
import io.phasegate.protocol.CacheEntry;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EntryAddress;
import io.phasegate.protocol.FillEntryRequest;
import io.phasegate.protocol.FillToken;
import io.phasegate.protocol.InvalidateEntryRequest;
import io.phasegate.protocol.ReadEntryRequest;
import io.phasegate.protocol.ReadEntryResponse;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.WriteEntryRequest;
import io.phasegate.protocol.WriteEntryResponse;
import io.phasegate.protocol.WriteOrder;
import io.phasegate.store.cache.StoredEntry.Field;
import io.phasegate.store.cache.StoredEntry.Flag;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The foreground operations of a replica, with the contracts of {@code CacheStore}. Thread-safe.
 */
final class EntryOperations {
  private final ReplicaMemory memory;
  private final ReplicaFence fence;
  private final StartNumbers startNumbers;

  EntryOperations(ReplicaMemory memory, ReplicaFence fence, StartNumbers startNumbers) {
    this.memory = memory;
    this.fence = fence;
    this.startNumbers = startNumbers;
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
      WriteOrder order = getKeyOrder(request.getAddress(), segment, key, entry);
      response.setOrder(order);
      if (entry == null || !request.getReadableVersionsList().contains(entry.getVersion())) {
        return response
            .setDeleted(entry == null && segment.removedOrders.isDeleted(key.hash(), order))
            .setFillInProgress(segment.recordMiss(key, nowNanos))
            .build();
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
      if (stored != null && !stored.hasFlag(Flag.TABLE_BACKED)) {
        // The entry was set before the key had a binding.
        segment.deleteEntry(stored);
        stored = null;
      }
      boolean hasNewerRow =
          stored != null && stored.getField(Field.REVISION) > request.getEntry().getRevision();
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
    WriteOrders.checkOrder(request.getOrder());
    Segment segment = memory.getSegment(key);
    long nowNanos = memory.getElapsedNanos();
    synchronized (segment) {
      if (request.hasEntry()) {
        checkWrite(request.getHeader(), request.getAddress(), request.getEntry());
      } else {
        FenceRules.checkEpoch(fence.getFence(request.getAddress()), request.getHeader());
      }
      startNumbers.checkAnnounced();
      startNumbers.raiseHighestNumber(request.getOrder().getStartNumber());
      FillToken token = memory.issueToken();
      StoredEntry stored = segment.findEntry(key, nowNanos);
      WriteOrder keyOrder = getKeyOrder(request.getAddress(), segment, key, stored);
      WriteEntryResponse.Builder response =
          WriteEntryResponse.newBuilder()
              .setToken(token)
              .setPreviousOrder(keyOrder)
              .setStartNumber(startNumbers.getHighestNumber());
      long minTokenCounter =
          request.getFirstCounter() != 0 && memory.isOwnToken(request.getToken())
              ? request.getFirstCounter()
              : token.getCounter();
      switch (decideWrite(request, stored, keyOrder)) {
        case MERGE_FIRST -> response.setUnmergedEnvelope(requireNonNull(stored).getEnvelope());
        case REFUSE -> {}
        case KEEP_STORED -> {
          requireNonNull(stored).setOrder(WriteOrders.getHigherOrder(keyOrder, request.getOrder()));
          stored.raiseField(Field.MIN_TOKEN_COUNTER, minTokenCounter);
          response.setApplied(true);
        }
        case DELETE -> {
          segment.invalidateEntry(key, token.getCounter());
          segment.removedOrders.recordDeletion(key.hash(), request.getOrder());
          response.setApplied(true);
        }
        case STORE -> {
          if (isTokenValid(request.getToken(), segment.getMinTokenCounter(key, stored))) {
            StoredEntry entry = segment.storeEntry(key, stored, request.getEntry());
            entry.setOrder(request.getOrder());
            entry.raiseField(Field.MIN_TOKEN_COUNTER, minTokenCounter);
            entry.setField(Field.EXPIRY_NANOS, computeExpiry(nowNanos, request.getTtlMillis()));
            entry.setFlag(Flag.REFERENCED, stored != null);
            response.setApplied(true);
          }
        }
      }
      return response.build();
    }
  }

  private enum WriteAction {
    MERGE_FIRST,
    REFUSE,
    KEEP_STORED,
    DELETE,
    STORE
  }

  private static WriteAction decideWrite(
      WriteEntryRequest request, @Nullable StoredEntry stored, WriteOrder keyOrder) {
    long revision = request.hasEntry() ? request.getEntry().getRevision() : Long.MAX_VALUE;
    if (stored != null && stored.getField(Field.REVISION) == revision) {
      return WriteAction.KEEP_STORED;
    }
    if (stored != null && isMergeRequired(request, stored)) {
      return WriteAction.MERGE_FIRST;
    }
    int comparison = WriteOrders.compareOrders(request.getOrder(), keyOrder);
    if (comparison <= 0) {
      if (!request.getOrderConfirmed() || stored == null || stored.hasFlag(Flag.TABLE_BACKED)) {
        return WriteAction.REFUSE;
      }
      if (comparison < 0 || stored.getField(Field.REVISION) > revision) {
        return WriteAction.KEEP_STORED;
      }
    }
    return request.hasEntry() ? WriteAction.STORE : WriteAction.DELETE;
  }

  private static boolean isMergeRequired(WriteEntryRequest request, StoredEntry stored) {
    return request.getMergeBelowVersion() != 0
        && (stored.getVersion() < request.getMergeBelowVersion()
            || stored.hasFlag(Flag.HAS_RESIDUALS))
        && request.getReadableVersionsList().contains(stored.getVersion());
  }

  private WriteOrder getKeyOrder(
      EntryAddress address, Segment segment, EntryKey key, @Nullable StoredEntry stored) {
    if (stored != null && !stored.hasFlag(Flag.TABLE_BACKED)) {
      return stored.getOrder();
    }
    return WriteOrders.getHigherOrder(
        segment.removedOrders.getUpperBound(key.hash()),
        WriteOrders.createOrder(address.getGeneration(), startNumbers.getOwnNumber(), 0));
  }

  Empty invalidateEntry(InvalidateEntryRequest request) {
    // No length check: a long row key and a prefix can form a key that no entry can have.
    EntryKey key =
        EntryKey.of(request.getAddress().getFormat(), request.getAddress().getKeyBytes());
    Segment segment = memory.getSegment(key);
    synchronized (segment) {
      fence.getFence(request.getAddress());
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
