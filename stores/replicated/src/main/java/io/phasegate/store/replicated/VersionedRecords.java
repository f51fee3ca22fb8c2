package io.phasegate.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.core.Limits;
import io.phasegate.core.store.FenceRules;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.store.replicated.storage.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A transaction's access to the records that carry an envelope, addressed by format and locator.
 * Every change keeps the shard's counts exact.
 */
public final class VersionedRecords {
  private static final int MAX_RESIDUAL_COUNT = 64;

  private final ShardTransaction transaction;
  private final ShardState state;
  private final List<GroupDelta> deltas = new ArrayList<>();
  private final List<RecentChanges.Span> changedSpans = new ArrayList<>();

  VersionedRecords(ShardTransaction transaction, ShardState state) {
    this.transaction = transaction;
    this.state = state;
  }

  /** Throws unless {@code envelope} is within the limits and the fence permits storing it. */
  public void checkWrite(RequestHeader header, String format, Envelope envelope) {
    FenceRules.checkWrite(transaction.getFence(), header, format, envelope.getVersion());
    Limits.checkEnvelope(envelope);
    Limits.checkSize("residualCount", envelope.getResidualsCount(), MAX_RESIDUAL_COUNT);
  }

  public Optional<ScannedRecord> find(String format, ByteString locator) {
    List<VersionGroup> storedGroups = state.getGroupCounts().getGroups(format);
    List<VersionGroup> groups = new ArrayList<>(storedGroups);
    for (GroupDelta delta : deltas) {
      if (delta.group.getFormat().equals(format) && !storedGroups.contains(delta.group)) {
        groups.add(delta.group);
      }
    }
    for (VersionGroup group : groups) {
      byte[] value = transaction.get(group.createRecordKey(locator));
      if (value != null) {
        return Optional.of(RecordValues.decodeRecord(locator, value));
      }
    }
    return Optional.empty();
  }

  /**
   * Opens a cursor over the format's records in {@code range}, without this transaction's changes.
   */
  public RecordCursor openCursor(String format, LocatorRange range) {
    return new RecordCursor(transaction, state.getGroupCounts().getGroups(format), range);
  }

  /** Stores a record at a non-empty {@code locator} that the caller knows to have none. */
  public void insert(String format, ByteString locator, long revision, Envelope envelope) {
    insertUntracked(format, locator, revision, envelope);
    changedSpans.add(new RecentChanges.Span(format, locator, locator));
  }

  /** Deletes {@code record}, which the caller has read and not changed since. */
  public void delete(String format, ScannedRecord record) {
    GroupDelta delta = getDelta(format, record.getEnvelope());
    delta.recordCount--;
    transaction.delete(delta.group.createRecordKey(record.getLocator()));
    changedSpans.add(new RecentChanges.Span(format, record.getLocator(), record.getLocator()));
  }

  /** Deletes the record at {@code locator}, if there is one. */
  public void deleteIfPresent(String format, ByteString locator) {
    find(format, locator).ifPresent(record -> delete(format, record));
  }

  /** Replaces {@code record}, which the caller has read and not changed since. */
  public void replace(String format, ScannedRecord record, long revision, Envelope envelope) {
    GroupDelta source = getDelta(format, record.getEnvelope());
    source.recordCount--;
    if (!source.equals(getDelta(format, envelope))) {
      transaction.delete(source.group.createRecordKey(record.getLocator()));
    }
    insert(format, record.getLocator(), revision, envelope);
  }

  /**
   * Replaces {@code records} with no lookup. They must be all the records that their version groups
   * have in {@code span}.
   */
  void replaceSpan(RecentChanges.Span span, List<ConvertedRecord> records) {
    String format = span.format();
    List<GroupDelta> sources = new ArrayList<>();
    for (ConvertedRecord record : records) {
      GroupDelta source =
          getDelta(format, record.getExpectedVersion(), record.getExpectedResidualVersionsList());
      source.recordCount--;
      if (!sources.contains(source)) {
        sources.add(source);
        transaction.deleteRange(
            source.group.createRecordKey(span.first()),
            Keys.getSuccessor(source.group.createRecordKey(span.last())));
      }
    }
    // A group can be both a source and a target, so every deletion precedes every insertion.
    for (ConvertedRecord record : records) {
      insertUntracked(
          format, record.getLocator(), record.getExpectedRevision(), record.getEnvelope());
    }
    changedSpans.add(span);
  }

  /** Publishes the changes to the shard's cached state, and emits the mutations of the counts. */
  void commitChanges(Consumer<Mutation> output) {
    for (GroupDelta delta : deltas) {
      if (delta.recordCount != 0) {
        output.accept(state.getGroupCounts().addToCount(delta.group, delta.recordCount));
      }
    }
    state.getRecentChanges().recordChanges(transaction.getCommandSequence(), changedSpans);
  }

  private void insertUntracked(
      String format, ByteString locator, long revision, Envelope envelope) {
    GroupDelta delta = getDelta(format, envelope);
    delta.recordCount++;
    transaction.put(
        delta.group.createRecordKey(locator), RecordValues.encodeValue(revision, envelope));
  }

  private GroupDelta getDelta(String format, Envelope envelope) {
    return getDelta(format, envelope.getVersion(), RecordValues.listResidualVersions(envelope));
  }

  private GroupDelta getDelta(String format, int version, List<Integer> residualVersions) {
    for (GroupDelta delta : deltas) {
      if (delta.group.hasVersions(version, residualVersions)
          && delta.group.getFormat().equals(format)) {
        return delta;
      }
    }
    GroupDelta delta = new GroupDelta(new VersionGroup(format, version, residualVersions));
    deltas.add(delta);
    return delta;
  }

  /** The transaction's change to the number of records in one group. */
  private static final class GroupDelta {
    final VersionGroup group;
    long recordCount;

    GroupDelta(VersionGroup group) {
      this.group = group;
    }
  }
}
