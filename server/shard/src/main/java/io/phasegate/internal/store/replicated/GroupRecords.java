package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.internal.store.replicated.protocol.PackedRecords;
import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.internal.store.replicated.storage.Mutation;
import io.phasegate.protocol.ScannedRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** A transaction's access to the records of one version group, in pages or under their own keys. */
final class GroupRecords {
  private static final int MAX_CURSOR_STEPS_PER_RECORD = 4;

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
    return findValue(locator)
        .filter(value -> !RecordValues.isTombstone(value))
        .map(value -> RecordValues.decodeRecord(locator, value));
  }

  Optional<ScannedRecord> findInPages(ByteString locator) {
    return findValue(locator).isPresent() ? Optional.empty() : pages.findRecord(locator);
  }

  void insert(ScannedRecord record) {
    putNewRecord(record);
    countDelta++;
  }

  /** Inserts a record whose locator has never had one, and so has no copy in a page. */
  void append(ScannedRecord record) {
    putRecord(record, /* hidesPageCopy= */ false);
    countDelta++;
  }

  void insertAll(PackedRecords packed) {
    if (!pages.tryInsert(packed)) {
      PageCodec.decodeRecords(packed).forEach(this::putNewRecord);
    }
    countDelta += packed.getRecordCount();
  }

  /**
   * Like {@link #insertAll}, with fewer lookups, for a group that the transaction has not changed.
   */
  void insertIntoUnchangedGroup(PackedRecords packed) {
    if (!pages.tryInsert(packed)) {
      putScatteredRecords(packed);
    }
    countDelta += packed.getRecordCount();
  }

  /** Replaces the existing record that has the locator of {@code record}. */
  void replace(ScannedRecord record) {
    putRecord(record, hasPageCopy(record.getLocator()));
  }

  /** Deletes the existing record at {@code locator}, and unpacks its page to release the space. */
  void delete(ByteString locator) {
    if (hasPageCopy(locator)) {
      pages.unpackPage(locator).forEach(this::keepUnpackedRecord);
    }
    transaction.delete(recordKeys.createKey(locator));
    countDelta--;
  }

  /** Deletes an existing record that moves to another group. The backfill will remove its page. */
  void deleteMovedRecord(ByteString locator) {
    if (hasPageCopy(locator)) {
      transaction.put(recordKeys.createKey(locator), RecordValues.TOMBSTONE);
    } else {
      transaction.delete(recordKeys.createKey(locator));
    }
    countDelta--;
  }

  /**
   * Deletes the records at {@code locators}, which lie in {@code span}, and returns their locators.
   */
  Set<ByteString> deleteAll(LocatorSpan span, Set<ByteString> locators) {
    Set<ByteString> deleted = pages.removeRecords(span, locators);
    try (Cursor cursor = openKeyCursor(span)) {
      while (cursor.advance()) {
        byte[] key = cursor.getKey();
        ByteString locator = recordKeys.extractLocator(key);
        if (locators.contains(locator)) {
          transaction.delete(key);
          if (RecordValues.isTombstone(cursor.getValue())) {
            deleted.remove(locator);
          } else {
            deleted.add(locator);
          }
        }
      }
    }
    countDelta -= deleted.size();
    return deleted;
  }

  /** Deletes all {@code recordCount} records in {@code span}. */
  void deleteSpan(LocatorSpan span, long recordCount) {
    transaction.deleteRange(
        recordKeys.createKey(span.first()), Keys.getSuccessor(recordKeys.createKey(span.last())));
    pages.removeSpan(span);
    countDelta -= recordCount;
  }

  /** Changes the count alone, for a swap. */
  void adjustCount(long delta) {
    countDelta += delta;
  }

  /** Applies the change in the number of records to {@code counts}, and emits its mutation. */
  void commitCount(GroupCounts counts, boolean isWriteGroup, Consumer<Mutation> output) {
    if (countDelta != 0) {
      output.accept(counts.addToCount(group, countDelta));
      if (counts.getCount(group) == 0 && (!isWriteGroup || pages.mayExist())) {
        // Only empty pages, outdated copies, tombstones and the originals of a swap remain.
        pages.removeAll();
        recordKeys.deleteAll(transaction);
      }
    }
  }

  private Cursor openKeyCursor(LocatorSpan span) {
    return transaction.openCursor(
        recordKeys.createKey(span.first()), Keys.getSuccessor(recordKeys.createKey(span.last())));
  }

  private Optional<byte[]> findValue(ByteString locator) {
    return Optional.ofNullable(transaction.get(recordKeys.createKey(locator)));
  }

  /** Returns whether a page holds the existing record at {@code locator}, or an outdated copy. */
  private boolean hasPageCopy(ByteString locator) {
    return pages.mayExist() && findValue(locator).map(RecordValues::hidesPageCopy).orElse(true);
  }

  private void keepUnpackedRecord(ScannedRecord pageCopy) {
    ByteString locator = pageCopy.getLocator();
    ScannedRecord record =
        findValue(locator).map(value -> RecordValues.decodeRecord(locator, value)).orElse(pageCopy);
    if (record.hasEnvelope()) {
      putRecord(record, /* hidesPageCopy= */ false);
    } else {
      transaction.delete(recordKeys.createKey(locator));
    }
  }

  /**
   * Finds the tombstones of {@code records} with one cursor, until other keys make lookups cheaper.
   */
  private void putScatteredRecords(PackedRecords packed) {
    List<ScannedRecord> records = PageCodec.decodeRecords(packed).toList();
    long remainingStepCount = (long) MAX_CURSOR_STEPS_PER_RECORD * records.size();
    try (Cursor cursor = openKeyCursor(LocatorSpan.fromRecords(group.getFormat(), packed))) {
      byte[] cursorKey = cursor.advance() ? cursor.getKey() : null;
      for (ScannedRecord record : records) {
        byte[] key = recordKeys.createKey(record.getLocator());
        while (cursorKey != null
            && remainingStepCount > 0
            && Arrays.compareUnsigned(cursorKey, key) < 0) {
          cursorKey = cursor.advance() ? cursor.getKey() : null;
          remainingStepCount--;
        }
        if (remainingStepCount > 0) {
          putRecord(record, Arrays.equals(cursorKey, key) && pages.mayExist());
        } else {
          putNewRecord(record);
        }
      }
    }
  }

  private void putNewRecord(ScannedRecord record) {
    // The key of an absent record can hold only a tombstone.
    putRecord(record, pages.mayExist() && findValue(record.getLocator()).isPresent());
  }

  private void putRecord(ScannedRecord record, boolean hidesPageCopy) {
    transaction.put(
        recordKeys.createKey(record.getLocator()), RecordValues.encodeValue(record, hidesPageCopy));
  }
}
