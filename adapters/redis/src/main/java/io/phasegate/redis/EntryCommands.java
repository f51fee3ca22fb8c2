package io.phasegate.redis;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterIdentities;
import io.phasegate.core.runtime.Futures;
import io.phasegate.core.store.EntryBatches;
import io.phasegate.core.store.FenceRules;
import io.phasegate.core.store.WriteOrders;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.Envelope;
import java.util.concurrent.CompletableFuture;

/** Runs the commands of one batch as pipelined function calls on one server. */
final class EntryCommands {
  private final FencedReplica replica;
  private final EntryBatch batch;
  private final EntryBatchResponse.Builder response = EntryBatchResponse.newBuilder();

  EntryCommands(FencedReplica replica, EntryBatch batch) {
    this.replica = replica;
    this.batch = batch;
  }

  CompletableFuture<EntryBatchResponse> runCommands() {
    return Futures.collectResults(
            batch.getCommandsList().stream()
                .map(command -> runCommand(command).exceptionally(EntryCommands::createRefusal))
                .toList())
        .thenApply(replies -> response.addAllReplies(replies).build());
  }

  private static EntryReply createRefusal(Throwable error) {
    return EntryReply.newBuilder().setFailure(PhasegateException.from(error).getFailure()).build();
  }

  private CompletableFuture<EntryReply> runCommand(EntryCommand command) {
    return switch (command.getKind()) {
      case READ ->
          runFenced(
                  new FunctionCall("read_entry")
                      .addAddress(command)
                      .addNumber(command.getMergeBelowVersion()),
                  command)
              .thenApply(reply -> parseRead(command, reply));
      case FILL ->
          storeEnvelope(
                  new FunctionCall("fill_entry")
                      .addAddress(command)
                      .addToken(EntryBatches.getCommandToken(batch, command))
                      .addIdentifier(command.getRevision())
                      .addIdentifier(command.getDerivations()),
                  command)
              .thenApply(reply -> EntryReply.getDefaultInstance());
      case INVALIDATE ->
          replica
              .runOperation(
                  new FunctionCall("invalidate_entry").addAddress(command),
                  fence -> ClusterIdentities.checkStore(fence, command.getHeader().getClusterId()))
              .thenApply(reply -> EntryReply.getDefaultInstance());
      case RESERVE ->
          runFenced(createReservation(command), command)
              .thenApply(reply -> parseReservation(command, reply));
      case SET ->
          storeEnvelope(createWrite("write_entry", command), command)
              .thenApply(EntryCommands::parseWrite);
      case DELETE -> runFenced(createDelete(command), command).thenApply(EntryCommands::parseWrite);
      case CONVERT ->
          replica
              .storeEnvelope(
                  FunctionCall.createConversion(
                      command.getFormat(),
                      command.getKey(),
                      command.getRevision(),
                      command.getExpectedVersion()),
                  command.getHeader(),
                  command.getFormat(),
                  command.getEnvelope())
              .thenApply(reply -> EntryReply.getDefaultInstance());
      default -> CompletableFuture.failedFuture(EntryBatches.createUnknownKindError(command));
    };
  }

  private static FunctionCall createReservation(EntryCommand command) {
    return new FunctionCall("reserve_order")
        .addAddress(command)
        .addOrder(command.getOrder())
        .addNumber(WriteOrders.getSequenceAbove(command.getOrder()))
        .addNumber(Integer.toUnsignedLong(command.getWriterVersion()))
        .addNumber(command.getPriority())
        .addNumber(command.getMergeBelowVersion())
        .addNumber(command.getRevokedSequence());
  }

  private static FunctionCall createDelete(EntryCommand command) {
    FunctionCall call = createWrite("delete_entry", command);
    return command.getRevision() == 0
        ? call
        : call.addNumber(command.getTtlMillis()).addEnvelope(Envelope.getDefaultInstance());
  }

  private static FunctionCall createWrite(String functionName, EntryCommand command) {
    return new FunctionCall(functionName)
        .addAddress(command)
        .addIdentifier(EntryBatches.getWriteRevision(command))
        .addOrder(command.getOrder())
        .addNumber(Integer.toUnsignedLong(command.getWriterVersion()))
        .addBytes(command.getMergedWrites());
  }

  private CompletableFuture<FunctionReply> runFenced(FunctionCall call, EntryCommand command) {
    return replica.runOperation(
        call,
        fence -> {
          FenceRules.checkEpoch(fence, command.getHeader());
          replica.checkGeneration(fence, command.getGeneration());
        });
  }

  private CompletableFuture<FunctionReply> storeEnvelope(FunctionCall call, EntryCommand command) {
    return replica.storeEnvelope(
        call.addNumber(command.getTtlMillis()),
        command.getHeader(),
        command.getFormat(),
        command.getEnvelope());
  }

  private synchronized EntryReply parseRead(EntryCommand command, FunctionReply elements) {
    response.setToken(elements.readToken());
    return parseKeyState(command, elements, EntryReply.newBuilder());
  }

  private static EntryReply parseReservation(EntryCommand command, FunctionReply elements) {
    return parseKeyState(
        command,
        elements,
        EntryReply.newBuilder()
            .setApplied(elements.readFlag())
            .setReservedOrder(
                WriteOrders.createOrder(0, elements.readIdentifier(), elements.readNumber())));
  }

  private static EntryReply parseKeyState(
      EntryCommand command, FunctionReply elements, EntryReply.Builder reply) {
    reply.setOrder(elements.readOrder()).setDeleted(elements.readFlag());
    if (elements.hasRemaining()
        && command.getReadableVersionsList().contains((int) elements.readNumber())) {
      reply
          .setRevision(elements.readIdentifier())
          .setTableBacked(elements.readFlag())
          .setEnvelope(elements.readBytes())
          .setWriterVersion((int) elements.readNumber())
          .setExclusiveSequenceCount(elements.readNumber());
      if (command.getKind() == EntryCommand.Kind.READ) {
        reply.setDerivations(elements.readIdentifier());
      }
      if (elements.hasRemaining()) {
        reply.setMergedWrites(elements.readBytes()).setTtlMillis(elements.readNumber());
      }
    }
    return reply.build();
  }

  private static EntryReply parseWrite(FunctionReply elements) {
    return EntryReply.newBuilder().setApplied(elements.readFlag()).build();
  }
}
