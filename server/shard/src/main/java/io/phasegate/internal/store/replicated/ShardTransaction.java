package io.phasegate.internal.store.replicated;

import com.google.protobuf.Parser;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.internal.store.replicated.protocol.MonotonicTime;
import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.internal.store.replicated.storage.Mutation;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.ShardControlState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One operation's view of a shard. Its changes are stored atomically if a write operation returns,
 * and discarded if the operation throws or is a read. Point reads see the transaction's own
 * changes; cursors do not. {@link Keys} states which keys a store may use.
 */
public final class ShardTransaction {
  /** Bounds the stored values that a transaction keeps, however many it reads. */
  private static final int MAX_CACHED_BYTES = 4 << 20;

  private final ShardState state;
  private final long wallClockMillis;
  private final List<Mutation> mutations = new ArrayList<>();
  private final VersionedRecords records;

  // Indexed by the first read that follows them, so that a bulk write pays for no index.
  private final NavigableMap<byte[], Mutation> pointMutations =
      new TreeMap<>(Arrays::compareUnsigned);
  private final List<Mutation.DeleteRange> deletedRanges = new ArrayList<>();
  private int indexedMutationCount;
  private long cachedBytes;
  private int skippedSequenceCount;
  private int layoutVersion = ShardState.LAYOUT_VERSION;

  private @Nullable ShardControlState changedControl;
  private MonotonicTime monotonicTime = MonotonicTime.getDefaultInstance();

  ShardTransaction(ShardState state, long wallClockMillis) {
    this.state = state;
    this.wallClockMillis = wallClockMillis;
    this.records = new VersionedRecords(this, state);
  }

  /** Returns the records that the shard counts, scans and converts. */
  public VersionedRecords getRecords() {
    return records;
  }

  public FleetState getFence() {
    return getControl().getFence();
  }

  /** Returns a positive number that is higher in each write of the shard, for use as a revision. */
  public long getCommandSequence() {
    return state.getProgress().getCommandSequence() + 1 + skippedSequenceCount;
  }

  /** Raises the sequence of this write by {@code count}. Call it before the first change. */
  public void skipSequences(int count) {
    skippedSequenceCount += count;
  }

  /**
   * Returns the successor of a counter's {@code lastValue}. It is also above every value that the
   * counter had in state that the shard has lost.
   */
  public long getNextValue(long lastValue) {
    return Math.max(lastValue, getSequenceFloor()) + 1;
  }

  /**
   * Like {@link #getNextValue}, but jumps by the wall clock after each change of the leader's
   * process. So it is also above the values of a loss that the coordinator has not yet found.
   */
  public long getNextSparseValue(long lastValue) {
    return getNextValue(
        Math.max(lastValue, getSequenceFloor() + state.getProgress().getSequenceOffset()));
  }

  /**
   * Returns the random ID of the process that proposed this write, or 0 if an earlier release did.
   */
  public long getWriterId() {
    return state.getProgress().getWriterId();
  }

  /** Returns 0, or a number between the sequences from before and after the latest recovery. */
  public long getSequenceFloor() {
    return getControl().getSequenceFloor();
  }

  /** Returns the leader's clock. It is the same on every replica, but can go backwards. */
  public long getWallClockMillis() {
    return wallClockMillis;
  }

  /** Returns the leader's monotonic clock, which is the same on every replica. */
  public MonotonicTime getMonotonicTime() {
    return monotonicTime;
  }

  /**
   * Returns the layout version of the release that logged the command, whose rules a replay must
   * follow.
   */
  public int getLayoutVersion() {
    return layoutVersion;
  }

  void setLayoutVersion(int layoutVersion) {
    this.layoutVersion = layoutVersion;
  }

  void setMonotonicTime(MonotonicTime monotonicTime) {
    this.monotonicTime = monotonicTime;
  }

  public byte @Nullable [] get(byte[] key) {
    indexMutations();
    Mutation mutation = pointMutations.get(key);
    if (mutation != null) {
      return mutation instanceof Mutation.Put put ? put.value() : null;
    }
    for (Mutation.DeleteRange range : deletedRanges) {
      if (range.containsKey(key)) {
        return null;
      }
    }
    byte[] value = state.getStorage().get(key);
    // An operation usually reads a key again before it changes it.
    if (value == null) {
      pointMutations.put(key, new Mutation.Delete(key));
    } else if (cachedBytes < MAX_CACHED_BYTES) {
      cachedBytes += value.length;
      pointMutations.put(key, new Mutation.Put(key, value));
    }
    return value;
  }

  /** Returns the Protobuf message stored at {@code key}. */
  public <M> Optional<M> findMessage(byte[] key, Parser<M> parser) {
    return Optional.ofNullable(get(key)).map(value -> Messages.parseMessage(parser, value));
  }

  /** Returns the value that {@link #putLong} stored at {@code key}, or 0. */
  public long getLong(byte[] key) {
    byte[] value = get(key);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  /** Opens a cursor from {@code start} to below {@code end}, without this transaction's changes. */
  public Cursor openCursor(byte[] start, byte[] end) {
    return state.getStorage().openCursor(start, end);
  }

  public void put(byte[] key, byte[] value) {
    mutations.add(new Mutation.Put(key, value));
  }

  public void putLong(byte[] key, long value) {
    put(key, Keys.encodeLong(value));
  }

  public void delete(byte[] key) {
    mutations.add(new Mutation.Delete(key));
  }

  /**
   * Deletes the keys from {@code start} to below {@code end}. Frequent range deletions slow reads.
   */
  public void deleteRange(byte[] start, byte[] end) {
    if (Arrays.compareUnsigned(start, end) < 0) {
      mutations.add(new Mutation.DeleteRange(start, end));
    }
  }

  /** Deletes the keys with {@code prefix}, and has the storage release their disk space soon. */
  void deletePrefix(byte[] prefix) {
    mutations.add(
        new Mutation.DeleteRange(prefix, Keys.getPrefixEnd(prefix), /* compacts= */ true));
  }

  FormatState getFormatState(String format) {
    return getFence().getFormatsOrDefault(format, FormatState.getDefaultInstance());
  }

  int getWriteVersion(String format) {
    return getFormatState(format).getWriteVersion();
  }

  ShardState getState() {
    return state;
  }

  ShardControlState getControl() {
    return changedControl == null ? state.getControl() : changedControl;
  }

  void setControl(ShardControlState control) {
    FleetState previousFence = getFence();
    changedControl = control;
    if (control.getFence().getEpoch() != previousFence.getEpoch()) {
      StagingOperations.applyFence(this, previousFence);
    }
  }

  /**
   * Stores the changes as one of the {@code entryCommandCount} commands of the entry at {@code
   * index}.
   */
  void commit(long index, int entryCommandCount) {
    if (changedControl != null) {
      mutations.add(state.replaceControl(changedControl));
    }
    records.commitChanges(mutations::add);
    mutations.add(state.advanceProgress(index, entryCommandCount, skippedSequenceCount));
    state.getStorage().write(mutations);
  }

  private void indexMutations() {
    while (indexedMutationCount < mutations.size()) {
      Mutation mutation = mutations.get(indexedMutationCount++);
      if (mutation instanceof Mutation.Put put) {
        pointMutations.put(put.key(), put);
      } else if (mutation instanceof Mutation.Delete delete) {
        pointMutations.put(delete.key(), delete);
      } else if (mutation instanceof Mutation.DeleteRange range) {
        pointMutations.subMap(range.key(), range.end()).clear();
        deletedRanges.add(range);
      }
    }
  }
}
