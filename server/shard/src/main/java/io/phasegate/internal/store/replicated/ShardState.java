package io.phasegate.internal.store.replicated;

import io.phasegate.internal.consensus.protocol.Attachment;
import io.phasegate.internal.protocol.ClusterVersion;
import io.phasegate.internal.spi.Generations;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.internal.store.replicated.protocol.ShardCommand;
import io.phasegate.internal.store.replicated.protocol.ShardProgress;
import io.phasegate.internal.store.replicated.storage.KeyValueStorage;
import io.phasegate.internal.store.replicated.storage.Mutation;
import io.phasegate.protocol.ShardControlState;
import io.phasegate.protocol.WritePosition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A replica's storage, and the parts of it that are cached on the heap. Confined to the shard's
 * loop.
 */
final class ShardState {
  /**
   * The version of the storage keys, values and log commands. Data of an older version is also
   * valid in this one. It no longer rises: a later change is a {@link ClusterVersion} of the fence.
   */
  static final int LAYOUT_VERSION = 6;

  private static final int MIN_LAYOUT_VERSION = 2;

  /** The replay of an earlier layout's command must assign the sequences that it had. */
  private static final int FIRST_LAYOUT_WITH_WRITER = 4;

  private static final byte[] CONTROL_KEY = Keys.createKey(Keys.CONTROL);
  private static final byte[] PROGRESS_KEY = Keys.createKey(Keys.PROGRESS);

  private final KeyValueStorage storage;
  private final GroupCounts groupCounts;
  private final GenerationRegistry generations;
  private final RecentRequests recentRequests = new RecentRequests();
  private final Map<VersionGroup, Boolean> pagePresence = new HashMap<>();
  private volatile ShardControlState control;
  private ShardProgress progress;
  private RecentChanges recentChanges;

  /** That of the entry that was applied last, or is being applied. */
  private volatile int recoveryId;

  /** Whether that recovery began on a copy of a data directory. */
  private volatile boolean isRestore;

  private List<Attachment> attachments = List.of();
  private long writerId;
  private long writerStartSequence;

  ShardState(KeyValueStorage storage) {
    this.storage = storage;
    byte[] storedProgress = storage.get(PROGRESS_KEY);
    progress =
        storedProgress == null
            ? ShardProgress.newBuilder().setLayoutVersion(LAYOUT_VERSION).build()
            : Messages.parseMessage(ShardProgress.parser(), storedProgress);
    checkLayoutVersion(progress.getLayoutVersion());
    byte[] storedControl = storage.get(CONTROL_KEY);
    control =
        storedControl == null
            ? ShardControlState.getDefaultInstance()
            : Messages.parseMessage(ShardControlState.parser(), storedControl);
    recoveryId = (int) control.getRecoveryId();
    writerStartSequence = progress.getCommandSequence();
    groupCounts = GroupCounts.load(storage);
    generations = GenerationRegistry.load(storage);
    recentChanges = new RecentChanges(progress.getCommandSequence());
  }

  static void checkLayoutVersion(int layoutVersion) {
    if (layoutVersion < MIN_LAYOUT_VERSION || layoutVersion > LAYOUT_VERSION) {
      throw new IllegalStateException(
          "the shard's data has layoutVersion="
              + layoutVersion
              + ", but this build supports only "
              + MIN_LAYOUT_VERSION
              + " to "
              + LAYOUT_VERSION);
    }
  }

  KeyValueStorage getStorage() {
    return storage;
  }

  GroupCounts getGroupCounts() {
    return groupCounts;
  }

  GenerationRegistry getGenerations() {
    return generations;
  }

  RecentChanges getRecentChanges() {
    return recentChanges;
  }

  RecentRequests getRecentRequests() {
    return recentRequests;
  }

  /** Returns the cached results of {@link RecordPages#mayExist}. */
  Map<VersionGroup, Boolean> getPagePresence() {
    return pagePresence;
  }

  /** Thread-safe. */
  ShardControlState getControl() {
    return control;
  }

  ShardProgress getProgress() {
    return progress;
  }

  int getRecoveryId() {
    return recoveryId;
  }

  void setRecoveryId(int recoveryId, boolean isRestore) {
    this.isRestore = isRestore;
    this.recoveryId = recoveryId;
  }

  /** Thread-safe. */
  boolean isSuspended() {
    return recoveryId != control.getRecoveryId() || control.getSuspended();
  }

  /** The coordinator suspends only a shard whose replicas were all restored. Thread-safe. */
  boolean hasUnfinishedRestore() {
    ShardControlState current = control;
    return (current.getSuspended() || (isRestore && recoveryId != current.getRecoveryId()))
        && !(current.hasFinishedRestoreId() && current.getFinishedRestoreId() == recoveryId);
  }

  /** Sets the attachments of the entry that is applied next. */
  void setAttachments(List<Attachment> attachments) {
    this.attachments = attachments;
  }

  Attachment getAttachment(long attachmentId) {
    return attachments.stream()
        .filter(attachment -> attachment.getId() == attachmentId)
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "the entry lacks attachmentId=%x".formatted(attachmentId)));
  }

  /** Notes which process has proposed the command that is applied next. */
  void recordWriter(ShardCommand command) {
    long nextWriterId = command.getMonotonicTime().getClockId();
    if (nextWriterId != progress.getWriterId()
        && command.getLayoutVersion() >= FIRST_LAYOUT_WITH_WRITER) {
      long offset =
          progress.getCommandSequence() == 0
              ? 0
              : Generations.getSequenceOffset(command.getWallClockMillis());
      progress =
          progress.toBuilder()
              .setWriterId(nextWriterId)
              .setSequenceOffset(Math.max(progress.getSequenceOffset(), offset))
              .build();
    }
    if (nextWriterId != writerId) {
      writerId = nextWriterId;
      writerStartSequence = progress.getCommandSequence();
    }
  }

  WritePosition getWritePosition() {
    return WritePosition.newBuilder()
        .setSequence(progress.getCommandSequence())
        .setWriterId(writerId)
        .setWriterStartSequence(writerStartSequence)
        .build();
  }

  /** Replaces the cached control state, and returns the mutation that stores it. */
  Mutation replaceControl(ShardControlState nextControl) {
    control = nextControl;
    long floor = Math.max(control.getSequenceFloor(), control.getRevisionFloor());
    if (floor > progress.getCommandSequence()) {
      progress = progress.toBuilder().setCommandSequence(floor).build();
      // A scan with a lower sequence may have read records that are lost.
      recentChanges = new RecentChanges(floor);
    }
    return new Mutation.Put(CONTROL_KEY, control.toByteArray());
  }

  /**
   * Counts one command of the entry at {@code index}, and returns the mutation that stores the
   * count.
   */
  Mutation advanceProgress(long index, int entryCommandCount, int skippedSequenceCount) {
    ShardProgress.Builder next =
        progress.toBuilder()
            .setLayoutVersion(LAYOUT_VERSION)
            .setCommandSequence(progress.getCommandSequence() + 1 + skippedSequenceCount)
            .setPartialCommandCount(progress.getPartialCommandCount() + 1);
    if (next.getPartialCommandCount() == entryCommandCount) {
      next.setAppliedIndex(index).clearPartialCommandCount();
    }
    progress = next.build();
    return new Mutation.Put(PROGRESS_KEY, progress.toByteArray());
  }
}
