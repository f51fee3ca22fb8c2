package io.phasegate.internal.consensus;

import com.google.protobuf.ByteString;
import io.phasegate.internal.runtime.Disk;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A state machine for state that fits on the heap, which it saves whole in a checksummed file. */
public final class HeapStateMachine<R> implements StateMachine<R> {

  private static final String FILE_NAME = "state";
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  /** The state. Calls never overlap, and each one happens after the previous one. */
  public interface State<R> {
    /** Applies a command of the entry at {@code index}, on the group's loop. Deterministic. */
    R applyCommand(long index, ByteString command);

    /** See {@link StateMachine#loadRecoveryId}. */
    default int loadRecoveryId() {
      return 0;
    }

    /** See {@link StateMachine#setRecoveryId}. */
    default void setRecoveryId(int recoveryId) {}

    /** Serializes the state, on the group's loop. */
    ByteString serializeState();

    /** Replaces the state. Called off the group's loop, and only while not the leader. */
    void restoreState(ByteString serializedState);
  }

  private final Disk disk;
  private final ChecksummedFile file;
  private final State<R> state;
  private long appliedIndex;
  private boolean isLoaded;

  /** Creates a state machine that saves {@code state} in {@code directory}. */
  public HeapStateMachine(Disk disk, Path directory, State<R> state) {
    this.disk = disk;
    this.file = getFile(directory);
    this.state = state;
  }

  @Override
  public long loadAppliedIndex() {
    file.readContents().ifPresent(this::restoreState);
    isLoaded = true;
    return appliedIndex;
  }

  @Override
  public int loadRecoveryId() {
    return state.loadRecoveryId();
  }

  @Override
  public void setRecoveryId(int recoveryId, boolean isRestore) {
    state.setRecoveryId(recoveryId);
  }

  @Override
  public void applyEntry(long index, List<ByteString> commands, Consumer<R> resultConsumer) {
    appliedIndex = index;
    commands.stream()
        .map(command -> state.applyCommand(index, command))
        .toList()
        .forEach(resultConsumer);
  }

  @Override
  public Runnable prepareFlush() {
    return prepareWrite(file);
  }

  /**
   * Applying a command does no I/O, so the state on the heap is intact after a storage failure,
   * unless that failure was the first read of the file.
   */
  @Override
  public Optional<Runnable> prepareReopen() {
    return Optional.of(isLoaded ? prepareFlush() : () -> {});
  }

  @Override
  public Runnable prepareSnapshot(Path directory) {
    return prepareWrite(getFile(directory));
  }

  @Override
  public long restoreSnapshot(Path directory) {
    ByteString body =
        getFile(directory)
            .readContents()
            .orElseThrow(
                () ->
                    new IllegalStateException(
                        "checksum mismatch in snapshot directory=" + directory));
    restoreState(body);
    file.replaceContents(body);
    return appliedIndex;
  }

  private ChecksummedFile getFile(Path directory) {
    return new ChecksummedFile(disk, directory.resolve(FILE_NAME));
  }

  private Runnable prepareWrite(ChecksummedFile target) {
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_BYTES).putInt(FORMAT_VERSION).putLong(appliedIndex);
    ByteString body = ByteString.copyFrom(header.flip()).concat(state.serializeState());
    return () -> target.replaceContents(body);
  }

  private void restoreState(ByteString body) {
    ByteBuffer header = body.substring(0, HEADER_BYTES).asReadOnlyByteBuffer();
    int version = header.getInt();
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException(
          "file=" + file.path() + " has unknown formatVersion=" + version);
    }
    appliedIndex = header.getLong();
    state.restoreState(body.substring(HEADER_BYTES));
  }
}
