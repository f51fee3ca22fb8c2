package io.phasegate.internal.store.cache;

import io.micrometer.core.instrument.Counter;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.CacheStore;
import io.phasegate.internal.membership.SessionActivity;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Runs the commands of a batch, and reports their sessions to the coordinator. Thread-safe. */
final class BatchHandler {
  private static final int MAX_RESPONSE_BYTES = Limits.MAX_FRAME_BYTES / 2;

  private final ReplicaMemory memory;
  private final EntryOperations operations;
  private final SessionActivity activity;
  private final Counter staleWrites;
  private final Consumer<List<EntryKey>> contractedKeyListener;

  BatchHandler(
      ReplicaMemory memory,
      ReplicaFence fence,
      StartNumbers startNumbers,
      SessionActivity activity,
      Counter staleWrites,
      Consumer<List<EntryKey>> contractedKeyListener) {
    this.contractedKeyListener = contractedKeyListener;
    this.memory = memory;
    this.operations = new EntryOperations(memory, fence, startNumbers);
    this.activity = activity;
    this.staleWrites = staleWrites;
  }

  /** The coordinator replays invalidations, but may not read or write entries. */
  static void checkPermission(Predicate<Role> hasRole, EntryBatch batch) {
    if (hasRole.test(Role.APPLICATION) || hasRole.test(Role.OPERATOR)) {
      return;
    }
    for (EntryCommand command : batch.getCommandsList()) {
      if (command.getKind() != EntryCommand.Kind.INVALIDATE || command.hasEnvelope()) {
        throw new PhasegateException(
            ErrorCode.PERMISSION_DENIED,
            "kind="
                + command.getKind()
                + " with hasEnvelope="
                + command.hasEnvelope()
                + " requires the role APPLICATION or OPERATOR");
      }
    }
  }

  EntryBatchResponse runBatch(EntryBatch batch) {
    Limits.checkSize("commandCount", batch.getCommandsCount(), CacheStore.MAX_COMMAND_COUNT);
    EntryBatchResponse.Builder response =
        EntryBatchResponse.newBuilder().addAllRemovalPositions(memory.getRemovalPositions());
    long nowNanos = memory.getElapsedNanos();
    int staleCount = 0;
    long responseBytes = 0;
    List<EntryKey> contractedKeys = new ArrayList<>();
    for (EntryCommand command : batch.getCommandsList()) {
      activity.recordRequest(command.getHeader().getSessionId());
      try {
        if (responseBytes > MAX_RESPONSE_BYTES
            && command.getKind() != EntryCommand.Kind.INVALIDATE) {
          throw new PhasegateException(
              ErrorCode.OVERLOADED,
              "the batch's earlier replies have responseBytes=" + responseBytes);
        }
        EntryReply reply = operations.runCommand(batch, command, nowNanos);
        if (reply.hasFailure() && reply.equals(EntryOperations.NOT_CONVERTED)) {
          contractedKeys.add(EntryKey.of(command.getFormat(), command.getKey()));
        }
        responseBytes += reply.getSerializedSize();
        response.addReplies(reply);
      } catch (PhasegateException e) {
        if (e.getCode() == ErrorCode.STALE_EPOCH) {
          recordStaleCommand(command);
          // The transport throttles a connection by its failed calls.
          if (++staleCount == batch.getCommandsCount()) {
            throw e;
          }
        }
        response.addReplies(EntryReply.newBuilder().setFailure(e.getFailure()));
      }
    }
    if (!contractedKeys.isEmpty()) {
      contractedKeyListener.accept(contractedKeys);
    }
    return response.setToken(memory.issueToken()).build();
  }

  private void recordStaleCommand(EntryCommand command) {
    if (command.getKind() != EntryCommand.Kind.READ) {
      staleWrites.increment();
      activity.recordStaleWrite(command.getHeader());
    }
  }
}
