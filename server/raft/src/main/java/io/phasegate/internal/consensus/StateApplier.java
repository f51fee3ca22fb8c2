package io.phasegate.internal.consensus;

import io.phasegate.internal.consensus.log.GroupLog;
import io.phasegate.internal.consensus.protocol.Attachment;
import io.phasegate.internal.consensus.protocol.Entry;
import io.phasegate.internal.consensus.protocol.GroupState;
import io.phasegate.internal.consensus.protocol.SnapshotManifest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a state machine and its log consistent: it applies each committed entry once, and removes
 * an entry from the log only after the state machine has made it durable. Confined to the group's
 * loop.
 */
final class StateApplier<R> {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateApplier.class);
  private static final Duration FLUSH_RETRY_DELAY = Duration.ofSeconds(1);

  /** Bounds the replay after a restart when entries are too small to fill segments. */
  private static final int MAX_UNFLUSHED_ENTRIES = 50_000;

  private final GroupContext group;
  private final GroupLog log;
  private final StateMachine<R> stateMachine;
  private CompletableFuture<?> lastBackgroundTask = CompletableFuture.completedFuture(null);
  private long appliedIndex;
  private long flushedIndex;
  private boolean flushing;
  private boolean restoring;

  /** Whether a command has thrown since the state was loaded. */
  private boolean commandFailed;

  /** The applied index as the state machine knows it; it does not see entries without commands. */
  private long stateMachineIndex;

  private long flushedStateMachineIndex;

  StateApplier(GroupContext group, StateMachine<R> stateMachine) {
    this.group = group;
    this.log = group.log();
    this.stateMachine = stateMachine;
  }

  /** Reads the state machine's index, and resets the log if it cannot continue from there. */
  void loadState() {
    long storedIndex = stateMachine.loadAppliedIndex();
    GroupState.Builder state = log.getState().toBuilder();
    long corruptIndex = log.takeCorruptIndex();
    if (storedIndex < Math.min(state.getRequiredAppliedIndex(), state.getBaseIndex())) {
      LOGGER.error(
          "State of group={} has appliedIndex={}, below the log's baseIndex={}; it needs a copy",
          group.groupId(),
          storedIndex,
          state.getBaseIndex());
      log.resetLog(state.setBaseIndex(storedIndex).setBaseTerm(0).setDataLost(true));
    } else if (corruptIndex > Math.max(storedIndex, state.getBaseIndex())
        || !hasIntactAttachments()) {
      LOGGER.error(
          "Log of group={} has a corrupt entry, or a missing or corrupt attachment; it needs a copy",
          group.groupId());
      log.resetLog(
          state
              .setBaseIndex(storedIndex)
              .setRequiredAppliedIndex(storedIndex)
              .setBaseTerm(0)
              .setDataLost(true));
    } else if (storedIndex > log.getLastIndex()) {
      // The state machine saved committed entries before the log did.
      state.setBaseTerm(log.getTerm(log.getLastIndex()));
      log.resetLog(state.setBaseIndex(storedIndex).setRequiredAppliedIndex(storedIndex));
    } else if (corruptIndex > state.getBaseIndex()) {
      LOGGER.warn(
          "Removing the applied entries of group={}, because index={} is corrupt",
          group.groupId(),
          corruptIndex);
      log.saveState(
          state
              .setBaseIndex(storedIndex)
              .setBaseTerm(log.getTerm(storedIndex))
              .setRequiredAppliedIndex(storedIndex));
    }
    int minimumTerm = RecoveryTerms.getFirstTerm(stateMachine.loadRecoveryId());
    if (log.getState().getTerm() < minimumTerm) {
      log.saveState(log.getState().toBuilder().setTerm(minimumTerm));
    }
    setDurableIndexes(Math.max(storedIndex, log.getBaseIndex()), storedIndex);
  }

  private boolean hasIntactAttachments() {
    List<Attachment> attachments =
        log.getAttachmentsByIndex().values().stream().flatMap(List::stream).toList();
    return attachments.isEmpty()
        || stateMachine
            .findAttachmentOwner()
            .orElseThrow()
            .getAttachmentFiles()
            .areIntact(attachments);
  }

  boolean canReopenState() {
    return stateMachine.prepareReopen().isPresent();
  }

  /** Reopens the state machine and reads its index again. No flush or restore may be running. */
  CompletableFuture<Void> reopenState() {
    commandFailed = false;
    restoring = false;
    return runInBackground(stateMachine.prepareReopen().orElseThrow())
        .thenRunAsync(this::loadState, group.loop());
  }

  boolean canRetryFailedCommand() {
    return commandFailed && stateMachine.canRetryCommand();
  }

  boolean isFlushing() {
    return flushing;
  }

  void checkHealth() {
    if (!restoring) {
      stateMachine.checkHealth();
    }
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns the lowest index that a snapshot of the present state reports. */
  long getStateMachineIndex() {
    return stateMachineIndex;
  }

  /** Applies the committed entry at {@code index}, unless the state already contains it. */
  void applyEntry(long index, Consumer<R> resultConsumer) {
    if (index <= appliedIndex) {
      return;
    }
    appliedIndex = index;
    int term = log.getTerm(index);
    stateMachine.setRecoveryId(RecoveryTerms.getRecoveryId(term), RecoveryTerms.isRestore(term));
    Entry entry = log.readEntry(index);
    if (entry.getCommandsCount() > 0) {
      stateMachine.setAttachments(entry.getAttachmentsList());
      try {
        stateMachine.applyEntry(index, entry.getCommandsList(), resultConsumer);
      } catch (RuntimeException | Error e) {
        commandFailed = true;
        throw e;
      }
      stateMachineIndex = index;
    }
  }

  /** Starts a flush if the unflushed entries are many, or old enough to delay compaction. */
  void flushIfDue() {
    if (appliedIndex == flushedIndex) {
      return;
    }
    int segmentAge = group.host().sharedLog().getLastSegment() - log.getSegment(flushedIndex + 1);
    if (segmentAge >= group.host().options().retainedSegmentCount() / 2
        || appliedIndex - flushedIndex >= MAX_UNFLUSHED_ENTRIES) {
      startFlush();
    }
  }

  /**
   * Makes the log independent of {@code segment} and the older ones. Returns false if that would
   * remove an entry that is not flushed or is above {@code maxIndex}.
   */
  boolean releaseSegment(int segment, long maxIndex) {
    long index = log.findReleasedIndex(segment);
    if (index > flushedIndex) {
      startFlush();
    }
    if (index > Math.min(flushedIndex, maxIndex)) {
      return false;
    }
    log.saveState(createState(index, log.getTerm(index)));
    log.relocateEntries(segment);
    return true;
  }

  /**
   * Like {@link #releaseSegment}, for a replica that a command has stopped. It keeps the unflushed
   * entries by copying them, unless they are so many that the copies would fill the log.
   */
  boolean releaseSegmentAfterFailure(int segment) {
    if (!commandFailed
        || restoring
        || log.countBytesAfter(flushedIndex) > group.host().options().segmentBytes() / 2) {
      return false;
    }
    log.saveState(createState(flushedIndex, log.getTerm(flushedIndex)));
    log.relocateEntries(segment);
    return true;
  }

  /**
   * Removes the applied entries through {@code index}, or starts the flush that they need first.
   */
  boolean tryRemoveEntries(long index) {
    if (index > flushedIndex) {
      startFlush();
      return false;
    }
    if (index > log.getBaseIndex()) {
      log.saveState(createState(index, log.getTerm(index)));
    }
    return true;
  }

  /** Writes a snapshot with at least the applied entries into {@code directory}. */
  CompletableFuture<?> writeSnapshot(Path directory) {
    return runInBackground(stateMachine.prepareSnapshot(directory));
  }

  /** Adds the files of {@code attachments} to the snapshot in {@code directory}. */
  CompletableFuture<?> exportAttachments(List<Attachment> attachments, Path directory) {
    return runInBackground(
        () ->
            stateMachine
                .findAttachmentOwner()
                .ifPresent(
                    owner -> owner.getAttachmentFiles().exportFiles(attachments, directory)));
  }

  /** Replaces the state with a snapshot. No entry may be applied until the future completes. */
  CompletableFuture<Void> restoreSnapshot(Path directory, SnapshotManifest manifest) {
    restoring = true;
    return callInBackground(() -> stateMachine.restoreSnapshot(directory))
        .thenAcceptAsync(
            storedIndex -> {
              long index = Math.max(storedIndex, manifest.getMinimumIndex());
              setDurableIndexes(index, storedIndex);
              if (index <= log.getLastIndex() && log.getTerm(index) == manifest.getTerm()) {
                // Later entries may have been acknowledged, so they stay.
                log.setCommitIndex(index);
                log.saveState(createState(index, manifest.getTerm()));
              } else {
                // A lower last term would let this replica vote for logs that it refused before.
                int lastTerm = log.getTerm(log.getLastIndex());
                log.resetLog(createState(index, Math.max(lastTerm, manifest.getTerm())));
              }
              restoring = false;
            },
            group.loop());
  }

  private GroupState.Builder createState(long baseIndex, int baseTerm) {
    return log.getState().toBuilder()
        .setTerm(Math.max(baseTerm, log.getState().getTerm()))
        .setBaseIndex(baseIndex)
        .setBaseTerm(baseTerm)
        .setRequiredAppliedIndex(flushedStateMachineIndex);
  }

  private void setDurableIndexes(long index, long storedIndex) {
    appliedIndex = index;
    flushedIndex = index;
    stateMachineIndex = storedIndex;
    flushedStateMachineIndex = storedIndex;
  }

  private void startFlush() {
    if (flushing || restoring) {
      return;
    }
    flushing = true;
    long index = appliedIndex;
    long storedIndex = stateMachineIndex;
    runInBackground(stateMachine.prepareFlush())
        .whenCompleteAsync(
            (unused, error) -> {
              if (error == null) {
                flushedIndex = Math.max(flushedIndex, index);
                flushedStateMachineIndex = Math.max(flushedStateMachineIndex, storedIndex);
                flushing = false;
              } else {
                LOGGER.warn("Flush of group={} failed and is retried", group.groupId(), error);
                group.loop().schedule(FLUSH_RETRY_DELAY, () -> flushing = false);
              }
            },
            group.loop());
  }

  CompletableFuture<?> runInBackground(Runnable task) {
    return callInBackground(
        () -> {
          task.run();
          return task;
        });
  }

  /** Runs the tasks of this state machine one at a time, in order. */
  <T> CompletableFuture<T> callInBackground(Supplier<T> task) {
    CompletableFuture<T> result =
        lastBackgroundTask.handleAsync(
            (unused, error) -> task.get(), group.host().backgroundPool());
    lastBackgroundTask = result;
    return result;
  }
}
