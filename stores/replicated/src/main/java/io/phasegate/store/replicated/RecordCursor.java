package io.phasegate.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.core.Limits;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.store.replicated.storage.Cursor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Reads the records of several version groups in locator order. May be handed to another thread.
 */
public final class RecordCursor implements AutoCloseable {
  private static final int MAX_PAGE_RECORD_COUNT = 65_536;

  /** What a record adds to a page besides its locator and envelope. */
  private static final int RECORD_OVERHEAD_BYTES = 16;

  private record Source(VersionGroup group, Cursor cursor) {}

  private record Head(Source source, ByteString locator) {}

  private final List<Source> sources = new ArrayList<>();
  private final PriorityQueue<Head> heads =
      new PriorityQueue<>(
          Comparator.comparing(Head::locator, ByteString.unsignedLexicographicalComparator()));
  private boolean started;

  RecordCursor(ShardTransaction transaction, List<VersionGroup> groups, LocatorRange range) {
    for (VersionGroup group : groups) {
      sources.add(
          new Source(
              group,
              transaction.openCursor(
                  group.createRecordKey(range.getStart()), group.createEndKey(range))));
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
    return hasNext() ? heads.element().locator() : ByteString.EMPTY;
  }

  /** Consumes the next record. {@link #hasNext} must have returned true. */
  public ScannedRecord readNext() {
    Head head = heads.remove();
    ScannedRecord record =
        RecordValues.decodeRecord(head.locator(), head.source().cursor().getValue());
    advanceSource(head.source());
    return record;
  }

  /**
   * Consumes records until they fill {@code maxBytes}, or half of the batch limit, which leaves
   * room for their conversion to be larger. Returns at least one record if any remains.
   */
  public List<ScannedRecord> readPage(int maxBytes) {
    long remainingBytes = Math.min(Integer.toUnsignedLong(maxBytes), Limits.MAX_BATCH_BYTES / 2);
    List<ScannedRecord> records = new ArrayList<>();
    while (hasNext()
        && (records.isEmpty() || (remainingBytes > 0 && records.size() < MAX_PAGE_RECORD_COUNT))) {
      ScannedRecord record = readNext();
      records.add(record);
      remainingBytes -=
          RECORD_OVERHEAD_BYTES
              + record.getLocator().size()
              + record.getEnvelope().getSerializedSize();
    }
    return records;
  }

  @Override
  public void close() {
    sources.forEach(source -> source.cursor().close());
  }

  private void advanceSource(Source source) {
    if (source.cursor().advance()) {
      heads.add(new Head(source, source.group().extractLocator(source.cursor().getKey())));
    }
  }
}
