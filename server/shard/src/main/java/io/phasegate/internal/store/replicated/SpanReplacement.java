package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.internal.spi.ExemptMessages;
import io.phasegate.internal.store.replicated.protocol.PackedConversion;
import io.phasegate.internal.store.replicated.protocol.PackedRecords;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ScannedRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Replaces all records that a conversion's source groups have in its span. The conversion must hold
 * all records of one scan, and each record that changed since then must be excluded first.
 */
final class SpanReplacement {
  private final VersionedRecords records;
  private final LocatorSpan span;
  private final List<PackedRecords> sources;
  private final List<PackedRecords> targets;

  SpanReplacement(VersionedRecords records, PackedConversion conversion, LocatorSpan span) {
    this.records = records;
    this.span = span;
    this.sources = new ArrayList<>(conversion.getSourcesList());
    this.targets = new ArrayList<>(conversion.getTargetsList());
  }

  /**
   * Leaves the changed record at {@code locator} as it is now. Returns false, and must then be
   * discarded, unless the record was deleted or rewritten into a group that is not a source.
   */
  boolean tryExcludeRecord(ByteString locator) {
    Optional<ScannedRecord> current = records.find(span.format(), locator);
    if (current.isPresent() && isInSource(current.get().getEnvelope())) {
      return false;
    }
    for (int index = 0; index < targets.size(); index++) {
      Optional<ScannedRecord> converted = removeFromTarget(index, locator);
      if (converted.isPresent()) {
        sources.set(0, decrementCount(sources.get(0)).build());
        // The conversion does not state which of several sources held the record.
        return sources.size() == 1
            && (current.isEmpty() || current.get().getRevision() != converted.get().getRevision());
      }
    }
    return true;
  }

  /** Stores the records that were not excluded, and returns their number. */
  int replaceRecords() {
    targets.removeIf(target -> target.getRecordCount() == 0);
    records.replaceSpan(span, sources, targets);
    return targets.stream().mapToInt(PackedRecords::getRecordCount).sum();
  }

  private boolean isInSource(Envelope envelope) {
    List<Integer> residualVersions = ExemptMessages.listResidualVersions(envelope);
    return sources.stream()
        .anyMatch(
            source ->
                source.getVersion() == envelope.getVersion()
                    && source.getResidualVersionsList().equals(residualVersions));
  }

  private Optional<ScannedRecord> removeFromTarget(int targetIndex, ByteString locator) {
    PackedRecords target = targets.get(targetIndex);
    int pageIndex =
        (int)
            target.getPagesList().stream()
                .takeWhile(page -> LocatorSpan.ORDER.compare(page.getLastLocator(), locator) < 0)
                .count();
    if (pageIndex == target.getPagesCount()) {
      return Optional.empty();
    }
    List<ScannedRecord> page =
        new ArrayList<>(
            PageFormat.decodeRecords(target.getPages(pageIndex).getValue().toByteArray()));
    Optional<ScannedRecord> removed =
        page.stream().filter(record -> record.getLocator().equals(locator)).findFirst();
    if (removed.isPresent()) {
      page.remove(removed.get());
      PackedRecords.Builder remaining = decrementCount(target).removePages(pageIndex);
      if (!page.isEmpty()) {
        remaining.addPages(pageIndex, PageCodec.encodePage(page));
      }
      targets.set(targetIndex, remaining.build());
    }
    return removed;
  }

  private static PackedRecords.Builder decrementCount(PackedRecords packed) {
    return packed.toBuilder().setRecordCount(packed.getRecordCount() - 1);
  }
}
