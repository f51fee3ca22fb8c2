package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.internal.store.driver.PageCompression;
import io.phasegate.internal.store.replicated.protocol.PackedPage;
import io.phasegate.internal.store.replicated.protocol.PackedRecords;
import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.protocol.ScannedRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's access to the pages of one version group. A page packs neighbouring records from
 * a bulk write into one value, which compaction never rewrites.
 *
 * <p>A record is in at most one page, and its own key, if it has one, hides that copy. A page's key
 * is the locator of its last record, and no other page's key lies between its first and last
 * record. So only the first page at or after a locator can hold that locator.
 */
final class RecordPages {

  private record Page(ByteString key, List<ScannedRecord> records) {
    Optional<ScannedRecord> findRecord(ByteString locator) {
      int index = PageCodec.searchPage(records, locator);
      return index < 0 ? Optional.empty() : Optional.of(records.get(index));
    }

    List<ScannedRecord> getRecordsBefore(ByteString locator) {
      int index = PageCodec.searchPage(records, locator);
      return records.subList(0, index < 0 ? -index - 1 : index);
    }

    List<ScannedRecord> getRecordsAfter(ByteString locator) {
      int index = PageCodec.searchPage(records, locator);
      return records.subList(index < 0 ? -index - 1 : index + 1, records.size());
    }
  }

  private final ShardTransaction transaction;
  private final VersionGroup group;

  // Cursors do not see the transaction's changes, so these fields track them.
  private final Set<ByteString> unpackedKeys = new HashSet<>();
  private boolean changed;

  // The page of the last lookup, which is also that of every locator from the lookup's to its key.
  private ByteString lastLookupLocator = ByteString.EMPTY;
  private @Nullable Page lastPage;

  RecordPages(ShardTransaction transaction, VersionGroup group) {
    this.transaction = transaction;
    this.group = group;
  }

  /** Returns false only if the group has no page, not even an empty one. */
  boolean mayExist() {
    return getPagePresence().computeIfAbsent(group, unused -> seekPage(ByteString.EMPTY) != null);
  }

  Optional<ScannedRecord> findRecord(ByteString locator) {
    return findPage(locator)
        .filter(page -> !unpackedKeys.contains(page.key()))
        .flatMap(page -> page.findRecord(locator));
  }

  /** Removes the page that holds {@code locator}, if one does, and returns its other records. */
  List<ScannedRecord> unpackPage(ByteString locator) {
    if (findRecord(locator).isEmpty()) {
      return List.of();
    }
    Page page = findPage(locator).orElseThrow();
    unpackedKeys.add(page.key());
    transaction.delete(group.getPageKeys().createKey(page.key()));
    return page.records().stream().filter(record -> !record.getLocator().equals(locator)).toList();
  }

  /** Stores the pages, unless they hold too little or overlap existing pages. */
  boolean tryInsert(PackedRecords packed) {

    if (changed
        || packed.getRecordBytes() < PageCompression.PAGE_BYTES / 2
        || !tryReserveSpan(LocatorSpan.fromRecords(group.getFormat(), packed))) {
      return false;
    }
    packed.getPagesList().forEach(this::putPage);
    getPagePresence().put(group, true);
    changed = true;
    return true;
  }

  /** Removes the records in {@code span}, and keeps the rest of the pages at its two ends. */
  void removeSpan(LocatorSpan span) {
    Optional<Page> firstPage = findPage(span.first());
    if (firstPage.isEmpty()) {
      return;
    }
    changed = true;
    byte[] lastKey = group.getPageKeys().createKey(span.last());
    transaction.deleteRange(group.getPageKeys().createKey(span.first()), lastKey);
    // An empty page stops a lookup, which would otherwise cross the tombstones of all later spans.
    transaction.put(lastKey, new byte[0]);
    putPage(firstPage.get().getRecordsBefore(span.first()));
    findPage(span.last()).ifPresent(page -> putPage(page.getRecordsAfter(span.last())));
  }

  /**
   * Removes the records at {@code locators}, which lie in {@code span}, and returns their locators.
   */
  Set<ByteString> removeRecords(LocatorSpan span, Set<ByteString> locators) {
    Set<ByteString> removed = new LinkedHashSet<>();
    try (Cursor cursor =
        group.getPageKeys().openCursor(transaction, span.first(), ByteString.EMPTY)) {
      boolean reachedEnd = !mayExist();
      while (!reachedEnd && cursor.advance()) {
        Page page = readPage(cursor);
        List<ScannedRecord> remaining = new ArrayList<>();
        for (ScannedRecord record : page.records()) {
          if (locators.contains(record.getLocator())) {
            removed.add(record.getLocator());
          } else {
            remaining.add(record);
          }
        }
        if (remaining.size() < page.records().size()) {
          transaction.delete(cursor.getKey());
          putPage(remaining);
        }
        reachedEnd = LocatorSpan.ORDER.compare(page.key(), span.last()) >= 0;
      }
    }
    return removed;
  }

  /** Removes every page, in a transaction that is certain to commit. */
  void removeAll() {
    group.getPageKeys().deleteAll(transaction);
    getPagePresence().put(group, false);
  }

  /** Deletes the empty pages in {@code span}, and returns whether no other page overlaps it. */
  private boolean tryReserveSpan(LocatorSpan span) {
    try (Cursor cursor =
        group.getPageKeys().openCursor(transaction, span.first(), ByteString.EMPTY)) {
      while (cursor.advance()) {
        Page page = readPage(cursor);
        if (!page.records().isEmpty()) {
          return span.endsBefore(page.records().get(0).getLocator());
        }
        if (span.endsBefore(page.key())) {
          break;
        }
        transaction.delete(cursor.getKey());
      }
    }
    return true;
  }

  private Map<VersionGroup, Boolean> getPagePresence() {
    return transaction.getState().getPagePresence();
  }

  private Optional<Page> findPage(ByteString locator) {
    if (lastPage == null
        || LocatorSpan.ORDER.compare(locator, lastLookupLocator) < 0
        || LocatorSpan.ORDER.compare(locator, lastPage.key()) > 0) {
      lastLookupLocator = locator;
      lastPage = mayExist() ? seekPage(locator) : null;
    }
    return Optional.ofNullable(lastPage);
  }

  private @Nullable Page seekPage(ByteString locator) {
    try (Cursor cursor = group.getPageKeys().openCursor(transaction, locator, ByteString.EMPTY)) {
      return cursor.advance() ? readPage(cursor) : null;
    }
  }

  private Page readPage(Cursor cursor) {
    return new Page(
        group.getPageKeys().extractLocator(cursor.getKey()),
        PageFormat.decodeRecords(cursor.getValue()));
  }

  private void putPage(List<ScannedRecord> records) {
    if (!records.isEmpty()) {
      putPage(PageCodec.encodePage(records));
    }
  }

  private void putPage(PackedPage page) {
    transaction.put(
        group.getPageKeys().createKey(page.getLastLocator()), page.getValue().toByteArray());
  }
}
