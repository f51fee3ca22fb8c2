package io.phasegate.harness.checker;

import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Operation;
import io.phasegate.harness.history.Outcome;
import io.phasegate.harness.history.WriteIds;
import io.phasegate.harness.spec.KeySlice;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks P2, P3 and P5 for one dataset, with a {@link Register} per written key and field group.
 */
final class DatasetModel {
  static final String EVICTED_ENTRY_MISS_COUNT = "evictedEntryMissCount";

  private final KeySlice slice;
  private final FaultLog faults;
  private final List<FaultLog.Fault> cacheFaults;
  private final Findings findings;
  private final List<Map<Long, Register>> registersByGroup = new ArrayList<>();
  // Keys that traffic never wrote share these registers, so memory does not grow with the data.
  private final Register loadedRegister = new Register(WriteIds.BULK_LOAD);
  private final Register absentRegister = new Register(WriteIds.ABSENT);
  private final BitSet deliveredBacklog = new BitSet();
  private long loadedKeyLimit;
  private int loadedGroupMask;
  private @Nullable HistoryEntry lastDrain;

  DatasetModel(KeySlice slice, FaultLog faults, Findings findings) {
    this.slice = slice;
    this.faults = faults;
    this.cacheFaults = faults.getCacheFaults();
    this.findings = findings;
    for (int group = 0; group < HistoryEntry.MAX_FIELD_GROUPS; group++) {
      registersByGroup.add(new HashMap<>());
    }
  }

  /** Adds a successful LOAD or DRAIN. Call it before the other methods. */
  void addDatasetEntry(HistoryEntry entry) {
    if (entry.getOperation() == Operation.LOAD) {
      loadedKeyLimit = entry.getKey();
      loadedGroupMask = entry.getGroupMask();
    } else if (lastDrain == null || entry.getInvokedMicros() > lastDrain.getInvokedMicros()) {
      lastDrain = entry;
    }
  }

  /** {@code killMicros} is when the writer's process was dead, or the maximum value. */
  void addWrite(HistoryEntry entry, long killMicros) {
    for (int group = 0; group < HistoryEntry.MAX_FIELD_GROUPS; group++) {
      if (entry.hasGroup(group)) {
        long initialId = isLoaded(entry.getKey(), group) ? WriteIds.BULK_LOAD : WriteIds.ABSENT;
        Write write = Write.fromEntry(entry, group);
        write.endMicros =
            entry.getOutcome() == Outcome.PENDING ? killMicros : entry.getCompletedMicros();
        registersByGroup
            .get(group)
            .computeIfAbsent(entry.getKey(), unused -> new Register(initialId))
            .addWrite(write);
      }
    }
  }

  /** Records what a read or a delivery proves about the writes that it returned. */
  void addObservation(HistoryEntry read) {
    if (read.getOperation() == Operation.CONSUME && isLoaded(read.getKey(), 0)) {
      deliveredBacklog.set(getOrdinal(read));
    }
    for (int group = 0; group < HistoryEntry.MAX_FIELD_GROUPS; group++) {
      Register register =
          read.hasGroup(group) ? registersByGroup.get(group).get(read.getKey()) : null;
      Write source = register == null ? null : register.findWrite(read.getWriteId(group));
      if (source != null) {
        source.observed = true;
        if (read.getOperation() == Operation.TABLE_READ) {
          source.addLinearizableRead(read);
        } else if (read.getOperation() == Operation.CACHE_READ) {
          source.appliedByMicros = Math.min(source.appliedByMicros, read.getCompletedMicros());
        }
      }
    }
  }

  void checkRead(ProcessHistory process, HistoryEntry read) {
    for (int group = 0; group < HistoryEntry.MAX_FIELD_GROUPS; group++) {
      Supplier<String> anomaly = read.hasGroup(group) ? findAnomaly(read, group) : null;
      if (anomaly != null) {
        String prefix = ": fieldGroup=" + group + " ";
        findings.addViolation(
            read.getOperation() == Operation.CACHED_READ ? Promise.P5 : Promise.P2,
            read.getInvokedMicros(),
            () -> process.describeEntry(read) + prefix + anomaly.get());
        return;
      }
    }
  }

