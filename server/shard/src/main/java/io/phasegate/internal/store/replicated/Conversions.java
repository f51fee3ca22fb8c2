package io.phasegate.internal.store.replicated;

import io.phasegate.internal.spi.ExemptMessages;
import io.phasegate.internal.store.replicated.protocol.PackedConversion;
import io.phasegate.internal.store.replicated.protocol.PackedRecords;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertResponse;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.ScannedRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Stores converted records. The leader packs a request into pages, off the shard's loop. Each
 * replica then drops the records that changed since the scan, and swaps the span's pages with no
 * work for the other records. If it cannot tell which ones changed, it checks each record's
 * condition.
 */
final class Conversions {
  /** Below this size, lookups and point deletions cost less than a range tombstone. */
  private static final int MIN_SPAN_BYTES = 4096;

  private Conversions() {}

  static PackedConversion packRequest(ConvertRequest request) {
    PackedConversion.Builder packed =
        PackedConversion.newBuilder().setHeader(request.getHeader()).setFormat(request.getFormat());
    if (request.hasStagingTarget()) {
      return StagedRangePacker.packRequest(request, packed);
    }
    if (request.getRecordsCount() == 0) {
      return packed.build();
    }
    ScanToken.findSummary(request)
        .ifPresent(
            scan ->
                packed
                    .setScanSequence(scan.getCommandSequence())
                    .addAllSources(scan.getSourcesList()));
    List<ConvertedRecord> sorted = new ArrayList<>(request.getRecordsList());
    sorted.sort(Comparator.comparing(ConvertedRecord::getLocator, LocatorSpan.ORDER));
    List<ScannedRecord> records = new ArrayList<>(sorted.size());
    for (ConvertedRecord record : sorted) {
      VersionedRecords.checkLimits(record.getEnvelope());
      packed.addExpectedVersions(record.getExpectedVersion());
      records.add(
          VersionedRecords.createRecord(
              record.getLocator(), record.getExpectedRevision(), record.getEnvelope()));
    }
    return packed
        .setFirstLocator(records.get(0).getLocator())
        .setLastLocator(records.get(records.size() - 1).getLocator())
        .addAllTargets(PageCodec.packRecords(records))
        .build();
  }

  static ConvertResponse applyConversion(
      ShardTransaction transaction, PackedConversion conversion) {
    if (conversion.hasStaging()) {
      return ConvertResponse.newBuilder()
          .setConvertedCount(StagedBatches.applyBatch(transaction, conversion))
          .setIsRefresh(conversion.getStaging().getIsRefresh())
          .build();
    }
    for (PackedRecords target : conversion.getTargetsList()) {
      ExemptMessages.checkWrite(
          transaction.getFence(),
          conversion.getHeader(),
          conversion.getFormat(),
          target.getVersion(),
          target.getResidualVersionsList());
    }
    ConvertResponse.Builder response = ConvertResponse.newBuilder();
    LocatorSpan span =
        new LocatorSpan(
            conversion.getFormat(), conversion.getFirstLocator(), conversion.getLastLocator());
    Optional<SpanReplacement> replacement = planReplacement(transaction, conversion, span);
    if (replacement.isPresent()) {
      return response.setConvertedCount(replacement.get().replaceRecords()).build();
    }
    return response
        .setConvertedCount(convertEachRecord(transaction.getRecords(), conversion))
        .build();
  }

  private static Optional<SpanReplacement> planReplacement(
      ShardTransaction transaction, PackedConversion conversion, LocatorSpan span) {
    if (!conversion.hasScanSequence()
        || conversion.getScanSequence() >= transaction.getCommandSequence()
        || conversion.getTargetsList().stream().mapToInt(PackedRecords::getRecordBytes).sum()
            < MIN_SPAN_BYTES) {
      return Optional.empty();
    }
    GroupGenerations generations = transaction.getRecords().getGenerations(span.format());
    if (conversion.getSourcesList().stream()
        .anyMatch(source -> generations.isFrozen(VersionGroup.fromSource(span.format(), source)))) {
      // Each record that leaves a frozen group needs a tombstone in the staged one.
      return Optional.empty();
    }
    SpanReplacement replacement = new SpanReplacement(transaction.getRecords(), conversion, span);
    return transaction
        .getState()
        .getRecentChanges()
        .findChangedLocators(conversion.getScanSequence(), span)
        .filter(locators -> locators.stream().allMatch(replacement::tryExcludeRecord))
        .map(locators -> replacement);
  }

  private static int convertEachRecord(VersionedRecords records, PackedConversion conversion) {
    String format = conversion.getFormat();
    List<ScannedRecord> replacements =
        conversion.getTargetsList().stream()
            .flatMap(PageCodec::decodeRecords)
            .sorted(PageCodec.RECORD_ORDER)
            .toList();
    int convertedCount = 0;
    for (int index = 0; index < replacements.size(); index++) {
      ScannedRecord replacement = replacements.get(index);
      ScannedRecord current = records.find(format, replacement.getLocator()).orElse(null);
      if (current != null
          && current.getRevision() == replacement.getRevision()
          && current.getEnvelope().getVersion() == conversion.getExpectedVersions(index)) {
        records.replace(format, current, current.getRevision(), replacement.getEnvelope());
        convertedCount++;
      }
    }
    return convertedCount;
  }
}
