package io.phasegate.internal.consensus;

import com.google.protobuf.ByteString;
import io.phasegate.internal.consensus.protocol.Attachment;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The replicated state of one group, with results of type {@code R}. It stores the index of its
 * last entry atomically with its state and needs no write-ahead log: after a restart, the later
 * entries are applied again. An exception from any method stops the replica; see {@link
 * #prepareReopen}.
 */
public interface StateMachine<R> {
  /**
   * Returns the index of the last entry in the stored state, or 0 if there is none. Called before
   * any other method, and after a reopen. Corrupt state should be discarded; it is then copied from
   * a peer.
   */
  long loadAppliedIndex();

  /**
   * Returns the highest ID of {@link #setRecoveryId} that the stored state records, so that a later
   * recovery gets a higher one even if the log is lost. Called after {@link #loadAppliedIndex}.
   */
  default int loadRecoveryId() {
    return 0;
  }

  /**
   * Called on the group's loop before each committed entry, also one without commands. {@code
   * recoveryId} starts at 0, and rises when an operator has trusted a disk: committed entries may
   * then be missing from the state.
   *
   * @param isRestore whether that recovery began on a copy of a data directory
   */
  default void setRecoveryId(int recoveryId, boolean isRestore) {}

  /** Returns what holds the attachments of this group's commands, if they can have any. */
  default Optional<AttachmentOwner> findAttachmentOwner() {
    return Optional.empty();
  }

  /** Called before {@link #applyEntry} with that entry's attachments, which are durable. */
  default void setAttachments(List<Attachment> attachments) {}

  /**
   * Applies one committed entry atomically, on the group's loop, and passes the result of each
   * command to {@code resultConsumer}, in order, as soon as it is known. Must be deterministic; a
   * refusal is a result. Indexes ascend, with gaps.
   */
  void applyEntry(long index, List<ByteString> commands, Consumer<R> resultConsumer);

  /**
   * Called on the group's loop. Returns a task that makes at least the entries applied so far
   * durable. The task runs on a background thread while further entries are applied.
   */
  Runnable prepareFlush();

  /**
   * Called on the group's loop when a peer needs a copy. Returns a background task that creates
   * {@code directory}, whose parent exists, with files (no subdirectories) that hold a consistent
   * state with at least the entries applied so far.
   */
  Runnable prepareSnapshot(Path directory);

  /**
   * Durably replaces the state with a peer's snapshot, and returns the snapshot's applied index.
   * May move the files. A crash must leave the old state, the new state or none. Runs on a
   * background thread of a replica that is not serving, while no other method or task of this
   * interface runs.
   */
  long restoreSnapshot(Path directory);

  /**
   * Called on the group's loop at each tick. Throws if a read or a background task found the
   * storage damaged.
   */
  default void checkHealth() {}

  /**
   * Returns a background task that reopens the storage after an {@code UncheckedIOException}, as a
   * restart would, and leaves only durable state. Without one, the replica stays stopped.
   */
  default Optional<Runnable> prepareReopen() {
    return Optional.empty();
  }

  /**
   * Returns whether {@link #prepareReopen} also undoes a command that has thrown any other
   * exception, so that the replica can apply it again.
   */
  default boolean canRetryCommand() {
    return false;
  }
}
