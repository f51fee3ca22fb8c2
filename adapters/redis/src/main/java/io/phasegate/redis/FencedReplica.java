package io.phasegate.redis;

import io.phasegate.core.Limits;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.FenceRules;
import io.phasegate.core.store.ReplicaStart;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RequestHeader;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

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

  /** Runs {@code call}, which depends on no fence. */
  CompletableFuture<FunctionReply> runUnfenced(FunctionCall call) {
    return connection.callFunction(call, knownFence.getEpoch());
  }

  /** Runs {@code call}, followed by {@code envelope}, under a fence that permits that write. */
  CompletableFuture<FunctionReply> storeEnvelope(
      FunctionCall call, RequestHeader header, String format, Envelope envelope) {
    return runOperation(
        call.addEnvelope(envelope),
        fence -> {
          FenceRules.checkWrite(fence, header, format, envelope.getVersion());
          Limits.checkEnvelope(envelope);
        });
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
        .callFunction(call, fence.getEpoch())
        .thenCompose(
            reply ->
                readStatus(reply).equals("DONE")
                    ? CompletableFuture.completedFuture(reply.readArray())
                    : runAttempt(call, fenceCheck, adoptFence(reply), attemptCount + 1));
  }

  /** Raises the fence, and completes with the resulting fence. */
  CompletableFuture<FleetState> raiseFence(FleetState state) {
    return connection
        .callFunction(createFenceCall(state), state.getEpoch())
        .thenApply(
            reply -> {
              readStatus(reply);
              return adoptFence(reply);
            });
  }

  CompletableFuture<FleetState> readFence() {
    return raiseFence(FleetState.getDefaultInstance());
  }

  /** Implements {@code CacheStore.restoreFence}, with {@code incarnation} for the new tokens. */
  CompletableFuture<?> restoreFence(
      Supplier<CompletableFuture<ReplicaStart>> fenceReader, long incarnation) {
    // Both calls use one session, so the fence is read after this server process started.
    CompletableFuture<ServerConnection.Session> session = connection.getSession();
    return connection
        .callFunction(session, createFenceCall(FleetState.getDefaultInstance()), 0)
        .thenCompose(
            reply -> {
              if (!reply.readText().equals("UNFENCED")) {
                return CompletableFuture.completedFuture(reply);
              }
              return fenceReader
                  .get()
                  .thenCompose(
                      start ->
                          connection.callFunction(
                              session,
                              createFenceCall(start.fence())
                                  .addIdentifier(incarnation)
                                  .addIdentifier(start.startNumber()),
                              start.fence().getEpoch()));
            });
  }

  private static FunctionCall createFenceCall(FleetState state) {
    return new FunctionCall("raise_fence").addMessage(state);
  }

  private String readStatus(FunctionReply reply) {
    String status = reply.readText();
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
    knownFence = fence;
    return fence;
  }
}
