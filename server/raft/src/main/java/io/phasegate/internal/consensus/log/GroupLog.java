package io.phasegate.internal.consensus.log;

import io.phasegate.internal.consensus.protocol.Attachment;
import io.phasegate.internal.consensus.protocol.Entry;
import io.phasegate.internal.consensus.protocol.GroupState;
import io.phasegate.internal.consensus.protocol.LogPosition;
import io.phasegate.internal.consensus.protocol.LogRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;

/**
 * One group's part of the shared log. Writes are asynchronous: see {@link #whenSynced()}. Only the
 * newest entries stay on the heap. Confined to the group's loop.
 */
public final class GroupLog {
  /** The bytes of entries that stay on the heap for the sake of a slow follower. */
  private static final long MAX_CACHED_BYTES = 4 << 20;

  private final int groupId;
  private final LogIndex index;
  private final LogWriter writer;
  private final SegmentFiles files;
  private final SyncTrigger syncTrigger;
  private final NavigableMap<Long, LogWriter.Append> cache = new TreeMap<>();
  private long cachedBytes;
  private long commitIndex;
  private long corruptIndex;
  private CompletableFuture<Void> synced = CompletableFuture.completedFuture(null);

  GroupLog(int groupId, LogIndex index, LogWriter writer, SegmentFiles files, Executor loop) {
    this.groupId = groupId;
    this.index = index;
    this.writer = writer;
    this.files = files;
    this.syncTrigger = new SyncTrigger(writer, loop);
    this.commitIndex = index.getRecordedCommitIndex();
  }

  public GroupState getState() {
    return index.getState();
  }

  public long getBaseIndex() {
    return getState().getBaseIndex();
  }

  public long getLastIndex() {
    return index.getLastIndex();
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  /** Sets the commit index, which becomes durable with the next record. */
  public void setCommitIndex(long commitIndex) {
    this.commitIndex = commitIndex;
  }

  /** Returns the position of {@code entryIndex}, from the base index through the last index. */
  public LogPosition getPosition(long entryIndex) {
    return LogPosition.newBuilder().setTerm(getTerm(entryIndex)).setIndex(entryIndex).build();
  }

  public int getTerm(long entryIndex) {
    return index.getTerm(entryIndex);
  }

  /** Returns the segment that holds the entry at {@code entryIndex}. */
  public int getSegment(long entryIndex) {
    return index.getLocation(entryIndex).segment();
  }

  /** Returns the entry at {@code entryIndex} from the heap, or else from the disk. */
  public Entry readEntry(long entryIndex) {
    LogWriter.Append cached = cache.get(entryIndex);
    if (cached != null) {
      return cached.record().getEntry();
    }
    RecordLocation location = index.getLocation(entryIndex);
    Optional<LogRecord> record = files.readRecord(location);
    if (record.isEmpty()) {
      corruptIndex = entryIndex;
      throw new UncheckedIOException(
          new IOException(
              "corrupt record in file="
                  + files.getPath(location.segment())
                  + " at offset="
                  + location.offset()));
    }
    return record.get().getEntry();
  }

  /** Returns the index of the entry that a read has found corrupt since the previous call, or 0. */
  public long takeCorruptIndex() {
    long result = corruptIndex;
    corruptIndex = 0;
    return result;
  }

  /** Returns the attachments of the entries that have any, by ascending index. */
  public Map<Long, List<Attachment>> getAttachmentsByIndex() {
    return index.getAttachmentsByIndex();
  }

  public Optional<Attachment> findAttachment(long entryIndex, long attachmentId) {
    return getAttachmentsByIndex().getOrDefault(entryIndex, List.of()).stream()
        .filter(attachment -> attachment.getId() == attachmentId)
        .findFirst();
  }

  /** Appends {@code entry}, and removes a conflicting entry with its successors. */
  public void appendEntry(Entry entry) {
    Map<Long, LogWriter.Append> replaced = cache.tailMap(entry.getIndex());
    replaced.values().forEach(append -> cachedBytes -= append.location().length());
    replaced.clear();
    cacheEntry(appendRecord(LogRecord.newBuilder().setEntry(entry)));
  }

  /**
   * Lets the next entry wait for the fsync of another leader's entry. The caller must call {@link
   * #syncPacedEntry} when a follower has answered, and in any case within a bounded time.
   */
  public void markNextEntryPaced() {
    syncTrigger.markNextAppendPaced();
  }

  public void syncPacedEntry() {
    syncTrigger.endDeferral();
  }

  public void saveState(GroupState.Builder state) {
    appendRecord(LogRecord.newBuilder().setState(state));
  }

  /** Saves {@code state} and removes every entry, so that the log ends at its base index. */
  public void resetLog(GroupState.Builder state) {
    cache.clear();
    cachedBytes = 0;
    commitIndex = state.getBaseIndex();
    appendRecord(LogRecord.newBuilder().setState(state).setDiscardsEntries(true));
  }

  /** Returns the last committed entry that must be removed before {@code segment} is deleted. */
  public long findReleasedIndex(int segment) {
    return Math.min(commitIndex, index.findLastIndexThrough(segment));
  }

  /** Returns the size of the records of the entries after {@code entryIndex}. */
  public long countBytesAfter(long entryIndex) {
    return LongStream.rangeClosed(entryIndex + 1, getLastIndex())
        .map(later -> index.getLocation(later).length())
        .sum();
  }

  /** Copies the log to the newest segment if any entry is in {@code segment} or an older one. */
  public void relocateEntries(int segment) {
    if (index.findLastIndexThrough(segment) > getBaseIndex()) {
      for (long entryIndex = getBaseIndex() + 1; entryIndex <= getLastIndex(); entryIndex++) {
        cacheEntry(appendRecord(LogRecord.newBuilder().setEntry(readEntry(entryIndex))));
      }
    }
  }

  /**
   * Drops durable entries from the heap: those through {@code unneededIndex}, and further committed
   * ones while the cache is over its limit.
   */
  public void evictEntries(long unneededIndex) {
    while (!cache.isEmpty()) {
      Map.Entry<Long, LogWriter.Append> oldest = cache.firstEntry();
      boolean needed = oldest.getKey() > unneededIndex && cachedBytes <= MAX_CACHED_BYTES;
      if (needed || oldest.getKey() > commitIndex || !oldest.getValue().synced().isDone()) {
        return;
      }
      cache.pollFirstEntry();
      cachedBytes -= oldest.getValue().location().length();
    }
  }

  /** Completes, possibly on the writer's thread, when every earlier write is durable. */
  public CompletableFuture<Void> whenSynced() {
    return synced;
  }

  private void cacheEntry(LogWriter.Append append) {
    LogWriter.Append replaced = cache.put(append.record().getEntry().getIndex(), append);
    if (replaced != null) {
      cachedBytes -= replaced.location().length();
    }
    cachedBytes += append.location().length();
  }

  private LogWriter.Append appendRecord(LogRecord.Builder builder) {
    LogRecord record = builder.setGroupId(groupId).setCommitIndex(commitIndex).build();
    LogWriter.Append append = writer.appendRecord(record);
    index.addRecord(record, append.location());
    synced = append.synced();
    syncTrigger.handleAppend();
    return append;
  }
}
