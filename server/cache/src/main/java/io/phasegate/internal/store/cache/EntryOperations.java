package io.phasegate.internal.store.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.spi.EntryBatches;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.internal.store.cache.StoredEntry.Field;
import io.phasegate.internal.store.cache.StoredEntry.Flag;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FillToken;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RemovalEvidence;
import io.phasegate.protocol.SequenceRange;
import io.phasegate.protocol.WriteOrder;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The foreground operations of a replica, with the contracts of {@code CacheStore}. Thread-safe.
 */
final class EntryOperations {
  private static final Set<EntryCommand.Kind> STORING_KINDS =
      EnumSet.of(EntryCommand.Kind.FILL, EntryCommand.Kind.SET, EntryCommand.Kind.DELETE);
  private static final Set<EntryCommand.Kind> READING_KINDS =
      EnumSet.of(EntryCommand.Kind.READ, EntryCommand.Kind.RESERVE, EntryCommand.Kind.ANNOUNCE);
  private static final Failure NOT_COPIED =
      Failure.newBuilder()
          .setCode(ErrorCode.UNAVAILABLE)
          .setMessage(EntryCopier.COPYING_REASON)
          .build();

  /** The refusal for a cache-only entry that {@link ContractedEntries} has yet to replace. */
  static final Failure NOT_CONVERTED =
      Failure.newBuilder()
          .setCode(ErrorCode.UNAVAILABLE)
          .setMessage(
              "the cache replica has missed a contract, and has not yet received the entry's conversion from a peer")
          .build();

  private final ReplicaMemory memory;
  private final ReplicaFence fence;
  private final StartNumbers startNumbers;

  EntryOperations(ReplicaMemory memory, ReplicaFence fence, StartNumbers startNumbers) {
    this.memory = memory;
    this.fence = fence;
    this.startNumbers = startNumbers;
  }

  /**
   * Writes the fields of the reply. Returns, or throws, the reason if it refuses {@code command}.
   */
  @Nullable Failure runCommand(CommandReader command, long nowNanos, ResponseWriter reply) {
    EntryKey key = EntryKey.of(command.format, command.key);
    Segment segment = memory.getSegment(key);
    synchronized (segment) {
      FleetState state = fence.getFence(command.generation, command.omittedNodeId);
      switch (command.kind) {
        case READ, RESERVE, DELETE -> command.checkEpoch(state);
        case FILL, SET, ANNOUNCE, CONVERT -> {
          checkWrite(state, command);
          key.checkKey();
        }
        default -> {}
      }
      if (STORING_KINDS.contains(command.kind) && memory.getRemovalQueues().isFull()) {
        throw new PhasegateException(
            ErrorCode.OVERLOADED,
            "the cache replica has queued removalCount=%d for a peer, and stores no entry until it has sent or skipped them"
                .formatted(memory.getRemovalQueues().getCapacity()));
      }
      Target target = new Target(segment, key, segment.findEntry(key, nowNanos), nowNanos);
      if (READING_KINDS.contains(command.kind)) {
        // As part of a majority, this replica would turn an entry that its peers hold into a miss.
        if (target.entry == null && memory.isAwaitingCopies()) {
          return NOT_COPIED;
        }
        if (target.entry != null && isAwaitingConversion(state, command, target.entry)) {
          return NOT_CONVERTED;
        }
      }
      switch (command.kind) {
        case READ -> readEntry(command, target, reply);
        case FILL -> fillEntry(command.parseToken(), command, target);
        case INVALIDATE -> invalidateEntry(state, command, target);
        case RESERVE -> reserveOrder(command, target, reply);
        case ANNOUNCE -> announceWrite(command, target, reply);
        case SET, DELETE ->
            reply.writeFlag(EntryReply.APPLIED_FIELD_NUMBER, writeEntry(command, target));
        case CONVERT ->
            segment.convertEntry(
                key,
                target.entry,
                command.revision,
                command.getMessage().getExpectedVersion(),
                command.envelope);
        default -> throw EntryBatches.createUnknownKindError(command.getMessage());
      }
      return null;
    }
  }

  /** A key and its entry before the command, valid under the segment's lock. */
  private record Target(Segment segment, EntryKey key, @Nullable StoredEntry entry, long nowNanos) {
    StoredEntry storeEntry(CommandReader command, boolean tableBacked) {
      return segment.storeEntry(
          key,
          entry,
          new EntryContent(
              command.revision,
              command.envelope,
              command.getEnvelopeBytes(),
              tableBacked,
              command.mergedWrites));
    }

