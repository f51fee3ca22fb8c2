package io.phasegate.internal.redis;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.internal.spi.EntryBatches;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs the commands of one batch on one server. */
final class EntryCommands {
  private static final EntryReply NOT_COPIED =
      createRefusal(
          new PhasegateException(
              ErrorCode.UNAVAILABLE, "the cache server is copying the entries of its peers"));
  private static final EntryReply NOT_CONVERTED =
      createRefusal(
          new PhasegateException(
              ErrorCode.UNAVAILABLE,
              "the cache server has missed a contract, and has not yet received the entry's conversion from a peer"));
  private static final EntryReply HISTORY_FULL =
      createRefusal(
          new PhasegateException(
              ErrorCode.OVERLOADED,
              "the cache server's write history is full; the coordinator must run and reach a second server of the group to trim it"));

  private final FencedReplica replica;
  private final ContractedEntries contractedEntries;
  private final EntryBatch batch;
  private final EntryBatchResponse.Builder response = EntryBatchResponse.newBuilder();

  EntryCommands(FencedReplica replica, ContractedEntries contractedEntries, EntryBatch batch) {
    this.contractedEntries = contractedEntries;
    this.replica = replica;
    this.batch = batch;
  }

  CompletableFuture<EntryBatchResponse> runCommands() {
    List<EntryCommand> commands = batch.getCommandsList();
    List<CompletableFuture<FunctionReply>> outcomes;
    try {
      outcomes = replica.runOperations(commands.stream().map(this::createCall).toList());
    } catch (PhasegateException e) {
      return CompletableFuture.failedFuture(e);
    }
    List<CompletableFuture<EntryReply>> replies = new ArrayList<>(commands.size());
    for (EntryCommand command : commands) {
      replies.add(
          outcomes
              .get(replies.size())
              .handle(
                  (reply, error) ->
                      error == null ? parseReply(command, reply) : createRefusal(error)));
    }
    return Futures.collectResults(replies)
        .thenApply(results -> response.addAllReplies(results).build());
  }

  private static EntryReply createRefusal(Throwable error) {
    return EntryReply.newBuilder().setFailure(PhasegateException.from(error).getFailure()).build();
  }

  private FencedCall createCall(EntryCommand command) {
    return switch (command.getKind()) {
      case READ ->
          requireEpoch(
              new FunctionCall("read_entry")
                  .addAddress(command)
                  .addNumber(command.getMergeBelowVersion()),
              command);
      case FILL ->
          addEntry(
              new FunctionCall("fill_entry")
                  .addAddress(command)
                  .addToken(EntryBatches.getCommandToken(batch.getShard(), command))
                  .addIdentifier(command.getRevision())
                  .addIdentifier(command.getDerivations()),
              command);
      case INVALIDATE ->
          new FencedCall(
              new FunctionCall("invalidate_entry").addAddress(command),
              fence -> ClusterIdentities.checkStore(fence, command.getHeader().getClusterId()));
      case RESERVE -> requireEpoch(createReservation(command), command);
      case SET ->
          addEntry(
              createWrite(command.getIsRepetition() ? "repeat_write" : "write_entry", command),
              command);
      case DELETE -> requireEpoch(createDelete(command), command);
      case CONVERT ->
          FencedCall.createWrite(
              FunctionCall.createConversion(
                  command.getFormat(),
                  command.getKey(),
                  command.getRevision(),
                  command.getExpectedVersion()),
              command.getHeader(),
              command.getFormat(),
              command.getEnvelope());
      default -> throw EntryBatches.createUnknownKindError(command);
    };
  }

  private EntryReply parseReply(EntryCommand command, FunctionReply reply) {
    return switch (command.getKind()) {
      case READ -> reply.hasRemaining() ? parseRead(command, reply) : NOT_COPIED;
      case RESERVE -> reply.hasRemaining() ? parseReservation(command, reply) : NOT_COPIED;
      case SET, DELETE -> reply.hasRemaining() ? parseWrite(reply) : HISTORY_FULL;
      default -> EntryReply.getDefaultInstance();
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
        .addIdentifier(EntryBatches.getWriteRevision(command.getKind(), command.getRevision()))
        .addOrder(command.getOrder())
        .addNumber(Integer.toUnsignedLong(command.getWriterVersion()))
        .addBytes(command.getMergedWrites());
  }

  private FencedCall requireEpoch(FunctionCall call, EntryCommand command) {
    return new FencedCall(
        call,
        fence -> {
          FenceRules.checkEpoch(fence, command.getHeader());
          replica.checkGeneration(fence, command.getGeneration());
        });
  }

  private static FencedCall addEntry(FunctionCall call, EntryCommand command) {
    return FencedCall.createWrite(
        call.addNumber(command.getTtlMillis()),
        command.getHeader(),
        command.getFormat(),
        command.getEnvelope());
  }

  private synchronized EntryReply parseRead(EntryCommand command, FunctionReply elements) {
    response.setToken(elements.readToken());
    return parseKeyState(command, elements, EntryReply.newBuilder());
  }

  private EntryReply parseReservation(EntryCommand command, FunctionReply elements) {
    return parseKeyState(
        command,
        elements,
        EntryReply.newBuilder()
            .setApplied(elements.readFlag())
            .setReservedOrder(
                WriteOrders.createOrder(0, elements.readIdentifier(), elements.readNumber())));
  }

  private EntryReply parseKeyState(
      EntryCommand command, FunctionReply elements, EntryReply.Builder reply) {
    reply.setOrder(elements.readOrder()).setDeleted(elements.readFlag());
    if (!elements.hasRemaining()) {
      return reply.build();
    }
    int version = (int) elements.readNumber();
    long revision = elements.readIdentifier();
    boolean tableBacked = elements.readFlag();
    if (command.getReadableVersionsList().contains(version)) {
      reply
          .setRevision(revision)
          .setTableBacked(tableBacked)
          .setEnvelope(elements.readBytes())
          .setWriterVersion((int) elements.readNumber())
          .setExclusiveSequenceCount(elements.readNumber());
      if (command.getKind() == EntryCommand.Kind.READ) {
        reply.setDerivations(elements.readIdentifier());
      }
      if (elements.hasRemaining()) {
        reply.setMergedWrites(elements.readBytes()).setTtlMillis(elements.readNumber());
      }
    } else if (!tableBacked
        && contractedEntries.requestConversion(
            command, new ContractedEntries.UnreadableEntry(version, revision, reply.getOrder()))) {
      // As part of a majority, this server would turn an entry that a peer holds into a miss.
      return NOT_CONVERTED;
    }
    return reply.build();
  }

  private static EntryReply parseWrite(FunctionReply elements) {
    return EntryReply.newBuilder().setApplied(elements.readFlag()).build();
  }
}
