package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.consensus.CommandOrigin;
import io.phasegate.internal.consensus.LocalReplicas;
import io.phasegate.internal.consensus.RaftGroup;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.store.driver.StoreMethods;
import io.phasegate.internal.store.replicated.protocol.PackedConversion;
import io.phasegate.internal.store.replicated.protocol.ShardCommand;
import io.phasegate.internal.store.replicated.storage.KeyValueStorage;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.RequestHeader;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The local replica of one shard. Thread-safe. */
record ShardReplica(
    Environment environment,
    KeyValueStorage storage,
    LeaderClocks clocks,
    ShardStateMachine stateMachine,
    RaftGroup<CompletableFuture<MessageLite>> group)
    implements LocalReplicas.OpenReplica {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardReplica.class);

  @Override
  public void closeStorage() {
    storage.close();
  }

  <T> CompletableFuture<T> read(Function<ShardTransaction, T> query) {
    return group.readLinearizable(() -> runQuery(query));
  }

  /** See {@link RaftGroup#readSpeculatively}. */
  <T extends MessageLite> CompletableFuture<T> readSpeculatively(
      Function<ShardTransaction, T> query) {
    return group.readSpeculatively(() -> runQuery(query), MessageLite::getSerializedSize);
  }

  /** Like {@link #read}, without the round trip to a peer, except to confirm a failure. */
  <T> CompletableFuture<T> readUnconfirmed(Function<ShardTransaction, T> query) {
    return group.readUnconfirmed(() -> runQuery(query)).exceptionallyCompose(error -> read(query));
  }

  /**
   * Like {@link #read}, for a write that {@link #isStale}. The leader's STALE_EPOCH needs no
   * majority: its applied state has the fence, and so every attempt that preceded the fence.
   */
  <T> CompletableFuture<T> readOutcomeOfStaleWrite(Function<ShardTransaction, T> query) {
    return CompletableFuture.runAsync(() -> throwIfRefusedAsStale(query), group.getLoop())
        .thenCompose(unused -> read(query));
  }

  private void throwIfRefusedAsStale(Function<ShardTransaction, ?> query) {
    try {
      if (group.isLeader()) {
        runQuery(query);
      }
    } catch (PhasegateException e) {
      // Any other failure may come from the outdated state of a deposed leader.
      if (e.getCode() == ErrorCode.STALE_EPOCH) {
        throw e;
      }
    }
  }

  private <T> T runQuery(Function<ShardTransaction, T> query) {
    ShardTransaction transaction = stateMachine.beginTransaction(environment.getWallClockMillis());
    transaction.setMonotonicTime(clocks.readTime());
    return callStorage(() -> query.apply(transaction));
  }

  long clockId() {
    return clocks.getClockId();
  }

  /**
   * Returns whether all replicas have restarted, and the coordinator has yet to rule out a restore.
   */
  boolean isAwaitingConfirmation() {
    // Without a cluster ID, no coordinator has recorded a position of this shard.
    return !group.isStartConfirmed() && stateMachine.hasClusterId();
  }

  CompletableFuture<Empty> confirmStart(long startId) {
    return read(
        transaction -> {
          if (startId == clockId()) {
            group.confirmStart();
          }
          return Empty.getDefaultInstance();
        });
  }

  int getLagMillis() {
    return callStorage(stateMachine::getLagMillis);
  }

  CompletableFuture<MessageLite> write(
      RpcMethod<?, ?> method, ShardCommand.Builder request, CommandOrigin origin) {
    return write(method, request, method.priority(), origin);
  }

  /** Writes ahead of a backlog, which would delay or refuse the request. */
  CompletableFuture<MessageLite> writeUrgently(
      RpcMethod<?, ?> method, ShardCommand.Builder request) {
    return write(
        method,
        request,
        group.hasBacklog() ? Priority.CONTROL : method.priority(),
        CommandOrigin.NONE);
  }

  private CompletableFuture<MessageLite> write(
      RpcMethod<?, ?> method,
      ShardCommand.Builder request,
      Priority priority,
      CommandOrigin origin) {
    return group
        .proposeCommand(encodeCommand(method, request), priority, origin)
        .thenCompose(result -> result);
  }

  /**
   * Writes {@code conversion}. If a replica has no space for its staged pages, abandons the staged
   * copy.
   */
  CompletableFuture<MessageLite> writeConversion(PackedConversion conversion) {
    RpcMethod<?, ?> method = StoreMethods.CONVERT_RECORDS;
    if (!conversion.hasStaging()) {
      group.checkBackfillSpace();
    }
    if (!AttachedPages.hasStagedPages(conversion)) {
      return write(method, ShardCommands.wrapPackedRequest(conversion), CommandOrigin.NONE);
    }
    long attachmentId = environment.nextRandomLong() | 1;
    AttachedPages pages = AttachedPages.detachPages(conversion, attachmentId);
    return group
        .proposeWithAttachment(
            encodeCommand(method, ShardCommands.wrapPackedRequest(pages.command())),
            attachmentId,
            pages.data(),
            AttachedPages.estimateRemainingBytes(conversion.getStaging(), pages.data().size()))
        .exceptionally(
            error -> {
              PhasegateException failure = PhasegateException.from(error);
              if (failure.getCode() != ErrorCode.LIMIT_EXCEEDED) {
                throw failure;
              }
              LOGGER.warn(
                  "Abandoning a staged copy of format={}: {}",
                  conversion.getFormat(),
                  failure.getMessage());
              PackedConversion.Builder abandonment = conversion.toBuilder();
              abandonment.getStagingBuilder().clearRanges().setLacksDiskSpace(true);
              return writeConversion(abandonment.build());
            })
        .thenCompose(result -> result);
  }

  private ByteString encodeCommand(RpcMethod<?, ?> method, ShardCommand.Builder request) {
    return ShardCommands.encodeCommand(
        method.id(), request.setMonotonicTime(clocks.readTime()), environment.getWallClockMillis());
  }

  /** Returns true only if the header's epoch is below the fence. This replica's fence may lag. */
  boolean isStale(RequestHeader header) {
    return header.getEpoch() < stateMachine.getFenceEpoch();
  }

  private static <T> T callStorage(Supplier<T> call) {
    try {
      return call.get();
    } catch (UncheckedIOException e) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE, "the replica's storage failed: " + e.getMessage());
    }
  }
}
