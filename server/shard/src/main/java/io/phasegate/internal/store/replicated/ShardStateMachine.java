package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.consensus.AttachmentOwner;
import io.phasegate.internal.consensus.StateMachine;
import io.phasegate.internal.consensus.protocol.Attachment;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.internal.store.replicated.protocol.MonotonicTime;
import io.phasegate.internal.store.replicated.protocol.ShardCommand;
import io.phasegate.internal.store.replicated.storage.KeyValueStorage;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a shard's log to its storage. Each command is one atomic write, so a crash can leave an
 * entry partly applied; its replay skips the commands that the storage already reflects. A
 * command's result is a completed future of its response or its refusal.
 */
final class ShardStateMachine implements StateMachine<CompletableFuture<MessageLite>> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardStateMachine.class);

  /** The replicas of this layout skipped a command that a defect made fail. A replay must too. */
  private static final int LAST_LAYOUT_WITH_SKIPPED_DEFECTS = 2;

  /** Parses and applies the request of one write method. */
  interface CommandHandler {
    MessageLite applyRequest(ShardTransaction transaction, ByteString request);
  }

  private final KeyValueStorage storage;
  private final Map<Integer, CommandHandler> handlersByMethodId;
  private final Consumer<MonotonicTime> readingListener;
  private final Consumer<FleetState> fenceCheck;

  /** Null until the storage has been readable. */
  private volatile @Nullable ShardState loadedState;

  ShardStateMachine(KeyValueStorage storage, Map<Integer, CommandHandler> handlersByMethodId) {
    this(storage, handlersByMethodId, reading -> {}, fence -> {});
  }

  /**
   * Loads the state of {@code storage}.
   *
   * @param readingListener receives the leader's clock reading of each applied command
   * @param fenceCheck throws if this build cannot apply commands under a fence
   */
  ShardStateMachine(
      KeyValueStorage storage,
      Map<Integer, CommandHandler> handlersByMethodId,
      Consumer<MonotonicTime> readingListener,
      Consumer<FleetState> fenceCheck) {
    this.fenceCheck = fenceCheck;
    this.readingListener = readingListener;
    this.storage = storage;
    this.handlersByMethodId = handlersByMethodId;
    try {
      storage.checkHealth();
      loadedState = loadState();
    } catch (UncheckedIOException e) {
      // getState fails in its place, and the replica then reopens the storage.
      LOGGER.warn("The shard's storage is not readable at the start", e);
    }
  }

  /** Thread-safe. */
  long getFenceEpoch() {
    return getFence().getEpoch();
  }

  /** Thread-safe. */
  boolean hasClusterId() {
    return getFence().getCluster().getId() != 0;
  }

  /** Thread-safe. */
  boolean isSuspended() {
    return loadedState != null && getState().isSuspended();
  }

  /** Thread-safe. */
  String describeSuspension() {
    return RecoveryOperations.describeSuspension(getState());
  }

  /** Thread-safe. */
  int getLagMillis() {
    return storage.getLagMillis();
  }

  ShardTransaction beginTransaction(long wallClockMillis) {
    return new ShardTransaction(getState(), wallClockMillis);
  }

  @Override
  public long loadAppliedIndex() {
    return getState().getProgress().getAppliedIndex();
  }

  @Override
  public int loadRecoveryId() {
    return (int) getState().getControl().getRecoveryId();
  }

  @Override
  public void setRecoveryId(int recoveryId, boolean isRestore) {
    getState().setRecoveryId(recoveryId, isRestore);
  }

  @Override
  public Optional<AttachmentOwner> findAttachmentOwner() {
    return storage instanceof AttachmentOwner owner ? Optional.of(owner) : Optional.empty();
  }

  @Override
  public void setAttachments(List<Attachment> attachments) {
    getState().setAttachments(attachments);
  }

  @Override
  public void applyEntry(
      long index,
      List<ByteString> commands,
      Consumer<CompletableFuture<MessageLite>> resultConsumer) {
    int replayedCount = getState().getProgress().getPartialCommandCount();
    for (int commandIndex = 0; commandIndex < commands.size(); commandIndex++) {
      ByteString command = commands.get(commandIndex);
      resultConsumer.accept(
          commandIndex < replayedCount
              ? CompletableFuture.failedFuture(
                  PhasegateException.createUnknownOutcome(
                      ErrorCode.UNAVAILABLE,
                      "the command at index=" + index + " was applied before a restart"))
              : applyCommand(
                  Messages.parseMessage(ShardCommand.parser(), command), index, commands.size()));
    }
  }

  @Override
  public void checkHealth() {
    storage.checkHealth();
  }

  @Override
  public Optional<Runnable> prepareReopen() {
    return Optional.of(
        () -> {
          storage.reopen();
          storage.flush();
          loadedState = loadState();
        });
  }

  @Override
  public boolean canRetryCommand() {
    return true;
  }

  @Override
  public Runnable prepareFlush() {
    return storage::flush;
  }

  @Override
  public Runnable prepareSnapshot(Path directory) {
    return () -> storage.createSnapshot(directory);
  }

  @Override
  public long restoreSnapshot(Path directory) {
    storage.restoreSnapshot(directory);
    loadedState = loadState();
    return loadAppliedIndex();
  }

  private ShardState loadState() {
    ShardState state = new ShardState(storage);
    fenceCheck.accept(state.getControl().getFence());
    return state;
  }

  private ShardState getState() {
    ShardState state = loadedState;
    if (state == null) {
      storage.checkHealth();
      throw new UncheckedIOException(new IOException("the shard's storage is not readable"));
    }
    return state;
  }

  /** Thread-safe. */
  FleetState getFence() {
    return loadedState == null
        ? FleetState.getDefaultInstance()
        : getState().getControl().getFence();
  }

  private CompletableFuture<MessageLite> applyCommand(
      ShardCommand command, long index, int entryCommandCount) {
    ShardState.checkLayoutVersion(command.getLayoutVersion());
    CommandHandler handler = handlersByMethodId.get(command.getMethodId());
    if (handler == null) {
      throw new IllegalStateException(
          "the entry at index=" + index + " has unknown methodId=" + command.getMethodId());
    }
    getState().recordWriter(command);
    readingListener.accept(command.getMonotonicTime());
    ShardTransaction transaction = beginTransaction(command.getWallClockMillis());
    transaction.setMonotonicTime(command.getMonotonicTime());
    transaction.setLayoutVersion(command.getLayoutVersion());
    CompletableFuture<MessageLite> result;
    try {
      result =
          CompletableFuture.completedFuture(
              handler.applyRequest(transaction, ShardCommands.decodeRequest(command)));
    } catch (RuntimeException e) {
      // Only a refusal is certain to occur on every replica. Skipping the command after any other
      // failure would make this replica diverge.
      if (!isRefusal(e, command)) {
        throw e;
      }
      result = CompletableFuture.failedFuture(e);
      transaction = beginTransaction(command.getWallClockMillis());
    }
    // Not a refusal: other replicas can have a build that supports this fence.
    fenceCheck.accept(transaction.getFence());
    transaction.commit(index, entryCommandCount);
    return result;
  }

  private static boolean isRefusal(RuntimeException failure, ShardCommand command) {
    return failure instanceof PhasegateException
        || (command.getLayoutVersion() <= LAST_LAYOUT_WITH_SKIPPED_DEFECTS
            && !(failure instanceof UncheckedIOException));
  }
}
