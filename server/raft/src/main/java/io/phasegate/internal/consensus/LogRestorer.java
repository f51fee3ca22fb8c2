package io.phasegate.internal.consensus;

import io.phasegate.internal.consensus.log.LogBuilder;
import io.phasegate.internal.consensus.protocol.EntryList;
import io.phasegate.internal.consensus.protocol.GroupExport;
import io.phasegate.internal.consensus.protocol.GroupState;
import io.phasegate.internal.consensus.protocol.LogRecord;
import io.phasegate.internal.runtime.Disk;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Writes a node's log from the exports of a backup. A group counts as lost until its last record,
 * so an interrupted restore leaves no replica that votes with a part of its entries.
 */
public final class LogRestorer {
  private final LogBuilder log;

  /** Marks {@code dataDirectory}, which has no log, as restored. */
  public LogRestorer(Disk disk, Path dataDirectory) {
    RaftHost.markRestored(disk, dataDirectory);
    log =
        new LogBuilder(
            disk, HostResources.getLogDirectory(dataDirectory), RaftOptions.DEFAULT.segmentBytes());
  }

  /** Call it once the state machine's directory durably holds the snapshot of {@code export}. */
  public void restoreGroup(
      int groupId, long assignmentId, GroupExport export, Stream<EntryList> logFiles) {
    GroupState.Builder state =
        GroupState.newBuilder()
            .setAssignmentId(assignmentId)
            .setTerm(export.getRestorePoint().getTerm())
            .setBaseIndex(export.getSnapshot().getMinimumIndex())
            .setBaseTerm(export.getSnapshot().getTerm())
            .setRequiredAppliedIndex(export.getRequiredAppliedIndex());
    LogRecord template = LogRecord.newBuilder().setGroupId(groupId).build();
    log.appendRecords(List.of(template.toBuilder().setState(state.setDataLost(true)).build()));
    logFiles.forEachOrdered(
        file ->
            log.appendRecords(
                file.getEntriesList().stream()
                    .map(entry -> template.toBuilder().setEntry(entry).build())
                    .toList()));
    log.appendRecords(
        List.of(
            template.toBuilder()
                .setCommitIndex(export.getRestorePoint().getIndex())
                .setState(state.setDataLost(false))
                .build()));
  }
}
