package io.phasegate.internal.store.replicated;

import static io.phasegate.internal.store.replicated.RequestHeaders.findHeader;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.consensus.CommandOrigin;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.store.driver.Deduplication;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.internal.store.driver.StoreMethods;
import io.phasegate.internal.store.driver.protocol.DeduplicatedRequest;
import io.phasegate.internal.store.driver.protocol.DeduplicatedResponse;
import io.phasegate.internal.store.driver.protocol.HistoryPositionRequest;
import io.phasegate.internal.store.replicated.protocol.PackedConversion;
import io.phasegate.internal.store.replicated.protocol.ShardCommand;
import io.phasegate.protocol.AdmitProcessRequest;
import io.phasegate.protocol.CheckFenceRequest;
import io.phasegate.protocol.ConfirmProposalRequest;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertResponse;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FinishRestoreRequest;
import io.phasegate.protocol.InspectRecordRequest;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RecoveryStateRequest;
import io.phasegate.protocol.RepairRecordRequest;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.SetStagingRequest;
import io.phasegate.protocol.SplitRangeRequest;
import io.phasegate.protocol.SuspendShardRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Serves RPC methods with functions of a {@link ShardTransaction}, which run on the shard's loop
 * and refuse by throwing. A request with a {@link RequestHeader} is refused before its function
 * runs if its epoch is below the fence.
 */
public final class ShardOperations {
  private static final int FIRST_LAYOUT_WITH_UNSTAGEABLE_RANGE = 5;

  private final RpcHandlers handlers;
  private final IntFunction<ShardReplica> replicas;
  private final RequestHistory history;
  private final Executor backgroundExecutor;
  private final RequestObserver observer;
  private final Map<Integer, ShardStateMachine.CommandHandler> commandHandlers = new HashMap<>();
  private IntConsumer resumptionCheck = shard -> {};
  private Predicate<Message> addsData = request -> false;

  ShardOperations(
      RpcHandlers handlers,
      IntFunction<ShardReplica> replicas,
      RequestHistory history,
      Executor backgroundExecutor,
      RequestObserver observer) {
    this.handlers = handlers;
    this.replicas = replicas;
    this.history = history;
    this.backgroundExecutor = backgroundExecutor;
    this.observer = observer;
  }

  /** Sets a check that throws if this node must not end the suspension of a shard. */
  void setResumptionCheck(IntConsumer check) {
    resumptionCheck = check;
  }

  /** Serves a linearizable read. */
  public <Q extends Message, R extends MessageLite> void addRead(
      RpcMethod<Q, R> method,
      ToIntFunction<Q> shardOf,
      BiFunction<ShardTransaction, Q, R> operation) {
    handlers.registerRead(
        method, (peer, request) -> runRead(shardOf.applyAsInt(request), request, operation));
  }

  /** Like {@link #addRead}, with a lower latency. {@code operation} must have no side effect. */
  public <Q extends Message, R extends MessageLite> void addSpeculativeRead(
      RpcMethod<Q, R> method,
      ToIntFunction<Q> shardOf,
      BiFunction<ShardTransaction, Q, R> operation) {
    handlers.registerRead(
        method,
        (peer, request) ->
            admitRead(shardOf.applyAsInt(request), request)
                .readSpeculatively(transaction -> runFenced(transaction, request, operation)));
  }

  /**
   * Serves a long linearizable read. {@code preparation} opens cursors, and returns a task that
   * reads and closes them on a background thread, without using the transaction.
   */
  public <Q extends Message, R extends MessageLite> void addBackgroundRead(
      RpcMethod<Q, R> method,
      ToIntFunction<Q> shardOf,
      BiFunction<ShardTransaction, Q, Supplier<R>> preparation) {
    handlers.registerRead(
        method,
        (peer, request) ->
            runRead(shardOf.applyAsInt(request), request, preparation)
                .thenApplyAsync(Supplier::get, backgroundExecutor));
  }

  /**
   * Serves an idempotent write. Every replica runs {@code operation}, so it must be deterministic.
   */
  public <Q extends Message, R extends MessageLite> void addWrite(
      RpcMethod<Q, R> method,
      ToIntFunction<Q> shardOf,
      BiFunction<ShardTransaction, Q, R> operation) {
    addWrite(method, shardOf, operation, (request, response) -> {});
  }

