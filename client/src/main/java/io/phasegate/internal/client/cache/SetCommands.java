package io.phasegate.internal.client.cache;

import io.phasegate.core.format.Format;
import io.phasegate.internal.client.operation.Attempt;
import io.phasegate.internal.format.ValueSnapshot;
import io.phasegate.internal.format.merge.ErasedFields;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.Residual;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates the commands of one attempt of a {@code set}. */
final class SetCommands {
  final Format<?> format;
  final FormatState state;
  final String key;
  final long ttlMillis;

  /** The value without the fields of an earlier entry. */
  final Envelope unmerged;

  /** Whether the set may have {@link Writer#COMMON_VERSION}. */
  final boolean hasCommonFields;

  private final ValueSnapshot<?> value;
  private final EntryCommand template;

  /** The values of the sets that were combined with this one, and take effect just before it. */
  private final List<Envelope> earlierValues = new ArrayList<>();

  SetCommands(
      Attempt attempt, Format<?> format, String key, ValueSnapshot<?> value, long ttlMillis) {
    this.format = format;
    this.state = attempt.getFormatState(format.getName());
    this.hasCommonFields = format.hasFieldsOfOldestLiveVersion(state);
    this.key = key;
    this.ttlMillis = ttlMillis;
    this.value = value;
    this.template =
        CacheQuorum.createCommand(EntryCommand.Kind.RESERVE, attempt, format, key).build();
    this.unmerged = value.encodeRecord(state, null);
  }

  EntryCommand.Builder createReservation() {
    return template.toBuilder()
        .setMergeBelowVersion(format.isReadRequired(state) ? format.getNewestVersion() : 1);
  }

  EntryCommand.Builder createAnnouncement() {
    return template.toBuilder()
        .setKind(EntryCommand.Kind.ANNOUNCE)
        .setFormatVersion(format.getNewestVersion())
        .setMergesOlderFields(format.isReadRequired(state))
        .setMergeBelowVersion(Integer.MAX_VALUE)
        .setEnvelope(unmerged);
  }

  EntryCommand createRead() {
    return template.toBuilder()
        .setKind(EntryCommand.Kind.READ)
        .setMergeBelowVersion(Integer.MAX_VALUE)
        .build();
  }

  /** Runs converters, unless {@code previous} is null. */
  EntryCommand.Builder createSet(@Nullable Envelope previous) {
    return template.toBuilder()
        .setKind(EntryCommand.Kind.SET)
        .clearReadableVersions()
        .setTtlMillis(ttlMillis)
        .setEnvelope(
            previous == null ? unmerged : value.encodeRecord(state, applyEarlierValues(previous)));
  }

  /** Requires that this set has sent nothing yet. */
  void addEarlierSet(SetCommands earlier) {
    earlierValues.add(earlier.unmerged);
  }

  /** This set replaces those values, but not what they have erased. */
  private Envelope applyEarlierValues(Envelope previous) {
    Envelope result = previous;
    for (Envelope earlier : earlierValues) {
      if (isErasable(result)) {
        result = format.addHiddenFields(earlier, state, result);
      }
    }
    return result;
  }

  private boolean isErasable(Envelope entry) {
    return ErasedFields.isErasable(format.getNewestVersion(), entry);
  }

  boolean isErasable(EntryReply reply) {
    return Replies.hasEnvelope(reply) && isErasable(Replies.parseEnvelope(reply));
  }

  /**
   * Returns null if {@code written} has all the fields of newer builds that {@code previous} has.
   */
  @Nullable ErasedFields findErasedFields(EntryReply previous, Envelope written) {
    if (!isErasable(previous)) {
      return null;
    }
    ErasedFields erased =
        new ErasedFields(format.getNewestVersion(), Replies.parseEnvelope(previous), written);
    return erased.isEmpty() ? null : erased;
  }

  EntryCommand.Builder createSetOverEntry(@Nullable EntryReply previous) {
    return createSet(previous == null ? null : Replies.parseEnvelope(previous));
  }

  /**
   * Returns whether {@code reply} has a residual of one of this build's live versions. With {@link
   * #hasCommonFields}, only another build's converters can have caused that.
   */
  boolean replacesResidual(EntryReply reply) {
    int oldestVersion = state.getLiveVersions(0);
    int newestVersion = format.getNewestVersion();
    return oldestVersion < newestVersion
        && Replies.hasEnvelope(reply)
        && Replies.parseEnvelope(reply).getResidualsList().stream()
            .mapToInt(Residual::getVersion)
            .anyMatch(version -> version >= oldestVersion && version <= newestVersion);
  }

  /** Returns the {@code coveringVersion} of {@link RetryRules} for {@code writerVersion}. */
  int getCoveringVersion(int writerVersion) {
    if (writerVersion == Writer.COMMON_VERSION) {
      return format.getNewestVersion();
    }
    // An older build's set would keep a residual that this one replaces.
    return format.getNewestVersion() == state.getLiveVersions(0) ? Writer.COMMON_VERSION : 0;
  }

  /** Returns whether the sets with {@code writerVersion} have this build's fields. */
  boolean isOwnWriterVersion(int writerVersion) {
    return writerVersion == format.getNewestVersion()
        || (hasCommonFields && writerVersion == Writer.COMMON_VERSION);
  }

  /** Returns whether {@code previous} can have fields that this build cannot represent. */
  boolean isMergeRequired(Envelope previous) {
    return previous.getResidualsCount() > 0
        || (previous.getVersion() < format.getNewestVersion() && format.isReadRequired(state));
  }
}
