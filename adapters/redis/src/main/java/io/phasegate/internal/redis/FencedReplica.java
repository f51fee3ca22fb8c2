package io.phasegate.internal.redis;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.ReplicaStart;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RequestHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Runs operations on one server under its fence. The fence rules are evaluated here against a copy
 * of the fence, and the server runs the operation only if that copy is current. Thread-safe.
 */
final class FencedReplica {
  private static final int MAX_ATTEMPT_COUNT = 8;

  private final ServerConnection connection;
  private volatile FleetState knownFence = FleetState.getDefaultInstance();

  FencedReplica(ServerConnection connection) {
    this.connection = connection;
  }

  /** Runs {@code call} under a fence for which {@code fenceCheck} does not throw. */
  CompletableFuture<FunctionReply> runOperation(
      FunctionCall call, Consumer<FleetState> fenceCheck) {
    FleetState fence = knownFence;
    try {
      return runAttempt(call, fenceCheck, fence, 1);
    } catch (PhasegateException e) {
      // Only the server's current fence can justify a refusal.
      return readFence().thenCompose(current -> runAttempt(call, fenceCheck, current, 1));
    }
  }

  CompletableFuture<FunctionReply> runOperation(FencedCall call) {
    return runOperation(call.call(), call.fenceCheck());
  }

  /** Runs {@code call}, which depends on no fence. */
  CompletableFuture<FunctionReply> runUnfenced(FunctionCall call) {
    return connection.callFunction(call, knownFence);
  }

  /** Runs {@code call}, followed by {@code envelope}, under a fence that permits that write. */
  CompletableFuture<FunctionReply> storeEnvelope(
      FunctionCall call, RequestHeader header, String format, Envelope envelope) {
    return runOperation(FencedCall.createWrite(call, header, format, envelope));
  }

  /** Runs {@code calls} in few script calls, and returns the outcome of each. */
  List<CompletableFuture<FunctionReply>> runOperations(List<FencedCall> calls) {
    List<CompletableFuture<FunctionReply>> replies = new ArrayList<>(calls.size());
    for (int start = 0; start < calls.size(); start += CacheStore.MAX_COMMAND_COUNT) {
      replies.addAll(
          runBatch(
              calls.subList(start, Math.min(calls.size(), start + CacheStore.MAX_COMMAND_COUNT))));
    }
    return replies;
  }

  /** If the fence or a full server refuses the batch, each call runs by itself. */
  private List<CompletableFuture<FunctionReply>> runBatch(List<FencedCall> calls) {
    FleetState fence = knownFence;
    if (calls.size() == 1 || !calls.stream().allMatch(call -> call.isPermitted(fence))) {
      return calls.stream().map(this::runOperation).toList();
    }
    CompletableFuture<List<FunctionReply>> batchReplies =
        connection
            .callFunction(
                FunctionCall.createBatch(calls.stream().map(FencedCall::call).toList()), fence)
            .thenApply(this::readBatchReplies)
            .exceptionally(
                error -> {
                  PhasegateException failure = PhasegateException.from(error);
                  if (failure.getCode() != ErrorCode.OVERLOADED) {
                    throw failure;
                  }
                  return List.of();
                });
    return IntStream.range(0, calls.size())
        .mapToObj(
            index ->
                batchReplies.thenCompose(
                    replies ->
                        replies.isEmpty()
                            ? runOperation(calls.get(index))
                            : CompletableFuture.completedFuture(replies.get(index))))
        .toList();
  }

  /** Returns no replies if the server has another fence, or runs only single invalidations. */
  private List<FunctionReply> readBatchReplies(FunctionReply reply) {
    String status = reply.readText();
    if (status.equals("UNINSTALLED")) {
      return List.of();
    }
    if (!checkStatus(status).equals("DONE")) {
      adoptFence(reply);
      return List.of();
    }
    List<FunctionReply> replies = new ArrayList<>();
    for (FunctionReply elements = reply.readArray(); elements.hasRemaining(); ) {
      replies.add(elements.readArray());
    }
    return replies;
  }

