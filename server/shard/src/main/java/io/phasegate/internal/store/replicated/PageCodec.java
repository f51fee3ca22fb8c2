package io.phasegate.internal.store.replicated;

import static io.phasegate.internal.store.driver.PageCompression.PAGE_BYTES;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.spi.ExemptMessages;
import io.phasegate.internal.store.replicated.protocol.PackedPage;
import io.phasegate.internal.store.replicated.protocol.PackedRecords;
import io.phasegate.protocol.ScannedRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Packs records into compressed pages, and decodes them. */
final class PageCodec {
  /** Bounds the passes over one batch. */
  static final int MAX_GROUP_COUNT = 256;

  static final Comparator<ScannedRecord> RECORD_ORDER =
      Comparator.comparing(ScannedRecord::getLocator, LocatorSpan.ORDER);

  private PageCodec() {}

  /** Returns the pages of each version group among {@code records}, whose locators ascend. */
  static List<PackedRecords> packRecords(List<ScannedRecord> records) {
    List<PackedRecords> groups = new ArrayList<>();
    List<ScannedRecord> remaining = records;
    while (!remaining.isEmpty()) {
      Limits.checkSize("versionGroupCount", groups.size() + 1, MAX_GROUP_COUNT);
      int version = remaining.get(0).getEnvelope().getVersion();
      List<Integer> residualVersions =
          ExemptMessages.listResidualVersions(remaining.get(0).getEnvelope());
      Map<Boolean, List<ScannedRecord>> inGroup =
          remaining.stream()
              .collect(
                  Collectors.partitioningBy(
                      record ->
                          record.getEnvelope().getVersion() == version
                              && ExemptMessages.listResidualVersions(record.getEnvelope())
                                  .equals(residualVersions)));
      groups.add(
          packGroup(requireNonNull(inGroup.get(true)))
              .setVersion(version)
              .addAllResidualVersions(residualVersions)
              .build());
      remaining = requireNonNull(inGroup.get(false));
    }
    return groups;
  }

  /** Returns the index of {@code locator} in {@code page}, or {@code -insertionIndex - 1}. */
  static int searchPage(List<ScannedRecord> page, ByteString locator) {
    return Collections.binarySearch(
        page, ScannedRecord.newBuilder().setLocator(locator).build(), RECORD_ORDER);
  }

  static Stream<ScannedRecord> decodeRecords(PackedRecords packed) {
    return packed.getPagesList().stream()
        .flatMap(page -> PageFormat.decodeRecords(page.getValue().toByteArray()).stream());
  }

  static PackedPage encodePage(List<ScannedRecord> records) {
    return PackedPage.newBuilder()
        .setLastLocator(records.get(records.size() - 1).getLocator())
        .setValue(PageFormat.encodeRecords(records))
        .build();
  }

  private static PackedRecords.Builder packGroup(List<ScannedRecord> records) {
    PackedRecords.Builder packed =
        PackedRecords.newBuilder()
            .setRecordCount(records.size())
            .setFirstLocator(records.get(0).getLocator());
    int startIndex = 0;
    int pageBytes = 0;
    for (int endIndex = 1; endIndex <= records.size(); endIndex++) {
      pageBytes += records.get(endIndex - 1).getSerializedSize();
      // A large record gets its own page, so that the deletion of a small one does not copy it.
      if (pageBytes >= PAGE_BYTES
          || endIndex == records.size()
          || records.get(endIndex).getSerializedSize() >= PAGE_BYTES) {
        packed
            .addPages(encodePage(records.subList(startIndex, endIndex)))
            .setRecordBytes(packed.getRecordBytes() + pageBytes);
        startIndex = endIndex;
        pageBytes = 0;
      }
    }
    return packed;
  }
}