  void checkEffect(ProcessHistory process, HistoryEntry read) {
    Register register = getRegister(read.getKey(), 0);
    Write enqueue = register.getLastWrite();
    boolean enqueued = enqueue.writeId != WriteIds.ABSENT;
    long effectCount = read.getWriteId(0);
    boolean drained =
        lastDrain != null
            && lastDrain.getWriteId(0) == 0
            && enqueue.acknowledgedMicros < lastDrain.getInvokedMicros()
            && lastDrain.getCompletedMicros() < read.getInvokedMicros();
    if (drained) {
      register.recordReadTime(read.getInvokedMicros());
    }
    if (effectCount > (enqueued ? 1 : 0)) {
      findings.addViolation(
          Promise.P3,
          read.getInvokedMicros(),
          () ->
              process.describeEntry(read)
                  + ": effectCount="
                  + effectCount
                  + " with enqueued="
                  + enqueued);
    } else if (effectCount == 0 && enqueued && drained) {
      boolean delivered =
          isLoaded(read.getKey(), 0) ? deliveredBacklog.get(getOrdinal(read)) : enqueue.observed;
      findings.addViolation(
          delivered ? Promise.P3 : Promise.P2,
          read.getInvokedMicros(),
          () ->
              process.describeEntry(read)
                  + ": the queue is empty but the message has effectCount=0 with delivered="
                  + delivered);
    } else if (effectCount == 0 && enqueued && enqueue.outcome == Outcome.OK) {
      findings.addCount("undrainedMessageCount", 1);
    }
  }

  /** Returns the number of keys whose last acknowledged write no read could have shown as lost. */
  long countUnverifiedKeys() {
    return registersByGroup.get(0).values().stream()
        .filter(register -> !register.isVerified())
        .count();
  }

  private @Nullable Supplier<String> findAnomaly(HistoryEntry read, int group) {
    Register register = getRegister(read.getKey(), group);
    register.recordReadTime(read.getInvokedMicros());
    long writeId = read.getWriteId(group);
    if (writeId == WriteIds.ABSENT && read.getOperation() == Operation.CACHE_READ) {
      return findLostCacheEntry(register, read);
    }
    Write source =
        writeId == WriteIds.ABSENT ? register.findDelete(read) : register.findWrite(writeId);
    if (source == null) {
      return () ->
          writeId == WriteIds.ABSENT
              ? "is absent, but was never deleted"
              : "was never written with this write ID";
    }
    if (source.outcome == Outcome.REFUSED || source.invokedMicros > read.getCompletedMicros()) {
      return () -> "has " + source + ", which cannot have taken effect";
    }
    // A commit is visible in the table before its invalidation, so only an acknowledgement binds
    // the cache.
    Write successor =
        read.getOperation() == Operation.TABLE_READ
            ? register.findAppliedSuccessor(source, read.getInvokedMicros())
            : read.getOperation() == Operation.CACHE_READ && source.outcome != Outcome.OK
                ? register.findSuccessorOfAbandonedWrite(source, read)
                : register.findAcknowledgedSuccessor(source, read.getInvokedMicros());
    return successor == null ? null : () -> "has " + source + ", replaced by " + successor;
  }

  /**
   * Only a delete that no acknowledged write followed, a cache fault or an eviction explains a
   * miss.
   */
  private @Nullable Supplier<String> findLostCacheEntry(Register register, HistoryEntry read) {
    Write last = register.findLatestAcknowledgedWrite(read);
    Write delete = register.findDelete(read);
    if (last == null
        || (delete != null && delete.acknowledgedMicros >= last.invokedMicros)
        || FaultLog.mayAffect(cacheFaults, last.invokedMicros, read.getCompletedMicros())) {
      return null;
    }
    if (faults.permitsCacheEviction(last.invokedMicros, read.getCompletedMicros())) {
      findings.addCount(EVICTED_ENTRY_MISS_COUNT, 1);
      return null;
    }
    return () -> "is absent after " + last + ", with no delete or cache fault";
  }

  private Register getRegister(long key, int group) {
    Register register = registersByGroup.get(group).get(key);
    if (register != null) {
      return register;
    }
    return isLoaded(key, group) ? loadedRegister : absentRegister;
  }

  private boolean isLoaded(long key, int group) {
    return key < loadedKeyLimit && (loadedGroupMask & (1 << group)) != 0;
  }

  private int getOrdinal(HistoryEntry entry) {
    return Math.toIntExact(entry.getKey() / slice.count());
  }
}