  private CompletableFuture<FunctionReply> runAttempt(
      FunctionCall call, Consumer<FleetState> fenceCheck, FleetState fence, int attemptCount) {
    fenceCheck.accept(fence);
    if (attemptCount > MAX_ATTEMPT_COUNT) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "the fence of cache server="
              + connection.getAddress()
              + " changed during each of "
              + MAX_ATTEMPT_COUNT
              + " attempts");
    }
    return connection
        .callFunction(call, fence)
        .thenCompose(
            reply ->
                readStatus(reply).equals("DONE")
                    ? CompletableFuture.completedFuture(reply.readArray())
                    : runAttempt(call, fenceCheck, adoptFence(reply), attemptCount + 1));
  }

  /** Raises the fence, unless the server belongs to another cluster. */
  CompletableFuture<ReplicaState> raiseFence(FleetState state) {
    return connection
        .callFunction(createFenceCall(state), state)
        .thenApply(
            reply -> {
              readStatus(reply);
              ReplicaState result = readState(reply);
              ClusterIdentities.checkStore(result.fence(), state.getCluster().getId());
              return result;
            });
  }

  CompletableFuture<ReplicaState> loadState() {
    return raiseFence(FleetState.getDefaultInstance());
  }

  CompletableFuture<FleetState> readFence() {
    return loadState().thenApply(ReplicaState::fence);
  }

  /** Like {@link #readFence}, with an empty state for a server that has no fence. */
  CompletableFuture<FleetState> findFence() {
    return findState()
        .thenApply(state -> state.map(ReplicaState::fence).orElse(FleetState.getDefaultInstance()));
  }

  /** Like {@link #loadState}, and empty for a server that has no fence. */
  CompletableFuture<Optional<ReplicaState>> findState() {
    FleetState noFence = FleetState.getDefaultInstance();
    return connection
        .callFunction(createFenceCall(noFence), noFence)
        .thenApply(
            reply ->
                reply.readText().equals("UNFENCED")
                    ? Optional.empty()
                    : Optional.of(readState(reply)));
  }

  /**
   * Implements {@code CacheStore.restoreFence}, with {@code incarnation} for the new tokens.
   *
   * @param copyCheck tells whether the server must refuse the keys that it has yet to copy
   */
  CompletableFuture<ReplicaState> restoreFence(
      Supplier<CompletableFuture<ReplicaStart>> fenceReader,
      Supplier<CompletableFuture<Boolean>> copyCheck,
      long incarnation) {
    // Both calls use one session, because a restart from a snapshot can restore a used token.
    CompletableFuture<ServerConnection.Session> session = connection.getSession();
    return connection
        .callFunction(
            session,
            new FunctionCall("begin_installation").addIdentifier(incarnation),
            FleetState.getDefaultInstance())
        .thenCompose(
            reply -> {
              if (!reply.readText().equals("UNFENCED")) {
                return CompletableFuture.completedFuture(readState(reply));
              }
              long installationToken = reply.readIdentifier();
              return fenceReader
                  .get()
                  .thenCombine(
                      copyCheck.get(),
                      (start, awaitsCopies) ->
                          connection.callFunction(
                              session,
                              createFenceCall(start.fence())
                                  .addIdentifier(installationToken)
                                  .addIdentifier(incarnation)
                                  .addIdentifier(start.startNumber())
                                  .addFlag(awaitsCopies),
                              start.fence()))
                  .thenCompose(Function.identity())
                  .thenApply(
                      restored -> {
                        readStatus(restored);
                        return readState(restored);
                      });
            });
  }

  /** Returns the fence of the server's latest reply that carried one. */
  FleetState getKnownFence() {
    return knownFence;
  }

  Address getAddress() {
    return connection.getAddress();
  }

  /**
   * Throws unless the server has dropped the entries that it held before the cache was reconfigured
   * to {@code generation}.
   */
  void checkGeneration(FleetState fence, long generation) {
    if (fence.getCacheReplicaMap().getGeneration() < generation) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "cache server=%s has not yet received the fence of generation=%d"
              .formatted(getAddress(), generation));
    }
  }

  private static FunctionCall createFenceCall(FleetState state) {
    return new FunctionCall("raise_fence")
        .addMessage(state)
        .addNumber(state.getCacheReplicaMap().getGeneration());
  }

  private ReplicaState readState(FunctionReply reply) {
    return new ReplicaState(
        adoptFence(reply),
        reply.readFlag(),
        reply.readIdentifier(),
        reply.readIdentifier(),
        reply.readNumber());
  }

  private String readStatus(FunctionReply reply) {
    return checkStatus(reply.readText());
  }

  private String checkStatus(String status) {
    if (status.equals("UNFENCED")) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "cache server="
              + connection.getAddress()
              + " has not yet received its fence from the coordinator");
    }
    return status;
  }

  private FleetState adoptFence(FunctionReply reply) {
    FleetState fence = reply.readMessage(FleetState.parser());
    // A repair writes with this fence's epoch, which the session has not adopted.
    ClusterVersions.checkStoredFence(fence);
    knownFence = fence;
    return fence;
  }
}