  /** Serves an idempotent write, and calls {@code successListener} on the node that answers it. */
  public <Q extends Message, R extends MessageLite> void addWrite(
      RpcMethod<Q, R> method,
      ToIntFunction<Q> shardOf,
      BiFunction<ShardTransaction, Q, R> operation,
      BiConsumer<Q, R> successListener) {
    addCommand(method, operation);
    handlers.register(
        method,
        (peer, request) ->
            runWrite(method, request, shardOf.applyAsInt(request), request)
                .thenApply(
                    response -> {
                      successListener.accept(request, response);
                      return response;
                    }));
  }

  /** Serves an idempotent write that ends earlier work, and so passes the backlog of new work. */
  public <Q extends Message, R extends MessageLite> void addUrgentWrite(
      RpcMethod<Q, R> method,
      ToIntFunction<Q> shardOf,
      BiFunction<ShardTransaction, Q, R> operation) {
    addCommand(method, operation);
    handlers.register(
        method,
        (peer, request) ->
            runCommand(
                method,
                request,
                shardOf.applyAsInt(request),
                request,
                () -> ShardCommands.wrapRequest(request),
                (replica, origin) ->
                    replica.writeUrgently(method, ShardCommands.wrapRequest(request))));
  }

  private <Q extends Message, R extends MessageLite> void addCommand(
      RpcMethod<Q, R> method, BiFunction<ShardTransaction, Q, R> operation) {
    commandHandlers.put(
        method.id(),
        (transaction, bytes) ->
            runFenced(
                transaction, Messages.parseMessage(method.requestParser(), bytes), operation));
  }

  /**
   * Serves a method that changes no stored data with {@code handler}, which runs on an I/O thread
   * and may call {@link #runRead}.
   */
  public <Q extends Message, R extends MessageLite> void addHandler(
      RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    handlers.registerRead(method, (peer, request) -> handler.apply(request));
  }

  /**
   * Serves a write that a driver sends with {@code callDeduplicated}. Only responses are
   * remembered, so an outcome that a delayed attempt could change, such as a conflict, must be a
   * response. {@code scheduler} starts the write on the node that receives it.
   */
  public <Q extends Message, R extends MessageLite> void addDeduplicatedWrite(
      RpcMethod<Q, R> method,
      ToIntFunction<Q> shardOf,
      BiFunction<ShardTransaction, Q, R> operation,
      BiFunction<
              Q,
              Supplier<CompletableFuture<DeduplicatedResponse>>,
              CompletableFuture<DeduplicatedResponse>>
          scheduler) {
    addDeduplicatedCommand(method, method.requestParser(), operation);
    RpcMethod<DeduplicatedRequest, DeduplicatedResponse> wrappedMethod =
        Deduplication.wrapMethod(method);
    handlers.register(
        wrappedMethod,
        (peer, wrapped) -> {
          Q request = Messages.parseMessage(method.requestParser(), wrapped.getRequest());
          return scheduler.apply(
              request,
              () -> runWrite(wrappedMethod, wrapped, shardOf.applyAsInt(request), request));
        });
  }

  /**
   * Serves a deduplicated write whose request the leader turns into pages, off the shard's loop.
   */
  public <Q extends Message, C extends Message, R extends MessageLite> void addPackedWrite(
      RpcMethod<Q, R> method,
      ToIntFunction<Q> shardOf,
      Function<Q, C> packer,
      Parser<C> commandParser,
      BiFunction<ShardTransaction, C, R> operation) {
    addDeduplicatedCommand(method, commandParser, operation);
    RpcMethod<DeduplicatedRequest, DeduplicatedResponse> wrappedMethod =
        Deduplication.wrapMethod(method);
    handlers.register(
        wrappedMethod,
        (peer, wrapped) -> {
          Q request = Messages.parseMessage(method.requestParser(), wrapped.getRequest());
          return runCommand(
              wrappedMethod,
              wrapped,
              shardOf.applyAsInt(request),
              request,
              () ->
                  ShardCommands.wrapPackedRequest(
                      wrapped.toBuilder()
                          .setRequest(packer.apply(request).toByteString())
                          .build()));
        });
  }

