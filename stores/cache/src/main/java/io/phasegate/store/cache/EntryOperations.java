package io.phasegate.store.cache;

import static java.util.Objects.requireNonNull;

import io.phasegate.core.Limits;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.EntryBatches;
import io.phasegate.core.store.FenceRules;
import io.phasegate.core.store.WriteOrders;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.FillToken;
import io.phasegate.protocol.FleetState;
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

  EntryReply runCommand(EntryBatch batch, EntryCommand command, long nowNanos) {
    EntryKey key = EntryKey.of(command.getFormat(), command.getKey());
    Segment segment = memory.getSegment(key);
    synchronized (segment) {
      FleetState state = fence.getFence(command.getGeneration());
      switch (command.getKind()) {
        case READ, DELETE -> FenceRules.checkEpoch(state, command.getHeader());
        case FILL, SET, CONVERT -> {
          checkWrite(state, command);
          key.checkKey();
        }
        default -> {}
      }
      Target target = new Target(segment, key, segment.findEntry(key, nowNanos), nowNanos);
      FillToken commandToken = EntryBatches.getCommandToken(batch, command);
      return switch (command.getKind()) {
        case READ -> readEntry(command, target);
        case FILL -> fillEntry(commandToken, command, target);
        case INVALIDATE -> invalidateEntry(state, command, target);
        case SET, DELETE -> writeEntry(batch.getToken(), commandToken, command, target);
        case CONVERT -> {
          segment.convertEntry(
              key,
              target.entry,
              command.getRevision(),
              command.getExpectedVersion(),
              command.getEnvelope());
          yield EntryReply.getDefaultInstance();
        }
        default -> throw EntryBatches.createUnknownKindError(command);
      };
    }
  }

  /** A key and its entry before the command, valid under the segment's lock. */
  private record Target(Segment segment, EntryKey key, @Nullable StoredEntry entry, long nowNanos) {
    StoredEntry storeEntry(EntryCommand command, boolean tableBacked) {
      return segment.storeEntry(
          key, entry, new EntryContent(command.getRevision(), command.getEnvelope(), tableBacked));
    }
  }

  private EntryReply readEntry(EntryCommand command, Target target) {
    StoredEntry entry = target.entry;
    WriteOrder order = getKeyOrder(command, target);
    EntryReply.Builder reply = EntryReply.newBuilder().setOrder(order);
    if (entry == null || !isReadable(command, entry)) {
      return reply
          .setDeleted(
              entry == null && target.segment.removedOrders.isDeleted(target.key.hash(), order))
          .setFillInProgress(target.segment.recordMiss(target.key, target.nowNanos))
          .build();
    }
    entry.setFlag(Flag.REFERENCED, true);
    return reply
        .setRevision(entry.getField(Field.REVISION))
        .setTableBacked(entry.hasFlag(Flag.TABLE_BACKED))
        .setEnvelope(entry.copyEnvelopeBytes())
        .build();
  }

  private EntryReply fillEntry(FillToken token, EntryCommand command, Target target) {
    StoredEntry stored = target.entry;
    if (stored != null && !stored.hasFlag(Flag.TABLE_BACKED)) {
      // The entry was set before the key had a binding. The next fill succeeds.
      target.segment.deleteEntry(stored);
    } else if ((stored == null || stored.getField(Field.REVISION) <= command.getRevision())
        && isTokenValid(token, target)) {
      target
          .storeEntry(command, /* tableBacked= */ true)
          .setField(Field.EXPIRY_NANOS, Long.MAX_VALUE);
    }
    return EntryReply.getDefaultInstance();
  }

  /**
   * A stored row is at least as new as every invalidation so far, and so is a newer row. Without a
   * stored row, the command's may be one that a later write has already invalidated.
   */
  private EntryReply invalidateEntry(FleetState state, EntryCommand command, Target target) {
    StoredEntry current = null;
    if (target.entry != null
        && target.entry.hasFlag(Flag.TABLE_BACKED)
        && command.getRevision() != 0) {
      if (target.entry.getField(Field.REVISION) >= command.getRevision()) {
        current = target.entry;
      } else if (command.hasEnvelope() && isWritePermitted(state, command)) {
        current = target.storeEntry(command, /* tableBacked= */ true);
      }
    }
    if (current == null) {
      target.segment.invalidateEntry(target.key, memory.getNextCounter());
    } else {
      current.raiseField(Field.MIN_TOKEN_COUNTER, memory.getNextCounter());
    }
    return EntryReply.getDefaultInstance();
  }

  private EntryReply writeEntry(
      FillToken latestToken, FillToken firstToken, EntryCommand command, Target target) {
    WriteOrders.checkOrder(command.getOrder());
    startNumbers.checkAnnounced();
    startNumbers.raiseHighestNumber(command.getOrder().getStartNumber());
    StoredEntry stored = target.entry;
    WriteOrder keyOrder = getKeyOrder(command, target);
    EntryReply.Builder reply = EntryReply.newBuilder().setOrder(keyOrder);
    long minTokenCounter =
        memory.isOwnToken(firstToken) ? firstToken.getCounter() : memory.getNextCounter();
    switch (decideWrite(command, stored, keyOrder)) {
      case MERGE_FIRST -> reply.setEnvelope(requireNonNull(stored).copyEnvelopeBytes());
      case REFUSE -> {}
      case KEEP_STORED -> {
        requireNonNull(stored).setOrder(WriteOrders.getHigherOrder(keyOrder, command.getOrder()));
        stored.raiseField(Field.MIN_TOKEN_COUNTER, minTokenCounter);
        reply.setApplied(true);
      }
      case DELETE -> {
        target.segment.invalidateEntry(target.key, memory.getNextCounter());
        target.segment.removedOrders.recordDeletion(target.key.hash(), command.getOrder());
        reply.setApplied(true);
      }
      case STORE -> {
        if (isTokenValid(latestToken, target)) {
          StoredEntry entry = target.storeEntry(command, /* tableBacked= */ false);
          entry.setOrder(command.getOrder());
          entry.raiseField(Field.MIN_TOKEN_COUNTER, minTokenCounter);
          entry.setField(
              Field.EXPIRY_NANOS, computeExpiry(target.nowNanos, command.getTtlMillis()));
          entry.setFlag(Flag.REFERENCED, stored != null);
          reply.setApplied(true);
        }
      }
    }
    return reply.build();
  }

  private enum WriteAction {
    MERGE_FIRST,
    REFUSE,
    KEEP_STORED,
    DELETE,
    STORE
  }

  private static WriteAction decideWrite(
      EntryCommand command, @Nullable StoredEntry stored, WriteOrder keyOrder) {
    long revision = EntryBatches.getWriteRevision(command);
    if (stored != null && stored.getField(Field.REVISION) == revision) {
      return WriteAction.KEEP_STORED;
    }
    if (stored != null && isMergeRequired(command, stored)) {
      return WriteAction.MERGE_FIRST;
    }
    int comparison = WriteOrders.compareOrders(command.getOrder(), keyOrder);
    if (comparison <= 0) {
      if (!command.getOrderConfirmed() || stored == null || stored.hasFlag(Flag.TABLE_BACKED)) {
        return WriteAction.REFUSE;
      }
      if (comparison < 0 || stored.getField(Field.REVISION) > revision) {
        return WriteAction.KEEP_STORED;
      }
    }
    return command.getKind() == EntryCommand.Kind.SET ? WriteAction.STORE : WriteAction.DELETE;
  }

  private static boolean isMergeRequired(EntryCommand command, StoredEntry stored) {
    return command.getMergeBelowVersion() != 0
        && (stored.getVersion() < command.getMergeBelowVersion()
            || stored.hasFlag(Flag.HAS_RESIDUALS))
        && isReadable(command, stored);
  }

  private static boolean isReadable(EntryCommand command, StoredEntry entry) {
    return command.getReadableVersionsList().contains(entry.getVersion());
  }

  private WriteOrder getKeyOrder(EntryCommand command, Target target) {
    if (target.entry != null && !target.entry.hasFlag(Flag.TABLE_BACKED)) {
      return target.entry.getOrder();
    }
    return WriteOrders.getHigherOrder(
        target.segment.removedOrders.getUpperBound(target.key.hash()),
        WriteOrders.createOrder(command.getGeneration(), startNumbers.getOwnNumber(), 0));
  }

  private static void checkWrite(FleetState state, EntryCommand command) {
    FenceRules.checkWrite(
        state, command.getHeader(), command.getFormat(), command.getEnvelope().getVersion());
    Limits.checkEnvelope(command.getEnvelope());
  }

  private static boolean isWritePermitted(FleetState state, EntryCommand command) {
    try {
      checkWrite(state, command);
      return true;
    } catch (PhasegateException e) {
      return false;
    }
  }

  private boolean isTokenValid(FillToken token, Target target) {
    return memory.isOwnToken(token)
        && token.getCounter() >= target.segment.getMinTokenCounter(target.key, target.entry);
  }

  private static long computeExpiry(long nowNanos, long ttlMillis) {
    return ttlMillis == 0
        ? Long.MAX_VALUE
        : nowNanos + Math.min(TimeUnit.MILLISECONDS.toNanos(ttlMillis), Long.MAX_VALUE - nowNanos);
  }
}
