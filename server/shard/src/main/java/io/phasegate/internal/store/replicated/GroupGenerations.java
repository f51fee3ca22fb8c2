package io.phasegate.internal.store.replicated;

import io.phasegate.internal.spi.StagingRules;
import io.phasegate.internal.store.replicated.protocol.FormatGenerations;
import io.phasegate.internal.store.replicated.protocol.StagedCopy;
import io.phasegate.protocol.FormatState;
import java.util.Comparator;
import java.util.List;

/**
 * The role of each version group of one format.
 *
 * <ul>
 *   <li>A <em>write</em> group is the only one of its versions that receives new records.
 *   <li>A <em>frozen</em> group gains a record only together with its conversion, and never changes
 *       one. So a conversion of its records stays valid.
 *   <li>The <em>staged</em> group has no count, which hides it from every read until the swap.
 * </ul>
 */
record GroupGenerations(String format, FormatGenerations stored) {
  long getWriteGeneration(int version, List<Integer> residualVersions) {
    return version == stored.getSourceVersion() && residualVersions.isEmpty()
        ? stored.getWriteGeneration()
        : 0;
  }

  boolean isWriteGroup(VersionGroup group) {
    return group.getGeneration()
        == getWriteGeneration(group.getVersion(), group.getResidualVersions());
  }

  boolean isFrozen(VersionGroup group) {
    return stored.hasStagedCopy()
        && group.hasVersions(stored.getSourceVersion(), List.of())
        && !isWriteGroup(group);
  }

  List<VersionGroup> listFrozenGroups(GroupCounts counts) {
    return counts.getGroups(format).stream().filter(this::isFrozen).toList();
  }

  long countFrozenRecords(GroupCounts counts) {
    return listFrozenGroups(counts).stream().mapToLong(counts::getCount).sum();
  }

  /**
   * Returns the groups whose records can be frozen one by one, once the staged copy is complete.
   */
  List<VersionGroup> listRefreshableGroups(GroupCounts counts, FormatState state) {
    return counts.getGroups(format).stream()
        .filter(
            group ->
                StagingRules.isBeforeSwitch(state)
                    && group.hasVersions(stored.getSourceVersion(), List.of())
                    && isWriteGroup(group))
        .toList();
  }

  /** Returns the oldest frozen group, or an empty one. Requires a staged copy. */
  VersionGroup selectFrozenGroup(GroupCounts counts) {
    long unusedGeneration =
        stored.getWriteGeneration() == 0 ? stored.getStagedCopy().getGeneration() : 0;
    return listFrozenGroups(counts).stream()
        .min(Comparator.comparingLong(VersionGroup::getGeneration))
        .orElseGet(
            () -> new VersionGroup(format, stored.getSourceVersion(), List.of(), unusedGeneration));
  }

  /** Requires a staged copy. */
  VersionGroup createStagedGroup() {
    StagedCopy copy = stored.getStagedCopy();
    return new VersionGroup(
        format, StagingRules.getTargetVersion(copy.getTarget()), List.of(), copy.getGeneration());
  }
}
