package io.phasegate.internal.store.replicated;

import io.phasegate.internal.spi.StagingRules;
import io.phasegate.internal.store.replicated.protocol.FormatGenerations;
import io.phasegate.internal.store.replicated.protocol.StagedCopy;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.SetStagingRequest;
import io.phasegate.protocol.StagingCounts;
import io.phasegate.protocol.StagingTarget;
import io.phasegate.protocol.VersionCounts;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Begins, discards and swaps a format's staged copy. The originals are intact until the swap, so
 * discarding is always safe.
 */
final class StagingOperations {
  private static final Logger LOGGER = LoggerFactory.getLogger(StagingOperations.class);

  /** Each staged copy that is discarded leaves one more group, in which a lookup can miss. */
  private static final int MAX_GENERATION_COUNT = 4;

  /**
   * Every batch rewrites the staged ranges, and each record that fails to convert divides one.
   * Above this size the records are converted in place.
   */
  private static final int MAX_STAGED_COPY_BYTES = 64 << 10;

  private static final int FIRST_LAYOUT_WITH_COPY_CHECK = 6;

  private final ShardTransaction transaction;
  private final VersionedRecords records;
  private final GroupCounts counts;
  private final String format;

  StagingOperations(ShardTransaction transaction, String format) {
    this.transaction = transaction;
    this.records = transaction.getRecords();
    this.counts = transaction.getState().getGroupCounts();
    this.format = format;
  }

  static Empty setStaging(ShardTransaction transaction, SetStagingRequest request) {
    StagingOperations operations = new StagingOperations(transaction, request.getFormat());
    FormatState state = transaction.getFormatState(request.getFormat());
    if (!request.hasTarget()) {
      // After the switch the request is outdated, and the coordinator may rely on the copy.
      if (StagingRules.isBeforeSwitch(state)) {
        operations.discardCopy();
      }
    } else if (StagingRules.isPermitted(request.getTarget(), state)
        && !StagingRules.isCurrent(operations.getUsableTarget(), request.getTarget(), state)) {
      operations.discardCopy();
      operations.beginCopy(
          request.getTarget().toBuilder().clearBuilds().build(), request.getMinRecordCount());
    }
    return Empty.getDefaultInstance();
  }

  /** Discards or swaps the staged copies as the transaction's new fence requires. */
  static void applyFence(ShardTransaction transaction, FleetState previousFence) {
    for (String format : transaction.getState().getGenerations().listFormats()) {
      StagingOperations operations = new StagingOperations(transaction, format);
      FormatGenerations stored = operations.getStored();
      FormatState previous =
          previousFence.getFormatsOrDefault(format, FormatState.getDefaultInstance());
      // A copy that begins after the seal may be staged by a build that is deployed later.
      if (stored.hasStagedCopy()
          && !previous.getSealed()
          && StagingRules.isOutdatedAtSeal(
              stored.getStagedCopy().getTarget(), transaction.getFormatState(format))) {
        operations.discardCopy();
      } else if (stored.hasStagedCopy()) {
        operations.resolveCopy();
      } else if (transaction.getWriteVersion(format) != previous.getWriteVersion()) {
        operations.records.setGenerations(
            format, stored.toBuilder().clearStagedRecordCount().build());
      }
    }
  }

  VersionCounts.Builder addCounts(VersionCounts.Builder versionCounts) {
    FormatGenerations stored = getStored();
    if (stored.hasStagedCopy()) {
      long frozenCount = records.getGenerations(format).countFrozenRecords(counts);
      versionCounts.setStaging(
          StagingCounts.newBuilder()
              .setTarget(getUsableTarget())
              .setFrozenRecordCount(frozenCount)
              .setRefreshableRecordCount(
                  records
                      .getGenerations(format)
                      .listRefreshableGroups(counts, transaction.getFormatState(format))
                      .stream()
                      .mapToLong(counts::getCount)
                      .sum())
              .setUnstagedRecordCount(
                  frozenCount == 0 || isComplete(stored.getStagedCopy())
                      ? 0
                      : Math.max(1, frozenCount - stored.getStagedRecordCount())));
    }
    return versionCounts
        .setStagedRecordCount(stored.getStagedRecordCount())
        .setLacksStagingSpace(
            stored.getLacksStagingSpace()
                && versionCounts.containsRecordCounts(stored.getSourceVersion()));
  }

