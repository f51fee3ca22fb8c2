package io.phasegate.redis;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Futures;
import io.phasegate.core.store.EntryBatches;
import io.phasegate.core.store.FenceRules;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.FillToken;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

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
          runFenced(new FunctionCall("read_entry").addAddress(command), command)
              .thenApply(reply -> parseRead(command, reply));
      case FILL ->
          storeEnvelope(
                  new FunctionCall("fill_entry")
                      .addAddress(command)
                      .addToken(EntryBatches.getCommandToken(batch, command))
                      .addIdentifier(command.getRevision()),
                  command)
              .thenApply(reply -> EntryReply.getDefaultInstance());
      case INVALIDATE ->
          replica
              .runOperation(new FunctionCall("invalidate_entry").addAddress(command), fence -> {})
              .thenApply(reply -> EntryReply.getDefaultInstance());
      case SET ->
          storeEnvelope(createWrite("write_entry", command), command).thenApply(this::parseWrite);
      case DELETE ->
          runFenced(createWrite("delete_entry", command), command).thenApply(this::parseWrite);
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

  private FunctionCall createWrite(String functionName, EntryCommand command) {
    FillToken firstToken = EntryBatches.getCommandToken(batch, command);
    return new FunctionCall(functionName)
        .addAddress(command)
        .addToken(batch.getToken())
        .addIdentifier(EntryBatches.getWriteRevision(command))
        .addOrder(command.getOrder())
        .addFlag(command.getOrderConfirmed())
        .addNumber(
            firstToken.getIncarnation() == batch.getToken().getIncarnation()
                ? firstToken.getCounter()
                : 0)
        .addNumber(command.getMergeBelowVersion())
        .addText(
            command.getReadableVersionsList().stream()
                .map(String::valueOf)
                .collect(Collectors.joining(",", ",", ",")));
  }

  private CompletableFuture<FunctionReply> runFenced(FunctionCall call, EntryCommand command) {
    return replica.runOperation(call, fence -> FenceRules.checkEpoch(fence, command.getHeader()));
  }

  private CompletableFuture<FunctionReply> storeEnvelope(FunctionCall call, EntryCommand command) {
    return replica.storeEnvelope(
        call.addNumber(command.getTtlMillis()),
        command.getHeader(),
        command.getFormat(),
        command.getEnvelope());
  }

  private EntryReply parseRead(EntryCommand command, FunctionReply elements) {
    EntryReply.Builder reply = parsePrefix(elements);
    if (elements.hasRemaining()
        && command.getReadableVersionsList().contains((int) elements.readNumber())) {
      reply
          .setRevision(elements.readIdentifier())
          .setTableBacked(elements.readFlag())
          .setEnvelope(elements.readBytes());
    }
    return reply.build();
  }

  private EntryReply parseWrite(FunctionReply elements) {
    EntryReply.Builder reply = parsePrefix(elements).setApplied(elements.readFlag());
    return (elements.hasRemaining() ? reply.setEnvelope(elements.readBytes()) : reply).build();
  }

  private synchronized EntryReply.Builder parsePrefix(FunctionReply elements) {
    response.setToken(elements.readToken()).setStartNumber(elements.readIdentifier());
    return EntryReply.newBuilder().setOrder(elements.readOrder());
  }
}
