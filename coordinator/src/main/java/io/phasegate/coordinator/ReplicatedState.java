package io.phasegate.coordinator;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.phasegate.consensus.HeapStateMachine;
import io.phasegate.coordinator.log.CoordinatorSnapshot;
import io.phasegate.coordinator.log.LogCommand;
import io.phasegate.coordinator.state.CoordinatorState;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.AdminResult;
import java.util.concurrent.CompletableFuture;

/** Adapts {@link CoordinatorState} to the Raft log and its snapshots. */
final class ReplicatedState implements HeapStateMachine.State<CompletableFuture<AdminResult>> {
  private final Runnable applyListener;
  private CoordinatorState state = new CoordinatorState();

  ReplicatedState(Runnable applyListener) {
    this.applyListener = applyListener;
  }

  CoordinatorState getState() {
    return state;
  }

  /** Returns a completed future with the command's result or refusal. */
  @Override
  public CompletableFuture<AdminResult> applyCommand(long index, ByteString command) {
    try {
      AdminResult result = state.applyCommand(LogCommand.parseFrom(command));
      applyListener.run();
      return CompletableFuture.completedFuture(result);
    } catch (PhasegateException refusal) {
      return CompletableFuture.failedFuture(refusal);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the command at index=" + index + " is malformed", e);
    }
  }

  @Override
  public ByteString serializeState() {
    return state.toSnapshot().toByteString();
  }

  @Override
  public void restoreState(ByteString serializedState) {
    try {
      state = new CoordinatorState(CoordinatorSnapshot.parseFrom(serializedState));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the coordinator's snapshot is malformed", e);
    }
  }
}
