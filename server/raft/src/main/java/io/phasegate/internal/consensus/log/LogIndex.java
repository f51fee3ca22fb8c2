package io.phasegate.internal.consensus.log;

import io.phasegate.internal.consensus.protocol.Attachment;
import io.phasegate.internal.consensus.protocol.Entry;
import io.phasegate.internal.consensus.protocol.GroupState;
import io.phasegate.internal.consensus.protocol.LogRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The state that one group's records produce: its {@link GroupState}, and the term and location of
 * each entry. Records change it in the same way when they are written and when they are replayed.
 */
final class LogIndex {
  /** Holds the location's fields directly, which saves an object for each entry. */
  private record Slot(int term, int segment, int offset, int length) {}

  private final List<Slot> slots = new ArrayList<>();
  private final NavigableMap<Long, List<Attachment>> attachmentsByIndex = new TreeMap<>();
  private long firstIndex = 1;
  private long commitIndex;
  private GroupState state;

  LogIndex(GroupState state) {
    this.state = state;
  }

  GroupState getState() {
    return state;
  }

  /** Returns the commit index of the newest record. */
  long getRecordedCommitIndex() {
    return Math.max(commitIndex, state.getBaseIndex());
  }

  long getLastIndex() {
    return firstIndex + slots.size() - 1;
  }

  int getTerm(long index) {
    return index == state.getBaseIndex() ? state.getBaseTerm() : getSlot(index).term();
  }

  Map<Long, List<Attachment>> getAttachmentsByIndex() {
    return Collections.unmodifiableMap(attachmentsByIndex);
  }

  RecordLocation getLocation(long index) {
    Slot slot = getSlot(index);
    return new RecordLocation(slot.segment(), slot.offset(), slot.length());
  }

  /** Returns the last entry in {@code segment} or an older one, or else the base index. */
  long findLastIndexThrough(int segment) {
    long index = getLastIndex();
    while (index >= firstIndex && getSlot(index).segment() > segment) {
      index--;
    }
    return index;
  }

  void addRecord(LogRecord record, RecordLocation location) {
    commitIndex = record.getCommitIndex();
    if (record.hasEntry()) {
      addEntry(record.getEntry(), location);
      return;
    }
    state = record.getState();
    if (record.getDiscardsEntries() || state.getBaseIndex() >= getLastIndex()) {
      resetEntries(state.getBaseIndex() + 1);
    } else if (state.getBaseIndex() >= firstIndex) {
      slots.subList(0, getPosition(state.getBaseIndex() + 1)).clear();
      firstIndex = state.getBaseIndex() + 1;
      attachmentsByIndex.headMap(firstIndex).clear();
    }
  }

  void markDataLost() {
    state = state.toBuilder().setDataLost(true).build();
  }

  /** Returns whether missing records have left a gap before or after the replayed entries. */
  boolean hasGap() {
    return firstIndex != state.getBaseIndex() + 1 || commitIndex > getLastIndex();
  }

  /**
   * An entry with a known index and term is a copy in a newer segment. One with a known index and
   * another term replaces that entry and all later ones.
   */
  private void addEntry(Entry entry, RecordLocation location) {
    long index = entry.getIndex();
    if (index < firstIndex || index > getLastIndex() + 1) {
      // The entry's predecessors were in segments that have been deleted.
      resetEntries(index);
    }
    Slot slot = new Slot(entry.getTerm(), location.segment(), location.offset(), location.length());
    if (index <= getLastIndex() && getSlot(index).term() == slot.term()) {
      slots.set(getPosition(index), slot);
    } else {
      slots.subList(getPosition(index), slots.size()).clear();
      slots.add(slot);
      attachmentsByIndex.tailMap(index).clear();
    }
    if (entry.getAttachmentsCount() > 0) {
      attachmentsByIndex.put(index, entry.getAttachmentsList());
    }
  }

  private void resetEntries(long nextIndex) {
    slots.clear();
    attachmentsByIndex.clear();
    firstIndex = nextIndex;
  }

  private Slot getSlot(long index) {
    return slots.get(getPosition(index));
  }

  private int getPosition(long index) {
    return Math.toIntExact(index - firstIndex);
  }
}
