package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.spi.ExemptMessages;
import io.phasegate.internal.store.replicated.protocol.FormatGenerations;
import io.phasegate.internal.store.replicated.protocol.PackedRecords;
import io.phasegate.internal.store.replicated.storage.Mutation;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.ScannedRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's access to the records that carry an envelope, addressed by format and locator.
 * Every change keeps the shard's counts exact.
 */
public final class VersionedRecords {
  private static final int MAX_RESIDUAL_COUNT = 64;

  private final ShardTransaction transaction;
  private final ShardState state;
  private final List<GroupRecords> openGroups = new ArrayList<>();
  private final List<LocatorSpan> changedSpans = new ArrayList<>();
  private final Map<String, FormatGenerations> changedGenerations = new TreeMap<>();
  private boolean regrouped;
  private @Nullable LocatorRange unstageableRange;

  VersionedRecords(ShardTransaction transaction, ShardState state) {
    this.transaction = transaction;
    this.state = state;
  }

  /** Throws unless {@code envelope} is within the limits and the fence permits storing it. */
  public void checkWrite(RequestHeader header, String format, Envelope envelope) {
    ExemptMessages.checkWrite(transaction.getFence(), header, format, envelope);
    checkLimits(envelope);
  }

  static void checkLimits(Envelope envelope) {
    Limits.checkEnvelope(envelope);
    Limits.checkSize("residualCount", envelope.getResidualsCount(), MAX_RESIDUAL_COUNT);
  }

  public Optional<ScannedRecord> find(String format, ByteString locator) {
    state.getGroupCounts().getGroups(format).forEach(this::openGroup);
    // Hot records have been rewritten, so they are in the write version.
    int writeVersion = transaction.getWriteVersion(format);
    return searchGroups(
            format,
            group ->
                group.getGroup().getVersion() == writeVersion
                    ? group.findByKey(locator)
                    : Optional.empty())
        .or(() -> searchGroups(format, group -> group.findByKey(locator)))
        .or(() -> searchGroups(format, group -> group.findInPages(locator)));
  }

  /**
   * Opens a cursor over the format's records in {@code range}, without this transaction's changes.
   */
  public RecordCursor openCursor(String format, LocatorRange range) {
    return new RecordCursor(transaction, state.getGroupCounts().getGroups(format), range);
  }

  /** Stores a record at a non-empty {@code locator} that the caller knows to have none. */
  public void insert(String format, ByteString locator, long revision, Envelope envelope) {
    openWriteGroup(format, envelope).insert(createRecord(locator, revision, envelope));
    changedSpans.add(new LocatorSpan(format, locator, locator));
  }

  /** Like {@link #insert}, with no lookup, for a {@code locator} that has never had a record. */
  public void append(String format, ByteString locator, long revision, Envelope envelope) {
    openWriteGroup(format, envelope).append(createRecord(locator, revision, envelope));
    changedSpans.add(new LocatorSpan(format, locator, locator));
  }

  /**
   * Stores many new records, whose locators ascend, at a fraction of the cost of {@link #insert}.
   * The transaction must not access them afterwards.
   */
  void insertAll(String format, PackedRecords packed) {
    openWriteGroup(format, packed).insertAll(packed);
    changedSpans.add(LocatorSpan.fromRecords(format, packed));
  }

  /** Deletes {@code record}, which the caller has read and not changed since. */
  public void delete(String format, ScannedRecord record) {
    GroupRecords group = openGroupOf(format, record);
    group.delete(record.getLocator());
    hideStagedRecord(group.getGroup(), record.getLocator());
    changedSpans.add(new LocatorSpan(format, record.getLocator(), record.getLocator()));
  }

  /**
   * Deletes the records at {@code locators}, and returns the locators that had one. Reads all
   * records from the first locator to the last. This must be the transaction's only change of
   * records, and its last access to them.
   */
  public List<ByteString> deleteAll(String format, Set<ByteString> locators) {
    LocatorSpan span =
        new LocatorSpan(
            format,
            Collections.min(locators, LocatorSpan.ORDER),
            Collections.max(locators, LocatorSpan.ORDER));
    List<ByteString> deleted = new ArrayList<>();
    for (VersionGroup group : state.getGroupCounts().getGroups(format)) {
      for (ByteString locator : openGroup(group).deleteAll(span, locators)) {
        hideStagedRecord(group, locator);
        deleted.add(locator);
      }
    }
    changedSpans.add(span);
    return deleted;
  }