    Target withoutEntry() {
      return new Target(segment, key, null, nowNanos);
    }
  }

  private void readEntry(CommandReader command, Target target, ResponseWriter reply) {
    StoredEntry entry = describeKey(command, target, reply);
    if (entry == null) {
      reply.writeFlag(
          EntryReply.FILL_IN_PROGRESS_FIELD_NUMBER,
          target.segment.recordMiss(target.key, target.nowNanos));
      return;
    }
    // Another write would make the other I/O threads fetch a hot entry's cache line again.
    if (!entry.hasFlag(Flag.REFERENCED)) {
      entry.setFlag(Flag.REFERENCED, true);
    }
    if (command.mergeBelowVersion != 0) {
      entry.writeMergedWrites(reply);
      reply.writeNumber(EntryReply.TTL_MILLIS_FIELD_NUMBER, entry.getTtlMillis(target.nowNanos));
    }
    reply.writeFixed64(EntryReply.DERIVATIONS_FIELD_NUMBER, entry.getField(Field.DERIVATIONS));
    entry.writeEnvelope(reply);
  }

  /** Writes the state of the key, and returns its entry if the caller can read that. */
  private @Nullable StoredEntry describeKey(
      CommandReader command, Target target, ResponseWriter reply) {
    StoredEntry entry = target.entry;
    boolean isTableBacked = entry != null && entry.hasFlag(Flag.TABLE_BACKED);
    boolean isReadable = entry != null && isReadable(command, entry);
    if (entry == null || isTableBacked) {
      describeAbsentKey(command, target, reply);
    } else {
      entry.writeOrder(reply);
      reply.writeFlag(EntryReply.DELETED_FIELD_NUMBER, entry.isTombstone());
      if (!isReadable) {
        reply.writeMessage(
            EntryReply.REMOVAL_EVIDENCE_FIELD_NUMBER,
            RemovalEvidence.newBuilder().setLostOrder(entry.getOrder()).build());
      }
    }
    if (entry == null || !isReadable) {
      return null;
    }
    reply.writeFixed64(EntryReply.REVISION_FIELD_NUMBER, entry.getField(Field.REVISION));
    reply.writeFlag(EntryReply.TABLE_BACKED_FIELD_NUMBER, isTableBacked);
    reply.writeNumber(
        EntryReply.WRITER_VERSION_FIELD_NUMBER,
        Integer.toUnsignedLong((int) entry.getField(Field.WRITER_VERSION)));
    reply.writeNumber(
        EntryReply.EXCLUSIVE_SEQUENCE_COUNT_FIELD_NUMBER,
        entry.getField(Field.EXCLUSIVE_SEQUENCE_COUNT));
    return entry;
  }

  /** For a key without a cache-only entry. */
  private void describeAbsentKey(CommandReader command, Target target, ResponseWriter reply) {
    WriteOrder order = getKeyOrder(command, target);
    reply.writeOrder(EntryReply.ORDER_FIELD_NUMBER, order);
    reply.writeFlag(
        EntryReply.DELETED_FIELD_NUMBER,
        target.entry == null && target.segment.removedOrders.isDeleted(target.key.hash(), order));
    // A reader of a table-backed entry needs no evidence.
    if (target.entry == null || command.kind == EntryCommand.Kind.RESERVE) {
      reply.writeMessage(
          EntryReply.REMOVAL_EVIDENCE_FIELD_NUMBER,
          target.segment.removalHistory.createEvidence(
              target.key.hash(),
              memory.getStartOrder(command.generation, startNumbers.getOwnNumber())));
    }
  }

  private void fillEntry(FillToken token, CommandReader command, Target target) {
    StoredEntry stored = target.entry;
    if (stored != null && stored.isTombstone()) {
      target.segment.deleteEntry(stored);
      fillEntry(token, command, target.withoutEntry());
      return;
    }
    if ((stored == null
            || (stored.hasFlag(Flag.TABLE_BACKED)
                && stored.getField(Field.REVISION) <= command.revision))
        && isTokenValid(token, target)) {
      target
          .storeEntry(command, /* tableBacked= */ true)
          .setField(Field.DERIVATIONS, command.derivations);
    }
  }

