package io.phasegate.internal.consensus;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.phasegate.internal.consensus.log.GroupLog;
import java.util.List;

/**
 * Passes MicroRaft's writes to the {@link GroupLog} without waiting for the disk. Instead, {@link
 * MessageRouter} holds each vote and acknowledgement until the log is durable, and {@link
 * EngineExecutor#submit} does the same for the leader's own copy.
 *
 * <p>The empty methods have nothing to store: the slots are fixed, MicroRaft's snapshots have no
 * contents, and the entry that follows a truncation replaces the truncated ones.
 */
final class EngineStore implements RaftStore {
  private final GroupLog log;

  EngineStore(GroupLog log) {
    this.log = log;
  }

  /** Stores no vote, because a restarted replica never votes in the term that it starts with. */
  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    if (state.getTerm() != log.getState().getTerm()) {
      log.saveState(log.getState().toBuilder().setTerm(state.getTerm()));
    }
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      log.appendEntry(
          ((EngineModel.Operation) entry.getOperation())
              .takeContents().toBuilder()
                  .setIndex(entry.getIndex())
                  .setTerm(entry.getTerm())
                  .build());
    }
  }

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void truncateLogEntriesFrom(long index) {}

  @Override
  public void truncateLogEntriesUntil(long index) {}

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {}

  @Override
  public void flush() {}
}
