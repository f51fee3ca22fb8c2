package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.ScannedRecord;
import java.util.List;
import java.util.function.Function;

/** Reads the records in a range from either the pages or the record keys of one version group. */
final class KeySpaceCursor implements AutoCloseable {
  private final Cursor cursor;
  private final Function<Cursor, List<ScannedRecord>> decoder;
  private final ByteString end;
  private final ByteString start;
  private List<ScannedRecord> records = List.of();
  private ScannedRecord record = ScannedRecord.getDefaultInstance();
  private int index;
  private boolean reachedEnd;

  private KeySpaceCursor(
      Cursor cursor, LocatorRange range, Function<Cursor, List<ScannedRecord>> decoder) {
    this.cursor = cursor;
    this.decoder = decoder;
    this.start = range.getStart();
    this.end = range.getEnd();
  }

  static KeySpaceCursor openRecordKeys(
      ShardTransaction transaction, VersionGroup group, LocatorRange range) {
    KeySpace keys = group.getRecordKeys();
    return new KeySpaceCursor(
        keys.openCursor(transaction, range.getStart(), range.getEnd()),
        LocatorRange.getDefaultInstance(),
        cursor ->
            List.of(
                RecordValues.decodeRecord(
                    keys.extractLocator(cursor.getKey()), cursor.getValue())));
  }

  static KeySpaceCursor openPages(
      ShardTransaction transaction, VersionGroup group, LocatorRange range) {
    // The key of the range's last page can be above the range.
    return new KeySpaceCursor(
        group.getPageKeys().openCursor(transaction, range.getStart(), ByteString.EMPTY),
        range,
        cursor -> PageFormat.decodeRecords(cursor.getValue()));
  }

  /** Moves to the first or next record, and returns whether there is one. */
  boolean advance() {
    index++;
    while (index >= records.size()) {
      if (reachedEnd || !cursor.advance()) {
        return false;
      }
      selectRecordsInRange(decoder.apply(cursor));
    }
    record = records.get(index);
    return true;
  }

  ScannedRecord getRecord() {
    return record;
  }

  /** Returns whether the current record is the last one of its storage entry. */
  boolean isAtEntryEnd() {
    return index == records.size() - 1;
  }

  @Override
  public void close() {
    cursor.close();
  }

  private void selectRecordsInRange(List<ScannedRecord> decoded) {
    int endIndex = decoded.size();
    while (!end.isEmpty() && endIndex > 0 && !isBelow(decoded.get(endIndex - 1), end)) {
      endIndex--;
      reachedEnd = true;
    }
    records = reachedEnd ? decoded.subList(0, endIndex) : decoded;
    index = 0;
    while (index < endIndex && isBelow(records.get(index), start)) {
      index++;
    }
  }

  private static boolean isBelow(ScannedRecord record, ByteString bound) {
    return LocatorSpan.ORDER.compare(record.getLocator(), bound) < 0;
  }
}
