package io.phasegate.store.replicated;

import static java.util.Objects.requireNonNull;

import io.phasegate.core.Limits;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.store.driver.Messages;
import io.phasegate.store.replicated.protocol.PackedPage;
import io.phasegate.store.replicated.protocol.PackedRecords;
import io.phasegate.store.replicated.protocol.RecordPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Packs records into compressed pages, and decodes them. */
final class PageCodec {
  /**
   * Larger pages compress better; a point read decodes, and a first update unpacks, a whole page.
   */
  static final int PAGE_BYTES = 8 << 10;

  /** Bounds the passes over one batch. */
  static final int MAX_GROUP_COUNT = 256;

  private PageCodec() {}

  /** Returns the pages of each version group among {@code records}, whose locators ascend. */
  static List<PackedRecords> packRecords(List<ScannedRecord> records) {
    List<PackedRecords> groups = new ArrayList<>();
    List<ScannedRecord> remaining = records;
    while (!remaining.isEmpty()) {
      Limits.checkSize("versionGroupCount", groups.size() + 1, MAX_GROUP_COUNT);
      int version = remaining.get(0).getEnvelope().getVersion();
      List<Integer> residualVersions =
          RecordValues.listResidualVersions(remaining.get(0).getEnvelope());
      Map<Boolean, List<ScannedRecord>> inGroup =
          remaining.stream()
              .collect(
                  Collectors.partitioningBy(
                      record ->
                          record.getEnvelope().getVersion() == version
                              && RecordValues.listResidualVersions(record.getEnvelope())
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

  /** Decodes a page. An empty value is a page with no record. */
  static List<ScannedRecord> decodePage(byte[] value) {
    return value.length == 0
        ? List.of()
        : Messages.parseMessage(RecordPage.parser(), Compression.decompressBytes(value))
            .getRecordsList();
  }

  static Stream<ScannedRecord> decodeRecords(PackedRecords packed) {
    return packed.getPagesList().stream()
        .flatMap(page -> decodePage(page.getValue().toByteArray()).stream());
  }

  static PackedPage encodePage(List<ScannedRecord> records) {
    return PackedPage.newBuilder()
        .setLastLocator(records.get(records.size() - 1).getLocator())
        .setValue(
            Compression.compressMessage(RecordPage.newBuilder().addAllRecords(records).build()))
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
      if (pageBytes >= PAGE_BYTES || endIndex == records.size()) {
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