  /**
   * A stored row is at least as new as every invalidation so far, and so is a newer row. Without a
   * stored row, the command's may be one that a later write has already invalidated.
   */
  private void invalidateEntry(FleetState state, CommandReader command, Target target) {
    StoredEntry current = null;
    if (target.entry != null && target.entry.hasFlag(Flag.TABLE_BACKED) && command.revision != 0) {
      if (target.entry.getField(Field.REVISION) >= command.revision) {
        current = target.entry;
      } else if (command.hasEnvelope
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
  }

  private void reserveOrder(CommandReader command, Target target, ResponseWriter reply) {
    applyOrder(command);
    Reservations reservations = target.segment.reservations;
    long keyHash = target.key.hash();
    long sequence =
        Math.max(
            reservations.getHighestSequence(keyHash) + 1,
            WriteOrders.getSequenceAbove(command.order));
    StoredEntry entry = describeKey(command, target, reply);
    reply.writeOrder(EntryReply.RESERVED_ORDER_FIELD_NUMBER, startNumbers.createOrder(sequence));
    if (!hasJoinableRange(command, target)
        && reservations.tryReserve(
            keyHash, sequence, command.writerVersion, command.priority, target.nowNanos)) {
      reply.writeFlag(EntryReply.APPLIED_FIELD_NUMBER, true);
      reservations.revokeWrites(keyHash, Math.min(command.revokedSequence, sequence - 1));
    }
    writeEntryToMerge(command, entry, target.nowNanos, reply);
  }

  private boolean hasJoinableRange(CommandReader reservation, Target target) {
    StoredEntry entry = target.entry;
    if (reservation.minJoinableSequence == 0 || entry == null || entry.isTombstone()) {
      return false;
    }
    SequenceRange range = entry.findRange();
    return range != null
        && range.getFirstSequence() >= reservation.minJoinableSequence
        && isRangeOpen(target, (int) entry.getField(Field.WRITER_VERSION), entry.getOrder(), range);
  }

  /** {@code order} is any of the range. */
  private boolean isRangeOpen(
      Target target, int writerVersion, WriteOrder order, SequenceRange range) {
    return WriteOrders.compareOrders(order, startNumbers.createOrder(0)) > 0
        && target.segment.reservations.holdsSequences(
            target.key.hash(), writerVersion, range.getFirstSequence(), range.getLastSequence());
  }

  private void announceWrite(CommandReader command, Target target, ResponseWriter reply) {
    applyOrder(command);
    EntryCommand announcement = command.getMessage();
    boolean isOpen =
        isRangeOpen(target, command.writerVersion, command.order, announcement.getRange());
    StoredEntry entry = describeKey(command, target, reply);
    reply.writeFlag(EntryReply.APPLIED_FIELD_NUMBER, isOpen);
    Sequencer sequencer =
        announcement.getRange().getSequencerShard() == command.shard
            ? target.segment.sequencers.findSequencer(target.key.hash(), announcement)
            : null;
    if (sequencer != null) {
      if (!isOpen
          || entry == null
          || entry.isTombstone()
          || entry.hasFlag(Flag.TABLE_BACKED)
          || entry.getField(Field.WRITER_VERSION) != command.writerVersion) {
        sequencer.closeRange();
      }
      sequencer
          .orderWrite(announcement, target.nowNanos)
          .ifPresent(
              sequencing -> reply.writeMessage(EntryReply.SEQUENCING_FIELD_NUMBER, sequencing));
    }
    writeEntryToMerge(command, entry, target.nowNanos, reply);
  }

  private static void writeEntryToMerge(
      CommandReader command, @Nullable StoredEntry entry, long nowNanos, ResponseWriter reply) {
    if (entry != null) {
      entry.writeMergedWrites(reply);
      if (isMergeRequired(command, entry)) {
        entry.writeEnvelope(reply);
        reply.writeNumber(EntryReply.TTL_MILLIS_FIELD_NUMBER, entry.getTtlMillis(nowNanos));
      }
    }
  }

  private void applyOrder(CommandReader command) {
    WriteOrders.checkOrder(command.order);
    startNumbers.checkAnnounced();
    startNumbers.raiseHighestNumber(command.order.getStartNumber());
    startNumbers.raiseHighestGeneration(
        Math.max(command.generation, command.order.getGeneration()));
  }

  /** Returns whether the write counts as applied. */
  private boolean writeEntry(CommandReader command, Target target) {
    if (!command.hasRange) {
      return applyWrite(command, target);
    }
    EntryCommand write = command.getMessage();
    SequenceRange range = write.getRange();
    WriteOrders.checkOrder(command.order.toBuilder().setSequence(range.getLastSequence()).build());
    // A duplicate of a range's first write must not start its sequences again.
    boolean opensRange =
        command.order.getSequence() == range.getFirstSequence()
            && WriteOrders.compareOrders(command.order, getKeyOrder(command, target)) > 0;
    target.segment.recordRangeWrite(target.nowNanos);
    boolean isApplied = applyWrite(command, target);
    if (range.getSequencerShard() == command.shard) {
      Sequencers sequencers = target.segment.sequencers;
      Sequencer sequencer = sequencers.findSequencer(target.key.hash(), write);
      if (sequencer != null) {
        sequencer.confirmWrite(write, isApplied);
      } else if (isApplied && opensRange) {
        sequencers.addSequencer(new Sequencer(target.key.hash(), write, target.nowNanos));
      }
    }
    return isApplied;
  }

  private boolean applyWrite(CommandReader command, Target target) {
    applyOrder(command);
    WriteOrder order = command.order;
    long revision = EntryBatches.getWriteRevision(command.kind, command.revision);
    StoredEntry stored =
        target.entry == null || target.entry.hasFlag(Flag.TABLE_BACKED) ? null : target.entry;
    if (stored != null && stored.getField(Field.REVISION) == revision) {
      return true;
    }
    if (WriteOrders.compareOrders(order, startNumbers.createOrder(0)) <= 0
        || !target.segment.reservations.tryRecordWrite(
            target.key.hash(), order.getSequence(), command.writerVersion)) {
      return false;
    }
    if (command.hasRange) {
      target.segment.reservations.raiseHighestSequence(
          target.key.hash(), command.getMessage().getRange().getLastSequence());
    }
    int comparison = WriteOrders.compareOrders(order, getKeyOrder(command, target));
    if (stored != null
        && (comparison < 0 || (comparison == 0 && stored.getField(Field.REVISION) > revision))) {
      return true;
    }
    boolean isDelete = command.kind == EntryCommand.Kind.DELETE;
    boolean storesEntry = !isDelete || command.revision != 0;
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

  private static void storeWrite(CommandReader command, Target target) {
    StoredEntry entry = target.storeEntry(command, /* tableBacked= */ false);
    entry.setOrder(command.order);
    entry.setField(Field.WRITER_VERSION, command.writerVersion);
    entry.setField(
        Field.EXCLUSIVE_SEQUENCE_COUNT,
        command.order.getSequence()
            - target.segment.reservations.getTakeoverSequence(target.key.hash()));
    entry.setExpiry(
        computeExpiry(target.nowNanos, TimeUnit.MILLISECONDS.toNanos(command.ttlMillis)));
    entry.setFlag(Flag.REFERENCED, target.entry != null);
  }

  private static boolean isMergeRequired(CommandReader command, StoredEntry stored) {
    return command.mergeBelowVersion != 0
        && (stored.getVersion() < command.mergeBelowVersion || stored.hasFlag(Flag.HAS_RESIDUALS));
  }

  /** A caller with a higher epoch may know of a contract that {@code state} does not show yet. */
  private static boolean isAwaitingConversion(
      FleetState state, CommandReader command, StoredEntry entry) {
    return !isReadable(command, entry)
        && !entry.hasFlag(Flag.TABLE_BACKED)
        && !entry.isTombstone()
        && (command.epoch > state.getEpoch()
            || !ContractedEntries.getLiveVersions(state, command.format)
                .contains(entry.getVersion()));
  }

  private static boolean isReadable(CommandReader command, StoredEntry entry) {
    return command.isReadable(entry.getVersion());
  }

  private WriteOrder getKeyOrder(CommandReader command, Target target) {
    if (target.entry != null && !target.entry.hasFlag(Flag.TABLE_BACKED)) {
      return target.entry.getOrder();
    }
    return target.segment.getAbsentKeyOrder(
        target.key, command.generation, startNumbers.getOwnNumber());
  }

  private static void checkWrite(FleetState state, CommandReader command) {
    FenceRules.checkWrite(
        state, command.createHeader(), command.format, command.envelope.getVersion());
    Limits.checkEnvelope(command.envelope);
  }

  private static boolean isWritePermitted(FleetState state, CommandReader command) {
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
