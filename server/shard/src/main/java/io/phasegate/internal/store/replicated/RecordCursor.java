package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.rpc.BackgroundThreads;
import io.phasegate.internal.store.driver.PageCompression;
import io.phasegate.internal.store.replicated.protocol.PackedRecords;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.ScannedRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Reads the records of several version groups in locator order. May be handed to another thread.
 */
public final class RecordCursor implements AutoCloseable {
  private static final int MAX_BATCH_RECORD_COUNT = 65_536;

  /** What a record adds to a batch besides its locator and envelope. */
  private static final int RECORD_OVERHEAD_BYTES = 16;

  /**
   * A batch with less than this share of its bytes left ends with a page, which it then need not
   * split.
   */
  private static final double PAGE_ALIGNMENT_SHARE = 0.125;

  private final List<GroupCursor> sources = new ArrayList<>();
  private final PriorityQueue<GroupCursor> heads =
      new PriorityQueue<>(
          Comparator.comparing(source -> source.getRecord().getLocator(), LocatorSpan.ORDER));
  private boolean started;

  RecordCursor(ShardTransaction transaction, List<VersionGroup> groups, LocatorRange range) {
    for (VersionGroup group : groups) {
      sources.add(new GroupCursor(transaction, group, range));
    }
  }

  public boolean hasNext() {
    if (!started) {
      started = true;
      sources.forEach(this::advanceSource);
    }
    return !heads.isEmpty();
  }

  /** Returns the locator of the next record, or an empty one if no record remains. */
  public ByteString getNextLocator() {
    return hasNext() ? heads.element().getRecord().getLocator() : ByteString.EMPTY;
  }

  /** Consumes the next record. {@link #hasNext} must have returned true. */
  public ScannedRecord readNext() {
    GroupCursor source = heads.remove();
    ScannedRecord record = source.consumeRecord();
    advanceSource(source);
    return record;
  }

  /**
   * Consumes records until they fill {@code maxBytes}, or half of the batch limit, which leaves
   * room for their conversion to be larger. Returns at least one record if any remains.
   */
  public List<ScannedRecord> readBatch(int maxBytes) {
    return readBatch(maxBytes, 0);
  }

  /**
   * Like {@link #readBatch(int)}, but a record outside a page counts {@code recordKeyBytes} more.
   */
  List<ScannedRecord> readBatch(int maxBytes, int recordKeyBytes) {
    long remainingBytes = Math.min(Integer.toUnsignedLong(maxBytes), Limits.MAX_BATCH_BYTES / 2);
    long alignmentBytes =
        Math.min(
            2 * PageCompression.PAGE_BYTES,
            (long) (PAGE_ALIGNMENT_SHARE * (double) remainingBytes));
    List<ScannedRecord> records = new ArrayList<>();
    while (hasNext()
        && (records.isEmpty() || (remainingBytes > 0 && records.size() < MAX_BATCH_RECORD_COUNT))) {
      boolean endsPage = heads.element().isAtPageEnd();
      remainingBytes -= heads.element().isAtRecordKey() ? recordKeyBytes : 0;
      ScannedRecord record = readNext();
      records.add(record);
      BackgroundThreads.yieldIfDue();
      remainingBytes -=
          RECORD_OVERHEAD_BYTES
              + record.getLocator().size()
              + record.getEnvelope().getSerializedSize();
      if (endsPage && remainingBytes < alignmentBytes) {
        break;
      }
    }
    return records;
  }

  /** Returns the number of consumed records of each group that had any. */
  List<PackedRecords> describeConsumedRecords() {
    return sources.stream()
        .map(GroupCursor::describeConsumedRecords)
        .filter(source -> source.getRecordCount() > 0)
        .toList();
  }

  @Override
  public void close() {
    sources.forEach(GroupCursor::close);
  }

  private void advanceSource(GroupCursor source) {
    if (source.advance()) {
      heads.add(source);
    }
  }
}
