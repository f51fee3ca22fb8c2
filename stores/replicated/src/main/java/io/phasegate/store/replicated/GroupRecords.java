package io.phasegate.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.store.replicated.protocol.PackedRecords;
import io.phasegate.store.replicated.storage.Mutation;
import java.util.Optional;
import java.util.function.Consumer;

/** A transaction's access to the records of one version group, in pages or under their own keys. */
final class GroupRecords {
  private final ShardTransaction transaction;
  private final VersionGroup group;
  private final KeySpace recordKeys;
  private final RecordPages pages;
  private long countDelta;

  GroupRecords(ShardTransaction transaction, VersionGroup group) {
    this.transaction = transaction;
    this.group = group;
    this.recordKeys = group.getRecordKeys();
    this.pages = new RecordPages(transaction, group);
  }

  VersionGroup getGroup() {
    return group;
  }

  Optional<ScannedRecord> findByKey(ByteString locator) {
    return Optional.ofNullable(transaction.get(recordKeys.createKey(locator)))
        .map(value -> RecordValues.decodeRecord(locator, value));
  }

  Optional<ScannedRecord> findInPages(ByteString locator) {
    return pages.findRecord(locator);
  }

  void insert(ScannedRecord record) {
    putRecord(record);
    countDelta++;
  }

  void insertAll(PackedRecords packed) {
    if (!pages.tryInsert(packed)) {
      PageCodec.decodeRecords(packed).forEach(this::putRecord);
    }
    countDelta += packed.getRecordCount();
  }

  /** Replaces the existing record that has the locator of {@code record}. */
  void replace(ScannedRecord record) {
    removeFromPage(record.getLocator());
    putRecord(record);
  }

  /** Deletes the existing record at {@code locator}. */
  void delete(ByteString locator) {
    if (!removeFromPage(locator)) {
      transaction.delete(recordKeys.createKey(locator));
    }
    countDelta--;
  }

  /** Deletes all {@code recordCount} records in {@code span}. */
  void deleteSpan(LocatorSpan span, long recordCount) {
    transaction.deleteRange(
        recordKeys.createKey(span.first()), Keys.getSuccessor(recordKeys.createKey(span.last())));
    pages.removeSpan(span);
    countDelta -= recordCount;
  }

  /** Applies the change in the number of records to {@code counts}, and emits its mutation. */
  void commitCount(GroupCounts counts, Consumer<Mutation> output) {
    if (countDelta != 0) {
      output.accept(counts.addToCount(group, countDelta));
      if (counts.getCount(group) == 0) {
        pages.removeAll();
      }
    }
  }

  /** If the record is in a page, removes the page and gives its other records their own keys. */
  private boolean removeFromPage(ByteString locator) {
    boolean inPage = transaction.get(recordKeys.createKey(locator)) == null;
    if (inPage) {
      pages.unpackPage(locator).forEach(this::putRecord);
    }
    return inPage;
  }

  private void putRecord(ScannedRecord record) {
    transaction.put(
        recordKeys.createKey(record.getLocator()),
        RecordValues.encodeValue(record.getRevision(), record.getEnvelope()));
  }
}