  /** Deletes the record at {@code locator}, if there is one. */
  public void deleteIfPresent(String format, ByteString locator) {
    find(format, locator).ifPresent(record -> delete(format, record));
  }

  /** Replaces {@code record}, which the caller has read and not changed since. */
  public void replace(String format, ScannedRecord record, long revision, Envelope envelope) {
    ByteString locator = record.getLocator();
    GroupRecords source = openGroupOf(format, record);
    VersionGroup group = source.getGroup();
    if (group.hasVersions(envelope.getVersion(), ExemptMessages.listResidualVersions(envelope))
        && !getGenerations(format).isFrozen(group)) {
      source.replace(createRecord(locator, revision, envelope));
    } else {
      source.deleteMovedRecord(locator);
      hideStagedRecord(group, locator);
      openWriteGroup(format, envelope).insert(createRecord(locator, revision, envelope));
    }
    changedSpans.add(new LocatorSpan(format, locator, locator));
  }

  public static ScannedRecord createRecord(ByteString locator, long revision, Envelope envelope) {
    return ScannedRecord.newBuilder()
        .setLocator(locator)
        .setRevision(revision)
        .setEnvelope(envelope)
        .build();
  }

  /**
   * Replaces records with no lookup, as the transaction's only change of records. {@code sources}
   * must count all the records that their version groups have in {@code span}, and none of those
   * may be frozen.
   */
  void replaceSpan(LocatorSpan span, List<PackedRecords> sources, List<PackedRecords> targets) {
    // A group can be both a source and a target, so every deletion precedes every insertion.
    List<GroupRecords> sourceGroups = new ArrayList<>();
    for (PackedRecords source : sources) {
      GroupRecords group = openGroup(VersionGroup.fromSource(span.format(), source));
      group.deleteSpan(span, source.getRecordCount());
      sourceGroups.add(group);
    }
    for (PackedRecords target : targets) {
      GroupRecords group = openWriteGroup(span.format(), target);
      if (sourceGroups.contains(group)) {
        group.insertAll(target);
      } else {
        group.insertIntoUnchangedGroup(target);
      }
    }
    changedSpans.add(span);
  }

  /** Returns the format's generations, with this transaction's changes. */
  GroupGenerations getGenerations(String format) {
    return new GroupGenerations(
        format,
        changedGenerations.getOrDefault(format, state.getGenerations().getGenerations(format)));
  }

  void setGenerations(String format, FormatGenerations generations) {
    changedGenerations.put(format, generations);
  }

  /** Keeps this transaction from freezing any record in {@code range}. */
  void setUnstageableRange(LocatorRange range) {
    unstageableRange = range;
  }

  /** Returns whether {@code groups} have a record that must not be frozen. */
  boolean hasUnstageableRecord(List<VersionGroup> groups) {
    if (unstageableRange == null) {
      return false;
    }
    try (RecordCursor cursor = new RecordCursor(transaction, groups, unstageableRange)) {
      return cursor.hasNext();
    }
  }

  private boolean isUnstageable(ByteString locator) {
    return unstageableRange != null && LocatorRanges.containsLocator(unstageableRange, locator);
  }

  /**
   * Moves an unfrozen record to a frozen group, and adds {@code converted} to the complete staged
   * copy. Returns false if the record has changed since it was scanned, or is unstageable.
   */
  boolean tryFreezeRecord(String format, ScannedRecord converted) {
    GroupGenerations generations = getGenerations(format);
    ByteString locator = converted.getLocator();
    GroupRecords source =
        openWriteGroup(format, generations.stored().getSourceVersion(), List.of());
    ScannedRecord original =
        source.findByKey(locator).or(() -> source.findInPages(locator)).orElse(null);
    if (original == null
        || original.getRevision() != converted.getRevision()
        || isUnstageable(locator)) {
      return false;
    }
    source.deleteMovedRecord(locator);
    openGroup(generations.selectFrozenGroup(state.getGroupCounts())).insert(original);
    // Only a record that was frozen before, and so has a tombstone, can have a copy in a staged
    // page.
    byte[] key = generations.createStagedGroup().getRecordKeys().createKey(locator);
    transaction.put(
        key,
        RecordValues.encodeValue(converted, /* hidesPageCopy= */ transaction.get(key) != null));
    changedSpans.add(new LocatorSpan(format, locator, locator));
    return true;
  }

