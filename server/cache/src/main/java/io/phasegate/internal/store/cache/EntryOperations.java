package io.phasegate.internal.store.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.spi.EntryBatches;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.internal.store.cache.StoredEntry.Field;
import io.phasegate.internal.store.cache.StoredEntry.Flag;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FillToken;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RemovalEvidence;
import io.phasegate.protocol.WriteOrder;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The foreground operations of a replica, with the contracts of {@code CacheStore}. Thread-safe.
 */
final class EntryOperations {
  private static final EntryReply APPLIED = EntryReply.newBuilder().setApplied(true).build();
  private static final Set<EntryCommand.Kind> STORING_KINDS =
      Set.of(EntryCommand.Kind.FILL, EntryCommand.Kind.SET, EntryCommand.Kind.DELETE);
  private static final EntryReply NOT_COPIED =
      EntryReply.newBuilder()
          .setFailure(
              Failure.newBuilder()
                  .setCode(ErrorCode.UNAVAILABLE)
                  .setMessage(EntryCopier.COPYING_REASON))
          .build();

  /** The reply for a cache-only entry that {@link ContractedEntries} has yet to replace. */
  static final EntryReply NOT_CONVERTED =
      EntryReply.newBuilder()
          .setFailure(
              Failure.newBuilder()
                  .setCode(ErrorCode.UNAVAILABLE)
                  .setMessage(
                      "the cache replica has missed a contract, and has not yet received the entry's conversion from a peer"))
          .build();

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
      FleetState state = fence.getFence(command.getGeneration(), command.getOmittedNodeId());
      switch (command.getKind()) {
        case READ, RESERVE, DELETE -> FenceRules.checkEpoch(state, command.getHeader());
        case FILL, SET, CONVERT -> {
          checkWrite(state, command);
          key.checkKey();
        }
        default -> {}
      }
      if (memory.getRemovalQueues().isFull() && STORING_KINDS.contains(command.getKind())) {
        throw new PhasegateException(
            ErrorCode.OVERLOADED,
            "the cache replica has queued removalCount=%d for a peer, and stores no entry until it has sent or skipped them"
                .formatted(memory.getRemovalQueues().getCapacity()));
      }
      Target target = new Target(segment, key, segment.findEntry(key, nowNanos), nowNanos);
      if (command.getKind() == EntryCommand.Kind.READ
          || command.getKind() == EntryCommand.Kind.RESERVE) {
        // As part of a majority, this replica would turn an entry that its peers hold into a miss.
        if (target.entry == null && memory.isAwaitingCopies()) {
          return NOT_COPIED;
        }
        if (target.entry != null && isAwaitingConversion(state, command, target.entry)) {
          return NOT_CONVERTED;
        }
      }
      return switch (command.getKind()) {
        case READ -> readEntry(command, target);
        case FILL -> fillEntry(EntryBatches.getCommandToken(batch, command), command, target);
        case INVALIDATE -> invalidateEntry(state, command, target);
        case RESERVE -> reserveOrder(command, target);
        case SET, DELETE -> writeEntry(command, target) ? APPLIED : EntryReply.getDefaultInstance();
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
          key,
          entry,
          new EntryContent(
              command.getRevision(),
              command.getEnvelope(),
              tableBacked,
              command.getMergedWrites()));
    }

    Target withoutEntry() {
      return new Target(segment, key, null, nowNanos);
    }
  }

  private EntryReply readEntry(EntryCommand command, Target target) {
    EntryReply.Builder reply = describeKey(command, target);
    StoredEntry entry = target.entry;
    if (entry == null || !isReadable(command, entry)) {
      return reply
          .setFillInProgress(target.segment.recordMiss(target.key, target.nowNanos))
          .build();
    }
    entry.setFlag(Flag.REFERENCED, true);
    if (command.getMergeBelowVersion() != 0) {
      reply
          .setMergedWrites(entry.copyMergedWrites())
          .setTtlMillis(entry.getTtlMillis(target.nowNanos));
    }
    return reply
        .setDerivations(entry.getField(Field.DERIVATIONS))
        .setEnvelope(entry.copyEnvelopeBytes())
        .build();
  }

  private EntryReply.Builder describeKey(EntryCommand command, Target target) {
    StoredEntry entry = target.entry;
    WriteOrder order = getKeyOrder(command, target);
    EntryReply.Builder reply = EntryReply.newBuilder().setOrder(order);
    reply.setDeleted(
        entry == null
            ? target.segment.removedOrders.isDeleted(target.key.hash(), order)
            : entry.isTombstone());
    if (entry != null && isReadable(command, entry)) {
      reply
          .setRevision(entry.getField(Field.REVISION))
          .setTableBacked(entry.hasFlag(Flag.TABLE_BACKED))
          .setWriterVersion((int) entry.getField(Field.WRITER_VERSION))
          .setExclusiveSequenceCount(entry.getField(Field.EXCLUSIVE_SEQUENCE_COUNT));
    }
    if (entry == null || entry.hasFlag(Flag.TABLE_BACKED)) {
      // A reader of a table-backed entry needs no evidence.
      if (entry == null || command.getKind() == EntryCommand.Kind.RESERVE) {
        reply.setRemovalEvidence(
            target.segment.removalHistory.createEvidence(
                target.key.hash(),
                memory.getStartOrder(command.getGeneration(), startNumbers.getOwnNumber())));
      }
    } else if (!isReadable(command, entry)) {
      reply.setRemovalEvidence(RemovalEvidence.newBuilder().setLostOrder(order));
    }
    return reply;
  }

  private EntryReply fillEntry(FillToken token, EntryCommand command, Target target) {
    StoredEntry stored = target.entry;
    if (stored != null && stored.isTombstone()) {
      target.segment.deleteEntry(stored);
      return fillEntry(token, command, target.withoutEntry());
    }
    if ((stored == null
            || (stored.hasFlag(Flag.TABLE_BACKED)
                && stored.getField(Field.REVISION) <= command.getRevision()))
        && isTokenValid(token, target)) {
      target
          .storeEntry(command, /* tableBacked= */ true)
          .setField(Field.DERIVATIONS, command.getDerivations());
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
      } else if (command.hasEnvelope()
          && target.entry.getField(Field.DERIVATIONS) == 0
          && isWritePermitted(state, command)) {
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

  private EntryReply reserveOrder(EntryCommand command, Target target) {
    applyOrder(command);
    Reservations reservations = target.segment.reservations;
    long keyHash = target.key.hash();
    long sequence =
        Math.max(
            reservations.getHighestSequence(keyHash) + 1,
            WriteOrders.getSequenceAbove(command.getOrder()));
    EntryReply.Builder reply =
        describeKey(command, target)
            .setReservedOrder(startNumbers.createOrder(sequence))
            .setApplied(
                reservations.tryReserve(
                    keyHash, sequence, command.getWriterVersion(), command.getPriority()));
    if (reply.getApplied()) {
      reservations.revokeWrites(keyHash, Math.min(command.getRevokedSequence(), sequence - 1));
    }
    StoredEntry entry = target.entry;
    if (entry != null && isReadable(command, entry)) {
      reply.setMergedWrites(entry.copyMergedWrites());
      if (isMergeRequired(command, entry)) {
        reply
            .setEnvelope(entry.copyEnvelopeBytes())
            .setTtlMillis(entry.getTtlMillis(target.nowNanos));
      }
    }
    return reply.build();
  }

  private void applyOrder(EntryCommand command) {
    WriteOrders.checkOrder(command.getOrder());
    startNumbers.checkAnnounced();
    startNumbers.raiseHighestNumber(command.getOrder().getStartNumber());
    startNumbers.raiseHighestGeneration(
        Math.max(command.getGeneration(), command.getOrder().getGeneration()));
  }

  /** Returns whether the write counts as applied. */
  private boolean writeEntry(EntryCommand command, Target target) {
    applyOrder(command);
    WriteOrder order = command.getOrder();
    long revision = EntryBatches.getWriteRevision(command);
    StoredEntry stored =
        target.entry == null || target.entry.hasFlag(Flag.TABLE_BACKED) ? null : target.entry;
    if (stored != null && stored.getField(Field.REVISION) == revision) {
      return true;
    }
    if (WriteOrders.compareOrders(order, startNumbers.createOrder(0)) <= 0
        || !target.segment.reservations.tryRecordWrite(
            target.key.hash(), order.getSequence(), command.getWriterVersion())) {
      return false;
    }
    int comparison = WriteOrders.compareOrders(order, getKeyOrder(command, target));
    if (stored != null
        && (comparison < 0 || (comparison == 0 && stored.getField(Field.REVISION) > revision))) {
      return true;
    }
    boolean isDelete = command.getKind() == EntryCommand.Kind.DELETE;
    boolean storesEntry = !isDelete || command.getRevision() != 0;
    if (storesEntry && stored == null && comparison <= 0) {
      return false;
    }
    if (isDelete) {
      if (stored != null && storesEntry) {
        target.segment.removeReplacedEntry(stored);
      }
      target.segment.invalidateEntry(target.key, memory.getNextCounter());
    }
    if (storesEntry) {
      storeWrite(command, isDelete ? target.withoutEntry() : target);
    } else {
      target.segment.recordDeletion(target.key.hash(), order, revision);
    }
    return true;
  }

  private static void storeWrite(EntryCommand command, Target target) {
    StoredEntry entry = target.storeEntry(command, /* tableBacked= */ false);
    entry.setOrder(command.getOrder());
    entry.setField(Field.WRITER_VERSION, command.getWriterVersion());
    entry.setField(
        Field.EXCLUSIVE_SEQUENCE_COUNT,
        command.getOrder().getSequence()
            - target.segment.reservations.getTakeoverSequence(target.key.hash()));
    entry.setExpiry(
        computeExpiry(target.nowNanos, TimeUnit.MILLISECONDS.toNanos(command.getTtlMillis())));
    entry.setFlag(Flag.REFERENCED, target.entry != null);
  }

  private static boolean isMergeRequired(EntryCommand command, StoredEntry stored) {
    return command.getMergeBelowVersion() != 0
        && (stored.getVersion() < command.getMergeBelowVersion()
            || stored.hasFlag(Flag.HAS_RESIDUALS));
  }

  /** A caller with a higher epoch may know of a contract that {@code state} does not show yet. */
  private static boolean isAwaitingConversion(
      FleetState state, EntryCommand command, StoredEntry entry) {
    return !isReadable(command, entry)
        && !entry.hasFlag(Flag.TABLE_BACKED)
        && !entry.isTombstone()
        && (command.getHeader().getEpoch() > state.getEpoch()
            || !ContractedEntries.getLiveVersions(state, command.getFormat())
                .contains(entry.getVersion()));
  }

  private static boolean isReadable(EntryCommand command, StoredEntry entry) {
    return command.getReadableVersionsList().contains(entry.getVersion());
  }

  private WriteOrder getKeyOrder(EntryCommand command, Target target) {
    if (target.entry != null && !target.entry.hasFlag(Flag.TABLE_BACKED)) {
      return target.entry.getOrder();
    }
    return target.segment.getAbsentKeyOrder(
        target.key, command.getGeneration(), startNumbers.getOwnNumber());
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

  static long computeExpiry(long nowNanos, long ttlNanos) {
    return ttlNanos == 0
        ? Long.MAX_VALUE
        : nowNanos + Math.min(ttlNanos, Long.MAX_VALUE - nowNanos);
  }
}
