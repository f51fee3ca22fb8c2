package io.phasegate.internal.store.cache;

import com.google.protobuf.MessageLite;
import io.micrometer.core.instrument.Counter;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.membership.SessionActivity;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.RemovalPosition;
import io.phasegate.rpc.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs the commands of a batch, and reports their sessions to the coordinator. Thread-safe. */
final class BatchHandler {
  /** Each I/O thread holds up to four times a response on the heap, before it is counted. */
  private static final int MAX_RESPONSE_BYTES = 4 << 20;

  private record Codec(CommandReader reader, ResponseWriter writer, EntryPrefetcher prefetcher) {}

  @SuppressWarnings("ThreadLocalUsage") // The simulator runs many replicas on one thread.
  private final ThreadLocal<Codec> codecs =
      ThreadLocal.withInitial(
          () -> new Codec(new CommandReader(), new ResponseWriter(), new EntryPrefetcher()));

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
  static void checkPermission(Predicate<Role> hasRole, MessageLite batch) {
    if (hasRole.test(Role.APPLICATION) || hasRole.test(Role.OPERATOR)) {
      return;
    }
    for (EntryCommand command :
        Messages.parseMessage(EntryBatch.parser(), batch.toByteString()).getCommandsList()) {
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

  /** Returns the serialized response to the serialized {@code batch}. */
  byte[] runBatch(byte[] batch) {
    Codec codec = codecs.get();
    try {
      codec.reader.openBatch(batch);
      codec.prefetcher.prefetchEntries(codec.reader, memory);
      long nowNanos = memory.getElapsedNanos();
      byte[] response = runCommands(codec.reader, codec.writer, nowNanos);
      codec.prefetcher.recordBatch(codec.reader.commandCount, memory.getElapsedNanos() - nowNanos);
      return response;
    } finally {
      codec.reader.closeBatch();
      codec.writer.clearResponse();
    }
  }

  private byte[] runCommands(CommandReader command, ResponseWriter response, long nowNanos) {
    for (RemovalPosition position : memory.getRemovalPositions()) {
      response.writeMessage(EntryBatchResponse.REMOVAL_POSITIONS_FIELD_NUMBER, position);
    }
    int staleCount = 0;
    List<EntryKey> contractedKeys = new ArrayList<>();
    for (int index = 0; index < command.commandCount; index++) {
      response.beginReply();
      Failure failure;
      try {
        command.readCommand(index);
        failure = runCommand(command, nowNanos, response);
      } catch (PhasegateException e) {
        if (e.getCode() == ErrorCode.STALE_EPOCH) {
          recordStaleCommand(command);
          // The transport throttles a connection by its failed calls.
          if (++staleCount == command.commandCount) {
            throw e;
          }
        }
        failure = e.getFailure();
      }
      if (failure != null) {
        response.clearReply();
        response.writeMessage(EntryReply.FAILURE_FIELD_NUMBER, failure);
        if (failure.equals(EntryOperations.NOT_CONVERTED)) {
          contractedKeys.add(EntryKey.of(command.format, command.key));
        }
      }
      response.endReply();
    }
    if (!contractedKeys.isEmpty()) {
      contractedKeyListener.accept(contractedKeys);
    }
    response.writeMessage(EntryBatchResponse.TOKEN_FIELD_NUMBER, memory.issueToken());
    return response.copyBytes();
  }

  private @Nullable Failure runCommand(
      CommandReader command, long nowNanos, ResponseWriter response) {
    activity.recordRequest(command.sessionId);
    if (response.getSize() > MAX_RESPONSE_BYTES && command.kind != EntryCommand.Kind.INVALIDATE) {
      throw new PhasegateException(
          ErrorCode.OVERLOADED,
          "the batch's earlier replies have responseBytes=" + response.getSize());
    }
    return operations.runCommand(command, nowNanos, response);
  }

  private void recordStaleCommand(CommandReader command) {
    if (command.kind != EntryCommand.Kind.READ) {
      staleWrites.increment();
      activity.recordStaleWrite(command.createHeader());
    }
  }
}