  /**
   * Deletes the frozen groups, and shows the staged group with their count. It must have a record
   * for each frozen one, and the transaction must not have changed those.
   */
  void swapStagedGroup(GroupGenerations generations) {
    GroupCounts counts = state.getGroupCounts();
    long recordCount = generations.countFrozenRecords(counts);
    for (VersionGroup group : generations.listFrozenGroups(counts)) {
      openGroup(group).adjustCount(-counts.getCount(group));
    }
    openGroup(generations.createStagedGroup()).adjustCount(recordCount);
    regrouped = true;
  }

  /** Publishes the changes to the shard's cached state, and emits the mutations of the counts. */
  void commitChanges(Consumer<Mutation> output) {
    for (GroupRecords open : openGroups) {
      VersionGroup group = open.getGroup();
      open.commitCount(
          state.getGroupCounts(), getGenerations(group.getFormat()).isWriteGroup(group), output);
    }
    changedGenerations.forEach(
        (format, generations) ->
            output.accept(state.getGenerations().replaceGenerations(format, generations)));
    if (regrouped) {
      state.getRecentChanges().recordUnknownChanges(transaction.getCommandSequence());
    }
    state.getRecentChanges().recordChanges(transaction.getCommandSequence(), changedSpans);
  }

  private Optional<ScannedRecord> searchGroups(
      String format, Function<GroupRecords, Optional<ScannedRecord>> lookup) {
    for (GroupRecords group : openGroups) {
      Optional<ScannedRecord> record =
          group.getGroup().getFormat().equals(format) ? lookup.apply(group) : Optional.empty();
      if (record.isPresent()) {
        return record;
      }
    }
    return Optional.empty();
  }

  /**
   * Hides the staged copy of a record that leaves {@code group}, also if none exists yet: a worker
   * that scanned the record can stage it at any later time.
   */
  private void hideStagedRecord(VersionGroup group, ByteString locator) {
    GroupGenerations generations = getGenerations(group.getFormat());
    if (generations.isFrozen(group)) {
      byte[] key = generations.createStagedGroup().getRecordKeys().createKey(locator);
      byte[] refreshed = transaction.get(key);
      if (refreshed == null || RecordValues.hidesPageCopy(refreshed)) {
        transaction.put(key, RecordValues.TOMBSTONE);
      } else {
        transaction.delete(key);
      }
    }
  }

  /**
   * Returns the group of an existing record. Only several generations of its versions need a
   * lookup.
   */
  private GroupRecords openGroupOf(String format, ScannedRecord record) {
    state.getGroupCounts().getGroups(format).forEach(this::openGroup);
    int version = record.getEnvelope().getVersion();
    List<Integer> residualVersions = ExemptMessages.listResidualVersions(record.getEnvelope());
    List<GroupRecords> candidates = new ArrayList<>();
    for (GroupRecords open : openGroups) {
      if (open.getGroup().hasVersions(version, residualVersions)
          && open.getGroup().getFormat().equals(format)) {
        candidates.add(open);
      }
    }
    if (candidates.size() == 1) {
      return candidates.get(0);
    }
    ByteString locator = record.getLocator();
    return candidates.stream()
        .filter(group -> group.findByKey(locator).isPresent())
        .findFirst()
        .or(
            () ->
                candidates.stream()
                    .filter(group -> group.findInPages(locator).isPresent())
                    .findFirst())
        .orElseThrow();
  }

  private GroupRecords openWriteGroup(String format, PackedRecords packed) {
    return openWriteGroup(format, packed.getVersion(), packed.getResidualVersionsList());
  }

  private GroupRecords openWriteGroup(String format, Envelope envelope) {
    return openWriteGroup(
        format, envelope.getVersion(), ExemptMessages.listResidualVersions(envelope));
  }

  private GroupRecords openWriteGroup(String format, int version, List<Integer> residualVersions) {
    long generation = getGenerations(format).getWriteGeneration(version, residualVersions);
    for (GroupRecords open : openGroups) {
      if (open.getGroup().hasVersions(version, residualVersions)
          && open.getGroup().getGeneration() == generation
          && open.getGroup().getFormat().equals(format)) {
        return open;
      }
    }
    return openGroup(new VersionGroup(format, version, residualVersions, generation));
  }

  private GroupRecords openGroup(VersionGroup group) {
    for (GroupRecords open : openGroups) {
      if (open.getGroup().equals(group)) {
        return open;
      }
    }
    GroupRecords opened = new GroupRecords(transaction, group);
    openGroups.add(opened);
    return opened;
  }
}
