package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.store.replicated.protocol.PackedRecords;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.ScannedRecord;
import java.util.List;

/**
 * Inserts many records. The leader packs them into pages, which each replica stores as they are.
 */
public final class BulkLoads {
  private BulkLoads() {}

  /** Packs {@code records}, which have distinct locators and no revision. Thread-safe. */
  public static List<PackedRecords> packRecords(List<ScannedRecord> records) {
    records.forEach(record -> VersionedRecords.checkLimits(record.getEnvelope()));
    return PageCodec.packRecords(records.stream().sorted(PageCodec.RECORD_ORDER).toList());
  }

  /**
   * Stores those records of {@code groups} whose locators have none, with the command's sequence as
   * their revision, and returns their number. The transaction must not access them afterwards.
   */
  public static int insertAbsentRecords(
      ShardTransaction transaction,
      RequestHeader header,
      String format,
      List<PackedRecords> groups) {
    groups.forEach(
        group -> FenceRules.checkWrite(transaction.getFence(), header, format, group.getVersion()));
    VersionedRecords records = transaction.getRecords();
    List<PackedRecords> absentGroups =
        groups.stream()
            .flatMap(group -> selectAbsentRecords(records, format, group).stream())
            .toList();
    for (PackedRecords group : absentGroups) {
      PackedRecords.Builder revised = group.toBuilder();
      revised
          .getPagesBuilderList()
          .forEach(
              page ->
                  page.setValue(
                      PageFormat.appendRevision(
                          page.getValue(), transaction.getCommandSequence())));
      records.insertAll(format, revised.build());
    }
    return absentGroups.stream().mapToInt(PackedRecords::getRecordCount).sum();
  }

  private static List<PackedRecords> selectAbsentRecords(
      VersionedRecords records, String format, PackedRecords group) {
    LocatorSpan span = LocatorSpan.fromRecords(format, group);
    LocatorRange range =
        LocatorRange.newBuilder()
            .setStart(span.first())
            .setEnd(ByteString.copyFrom(Keys.getSuccessor(span.last().toByteArray())))
            .build();
    try (RecordCursor cursor = records.openCursor(format, range)) {
      if (!cursor.hasNext()) {
        return List.of(group);
      }
    }
    return PageCodec.packRecords(
        PageCodec.decodeRecords(group)
            .filter(record -> records.find(format, record.getLocator()).isEmpty())
            .toList());
  }
}