  /**
   * Discards a staged copy that can no longer be used, and swaps one that is sealed and complete.
   */
  void resolveCopy() {
    GroupGenerations generations = records.getGenerations(format);
    StagedCopy copy = generations.stored().getStagedCopy();
    FormatState state = transaction.getFormatState(format);
    if (!StagingRules.isPermitted(copy.getTarget(), state)
        || copy.getSerializedSize() > MAX_STAGED_COPY_BYTES) {
      discardCopy();
    } else if (isComplete(copy) && copy.getUncoveredRecordCount() != 0) {
      LOGGER.error(
          "Discarding the staged copy of format={}, which lacks recordCount={}",
          format,
          copy.getUncoveredRecordCount());
      discardCopy();
    } else if (state.getSealed() && isComplete(copy)) {
      if (generations.countFrozenRecords(counts) == 0) {
        deleteStagedGroup(generations);
      } else {
        records.swapStagedGroup(generations);
      }
      records.setGenerations(format, generations.stored().toBuilder().clearStagedCopy().build());
    }
  }

  /** Keeps a complete copy, which a delayed batch would not have extended. */
  void discardCopyForLackOfSpace() {
    if (!isComplete(getStored().getStagedCopy())) {
      discardCopy();
      records.setGenerations(format, getStored().toBuilder().setLacksStagingSpace(true).build());
    }
  }

  /**
   * Release 0.2.0 also froze unstageable records. Such a copy has the empty target, which is never
   * current, so the coordinator requests a new one.
   */
  private StagingTarget getUsableTarget() {
    GroupGenerations generations = records.getGenerations(format);
    return transaction.getLayoutVersion() >= FIRST_LAYOUT_WITH_COPY_CHECK
            && generations.stored().hasStagedCopy()
            && records.hasUnstageableRecord(generations.listFrozenGroups(counts))
        ? StagingTarget.getDefaultInstance()
        : generations.stored().getStagedCopy().getTarget();
  }

  private void beginCopy(StagingTarget target, long minRecordCount) {
    int version = target.getSourceVersion();
    long generationCount =
        counts.getGroups(format).stream()
            .filter(group -> group.hasVersions(version, List.of()))
            .count();
    FormatGenerations begun =
        FormatGenerations.newBuilder()
            .setSourceVersion(version)
            .setWriteGeneration(
                generationCount < MAX_GENERATION_COUNT
                    ? transaction.getCommandSequence()
                    : records.getGenerations(format).getWriteGeneration(version, List.of()))
            .setStagedCopy(
                StagedCopy.newBuilder()
                    .setTarget(target)
                    .setGeneration(transaction.getCommandSequence()))
            .build();
    GroupGenerations generations = new GroupGenerations(format, begun);
    long frozenCount = generations.countFrozenRecords(counts);
    if (frozenCount >= Math.max(1, minRecordCount)
        && !records.hasUnstageableRecord(generations.listFrozenGroups(counts))) {
      FormatGenerations.Builder counted = begun.toBuilder();
      if (transaction.getLayoutVersion() >= FIRST_LAYOUT_WITH_COPY_CHECK) {
        counted.getStagedCopyBuilder().setUncoveredRecordCount(frozenCount);
      }
      records.setGenerations(format, counted.build());
    }
  }

  private void discardCopy() {
    GroupGenerations generations = records.getGenerations(format);
    if (generations.stored().hasStagedCopy()) {
      deleteStagedGroup(generations);
      records.setGenerations(
          format,
          generations.stored().toBuilder().clearStagedCopy().clearStagedRecordCount().build());
    }
  }

  private void deleteStagedGroup(GroupGenerations generations) {
    VersionGroup group = generations.createStagedGroup();
    group.getPageKeys().deleteAll(transaction);
    group.getRecordKeys().deleteAll(transaction);
  }

  private FormatGenerations getStored() {
    return records.getGenerations(format).stored();
  }

  private static boolean isComplete(StagedCopy copy) {
    return LocatorRanges.coverAllLocators(copy.getRangesList());
  }
}
