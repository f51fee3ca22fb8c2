package io.phasegate.internal.store.driver;

import com.google.protobuf.ByteString;
import io.phasegate.internal.spi.Locators;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.StoredGroup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** Reads the records of a scan or a conversion, which may hold them in a packed form. */
public final class StoredGroups {
  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();

  /** Records whose locators ascend. */
  interface RecordSource {
    /** Returns the next record, or null at the end. */
    @Nullable ScannedRecord readRecord();
  }

  private StoredGroups() {}

  /** Returns the scan's records. A page is decompressed only when the iterator reaches it. */
  public static Iterator<ScannedRecord> iterateRecords(ScanResponse scan) {
    return scan.getStoredGroupsList().stream()
        .map(StoredGroups::openGroup)
        .reduce(MergedSource::new)
        .<Iterator<ScannedRecord>>map(source -> new RangeIterator(source, scan.getStoredRange()))
        .orElseGet(() -> scan.getRecordsList().iterator());
  }

  public static List<ScannedRecord> listRecords(ScanResponse scan) {
    List<ScannedRecord> records = new ArrayList<>();
    iterateRecords(scan).forEachRemaining(records::add);
    return records;
  }

  /** Returns the records of {@code request}, packed or not. Throws INVALID_ARGUMENT. */
  public static List<ConvertedRecord> listRecords(ConvertRequest request) {
    return request.getPackedRecords().isEmpty()
        ? request.getRecordsList()
        : Messages.parseMessage(ConvertRequest.parser(), request.getPackedRecords())
            .getRecordsList();
  }

  /** Omits the tombstones, which must not hide the record of another group. */
  private static RecordSource openGroup(StoredGroup group) {
    RecordSource merged =
        new MergedSource(
            new PageReader(
                group.getPagesList().stream()
                    .map(page -> PageCompression.decompressPage(page.toByteArray()))
                    .iterator()),
            new PageReader(List.of(new PageCompression.Page(group.getOverlay(), 0)).iterator()));
    return () -> {
      ScannedRecord record;
      do {
        record = merged.readRecord();
      } while (record != null && !record.hasEnvelope());
      return record;
    };
  }

  /** A record of {@code upper} hides the one of {@code lower} with its locator. */
  private static final class MergedSource implements RecordSource {
    private final RecordSource lower;
    private final RecordSource upper;
    private @Nullable ScannedRecord lowerHead;
    private @Nullable ScannedRecord upperHead;

    MergedSource(RecordSource lower, RecordSource upper) {
      this.lower = lower;
      this.upper = upper;
    }

    @Override
    public @Nullable ScannedRecord readRecord() {
      ScannedRecord lowerRecord = lowerHead == null ? lower.readRecord() : lowerHead;
      ScannedRecord upperRecord = upperHead == null ? upper.readRecord() : upperHead;
      int order;
      if (lowerRecord == null || upperRecord == null) {
        order = upperRecord == null ? 1 : -1;
      } else {
        order = ORDER.compare(upperRecord.getLocator(), lowerRecord.getLocator());
      }
      lowerHead = order < 0 ? lowerRecord : null;
      upperHead = order > 0 ? upperRecord : null;
      return order > 0 ? lowerRecord : upperRecord;
    }
  }

  private static final class RangeIterator implements Iterator<ScannedRecord> {
    private final RecordSource source;
    private final LocatorRange range;
    private @Nullable ScannedRecord nextRecord;
    private boolean hasReachedStart;
    private boolean hasReachedEnd;

    RangeIterator(RecordSource source, LocatorRange range) {
      this.source = source;
      this.range = range;
    }

    @Override
    public boolean hasNext() {
      while (nextRecord == null && !hasReachedEnd) {
        ScannedRecord record = source.readRecord();
        if (record == null || !Locators.isBeforeEnd(record.getLocator(), range.getEnd())) {
          hasReachedEnd = true;
        } else if (hasReachedStart || ORDER.compare(record.getLocator(), range.getStart()) >= 0) {
          hasReachedStart = true;
          nextRecord = record;
        }
      }
      return nextRecord != null;
    }

    @Override
    public ScannedRecord next() {
      ScannedRecord record = hasNext() ? nextRecord : null;
      if (record == null) {
        throw new NoSuchElementException();
      }
      nextRecord = null;
      return record;
    }
  }
}