  void addFencedStoreOperations(ShardLogic logic) {
    addsData = logic::addsData;
    RepairOperations repairs = new RepairOperations(logic);
    addWrite(StoreMethods.RAISE_FENCE, RaiseFenceRequest::getShard, ControlOperations::raiseFence);
    addWrite(
        StoreMethods.CONFIRM_PROPOSAL,
        ConfirmProposalRequest::getShard,
        ControlOperations::confirmProposal);
    addWrite(
        StoreMethods.ADMIT_PROCESS, AdmitProcessRequest::getShard, ControlOperations::admitProcess);
    addRead(
        StoreMethods.COUNT_VERSIONS,
        CountVersionsRequest::getShard,
        (transaction, request) ->
            BackfillOperations.countVersions(restrictStaging(transaction, logic), request));
    addBackgroundRead(
        StoreMethods.SPLIT_RANGE, SplitRangeRequest::getShard, BackfillOperations::prepareSplit);
    addBackgroundRead(
        StoreMethods.SCAN_RECORDS, ScanRequest::getShard, BackfillOperations::prepareScan);
    addConversion(logic);
    addWrite(
        StoreMethods.SET_STAGING,
        SetStagingRequest::getShard,
        (transaction, request) ->
            StagingOperations.setStaging(restrictStaging(transaction, logic), request));
    addRead(
        StoreMethods.GET_RECOVERY_STATE,
        RecoveryStateRequest::getShard,
        (transaction, request) ->
            RecoveryOperations.getRecoveryState(transaction, replicas.apply(request.getShard())));
    addHandler(
        StoreMethods.CONFIRM_START,
        request -> replicas.apply(request.getShard()).confirmStart(request.getStartId()));
    addWrite(
        StoreMethods.SUSPEND_SHARD,
        SuspendShardRequest::getShard,
        (transaction, request) -> RecoveryOperations.suspendShard(transaction));
    addWrite(
        StoreMethods.FINISH_RESTORE,
        FinishRestoreRequest::getShard,
        RecoveryOperations::finishRestore);
    addWrite(
        StoreMethods.RESUME_SHARD,
        request -> {
          resumptionCheck.accept(request.getShard());
          return request.getShard();
        },
        RecoveryOperations::resumeShard);
    addRead(
        StoreMethods.CHECK_FENCE,
        CheckFenceRequest::getShard,
        (transaction, request) -> Empty.getDefaultInstance());
    addRead(StoreMethods.INSPECT_RECORD, InspectRecordRequest::getShard, repairs::inspectRecord);
    addWrite(StoreMethods.REPAIR_RECORD, RepairRecordRequest::getShard, repairs::repairRecord);
    addRead(
        Deduplication.GET_HISTORY_POSITION,
        HistoryPositionRequest::getShard,
        (transaction, request) -> RequestHistory.getPosition(transaction));
  }

  Map<Integer, ShardStateMachine.CommandHandler> getCommandHandlers() {
    return commandHandlers;
  }

  /**
   * Throws OVERLOADED if {@code shard} is close to refusing the sender's writes. Otherwise the
   * reads that precede writes would fill its loop, and their writes would then be refused.
   */
  public void checkWriteCapacity(int shard, RequestHeader header) {
    if (replicas.apply(shard).group().isCongested(RequestHeaders.getOrigin(header))) {
      throw new PhasegateException(
          ErrorCode.OVERLOADED, "shard=" + shard + " has too many pending writes");
    }
  }

  /** Runs a linearizable read on {@code shard}, or fails if this node is not its leader. */
  public <Q extends Message, T> CompletableFuture<T> runRead(
      int shard, Q request, BiFunction<ShardTransaction, Q, T> operation) {
    return admitRead(shard, request)
        .read(transaction -> runFenced(transaction, request, operation));
  }

  /**
   * Like {@link #runRead}, for a result that may be outdated, because a later write verifies it.
   */
  public <Q extends Message, T> CompletableFuture<T> runUnconfirmedRead(
      int shard, Q request, BiFunction<ShardTransaction, Q, T> operation) {
    return admitRead(shard, request)
        .readUnconfirmed(transaction -> runFenced(transaction, request, operation));
  }

  private ShardReplica admitRead(int shard, Message request) {
    ShardReplica replica = replicas.apply(shard);
    RequestHeader header = findHeader(request);
    observer.recordRequest(header);
    RecoveryOperations.checkConfirmed(replica, request);
    RecoveryOperations.checkLineage(replica, header);
    return replica;
  }

  private <R extends MessageLite> CompletableFuture<R> runCommand(
      RpcMethod<?, R> method,
      MessageLite request,
      int shard,
      Message content,
      Supplier<ShardCommand.Builder> command) {
    return runCommand(
        method,
        request,
        shard,
        content,
        command,
        (replica, origin) -> replica.write(method, command.get(), origin));
  }

