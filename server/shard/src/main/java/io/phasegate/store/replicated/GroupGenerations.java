package io.phasegate.store.replicated;

import io.phasegate.core.store.StagingRules;
import io.phasegate.store.replicated.protocol.FormatGenerations;
import io.phasegate.store.replicated.protocol.StagedCopy;
import java.util.List;

/**
 * The role of each version group of one format.
 *
 * <ul>
 *   <li>A <em>write</em> group is the only one of its versions that receives new records.
 *   <li>A <em>frozen</em> group only loses records, so a conversion of its records stays valid.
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

  /** Requires a staged copy. */
  VersionGroup createStagedGroup() {
    StagedCopy copy = stored.getStagedCopy();
    return new VersionGroup(
        format, StagingRules.getTargetVersion(copy.getTarget()), List.of(), copy.getGeneration());
  }
}
