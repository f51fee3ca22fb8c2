package io.phasegate.internal.coordinator;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.consensus.HeapStateMachine;
import io.phasegate.internal.coordinator.log.CoordinatorSnapshot;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.state.CoordinatorState;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Adapts {@link CoordinatorState} to the Raft log and its snapshots. */
final class ReplicatedState implements HeapStateMachine.State<CompletableFuture<AdminResult>> {
  private final Consumer<FleetState> stateCheck;
  private final Runnable applyListener;
  private CoordinatorState state = new CoordinatorState();
  private int logRecoveryId;

  /** {@code stateCheck} throws if this build cannot apply commands in a committed state. */
  ReplicatedState(Consumer<FleetState> stateCheck, Runnable applyListener) {
    this.stateCheck = stateCheck;
    this.applyListener = applyListener;
  }

  CoordinatorState getState() {
    return state;
  }

  int getLogRecoveryId() {
    return logRecoveryId;
  }

  /** Returns whether the state may lack committed commands, and so accepts only a recovery. */
  boolean isSuspended() {
    return logRecoveryId != state.getRecoveryId() || state.isBehindStores();
  }

  @Override
  public int loadRecoveryId() {
    return state.getRecoveryId();
  }

  @Override
  public void setRecoveryId(int recoveryId) {
    logRecoveryId = recoveryId;
  }

  /** Returns a completed future with the command's result or refusal. */
  @Override
  public CompletableFuture<AdminResult> applyCommand(long index, ByteString command) {
    AdminResult result;
    try {
      LogCommand parsed = LogCommand.parseFrom(command);
      if (isSuspended() != parsed.hasRecovery()) {
        throw new PhasegateException(
            ErrorCode.UNAVAILABLE,
            isSuspended()
                ? "the coordinator was recovered from older state, and is reading the shards' fences"
                : "the coordinator needs no recovery");
      }
      result = state.applyCommand(parsed);
    } catch (PhasegateException refusal) {
      return CompletableFuture.failedFuture(refusal);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the command at index=" + index + " is malformed", e);
    }
    // Not a refusal: other replicas can have a build that supports this state.
    stateCheck.accept(state.getSteps().getCommittedState());
    applyListener.run();
    return CompletableFuture.completedFuture(result);
  }

  @Override
  public ByteString serializeState() {
    return state.toSnapshot().toByteString();
  }

  @Override
  public void restoreState(ByteString serializedState) {
    try {
      CoordinatorSnapshot snapshot = CoordinatorSnapshot.parseFrom(serializedState);
      stateCheck.accept(snapshot.getSteps().getCommittedState());
      state = new CoordinatorState(snapshot);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the coordinator's snapshot is malformed", e);
    }
  }
}