  /** {@code content} is {@code request} without the wrapper of a deduplicated write. */
  @SuppressWarnings("unchecked") // The command handler of a method returns its response type.
  private <R extends MessageLite> CompletableFuture<R> runCommand(
      RpcMethod<?, R> method,
      MessageLite request,
      int shard,
      Message content,
      Supplier<ShardCommand.Builder> command,
      BiFunction<ShardReplica, CommandOrigin, CompletableFuture<MessageLite>> writer) {
    ShardReplica replica = replicas.apply(shard);
    Limits.checkSize("requestBytes", request.getSerializedSize(), Limits.MAX_BATCH_BYTES);
    RequestHeader header = findHeader(content);
    observer.recordRequest(header);
    RecoveryOperations.checkConfirmed(replica, request);
    RecoveryOperations.checkLineage(replica, header);
    if (header != null && replica.isStale(header)) {
      observer.recordStaleWrite(header);
      // The result is an earlier attempt's response or a refusal. Neither needs a log entry, so a
      // stale process cannot occupy the disks.
      ShardStateMachine.CommandHandler handler = requireNonNull(commandHandlers.get(method.id()));
      return replica.readOutcomeOfStaleWrite(
          transaction ->
              (R)
                  handler.applyRequest(
                      transaction, ShardCommands.decodeRequest(command.get().build())));
    }
    if (addsData.test(content)) {
      replica.group().checkDiskSpace();
    }
    // Encoding a large batch would delay the foreground requests of this I/O thread.
    Executor executor =
        method.priority() == Priority.BACKGROUND ? backgroundExecutor : Runnable::run;
    return (CompletableFuture<R>)
        CompletableFuture.supplyAsync(
                () -> writer.apply(replica, RequestHeaders.getOrigin(header)), executor)
            .thenCompose(response -> response);
  }

  private <R extends MessageLite> CompletableFuture<R> runWrite(
      RpcMethod<?, R> method, MessageLite request, int shard, Message content) {
    return runCommand(method, request, shard, content, () -> ShardCommands.wrapRequest(request));
  }

  private <C extends Message, R extends MessageLite> void addDeduplicatedCommand(
      RpcMethod<?, R> method, Parser<C> parser, BiFunction<ShardTransaction, C, R> operation) {
    commandHandlers.put(
        method.id(),
        (transaction, bytes) -> {
          DeduplicatedRequest wrapped = Messages.parseMessage(DeduplicatedRequest.parser(), bytes);
          return history.applyOnce(
              transaction,
              wrapped,
              () ->
                  runFenced(
                      transaction, Messages.parseMessage(parser, wrapped.getRequest()), operation));
        });
  }

  private static ShardTransaction restrictStaging(ShardTransaction transaction, ShardLogic logic) {
    if (transaction.getLayoutVersion() >= FIRST_LAYOUT_WITH_UNSTAGEABLE_RANGE) {
      logic.findUnstageableRange().ifPresent(transaction.getRecords()::setUnstageableRange);
    }
    return transaction;
  }

  private void addConversion(ShardLogic logic) {
    RpcMethod<ConvertRequest, ConvertResponse> method = StoreMethods.CONVERT_RECORDS;
    commandHandlers.put(
        method.id(),
        (transaction, bytes) ->
            runFenced(
                restrictStaging(transaction, logic),
                Messages.parseMessage(PackedConversion.parser(), bytes),
                Conversions::applyConversion));
    handlers.register(
        method,
        (peer, request) -> {
          // Read here, because it takes a lock of the storage that the shard's loop must not wait
          // for.
          int lagMillis = replicas.apply(request.getShard()).getLagMillis();
          return runCommand(
                  method,
                  request,
                  request.getShard(),
                  request,
                  () -> ShardCommands.wrapPackedRequest(Conversions.packRequest(request)),
                  (replica, origin) -> replica.writeConversion(Conversions.packRequest(request)))
              .thenApply(response -> response.toBuilder().setLagMillis(lagMillis).build());
        });
  }

  private static <Q extends Message, T> T runFenced(
      ShardTransaction transaction, Q request, BiFunction<ShardTransaction, Q, T> operation) {
    RecoveryOperations.checkServing(transaction, request);
    RequestHeader header = findHeader(request);
    if (header != null) {
      FenceRules.checkEpoch(transaction.getFence(), header);
    }
    return operation.apply(transaction, request);
  }
}
