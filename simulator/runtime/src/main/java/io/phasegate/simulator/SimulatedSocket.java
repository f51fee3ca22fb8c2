package io.phasegate.simulator;

import com.google.protobuf.BytesValue;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.runtime.Cancellable;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.LeaderForwardRequest;
import io.phasegate.rpc.Peer;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.RpcHandlers;
import io.phasegate.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One end of a connection. The first message that arrives establishes the connection. */
final class SimulatedSocket implements Peer {
  private final SimulatedNetwork network;
  private final SimulatedProcess process;
  private final Address remoteAddress;
  private final RpcHandlers handlers;
  private final Map<Long, CompletableFuture<?>> pendingCalls = new TreeMap<>();
  private final CompletableFuture<Empty> closeNotification = new CompletableFuture<>();
  private @Nullable SimulatedSocket remoteSocket;
  private long callCount;
  private boolean closed;
  private boolean closedByRemoteProcess;

  SimulatedSocket(
      SimulatedNetwork network,
      SimulatedProcess process,
      Address remoteAddress,
      RpcHandlers handlers) {
    this.network = network;
    this.process = process;
    this.remoteAddress = remoteAddress;
    this.handlers = handlers;
  }

  boolean isClosed() {
    return closed;
  }

  boolean wasEstablished() {
    return remoteSocket != null;
  }

  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      RpcMethod<Q, R> method, Q request, Duration timeout) {
    CompletableFuture<R> result = new CompletableFuture<>();
    long callId = callCount++;
    pendingCalls.put(callId, result);
    Cancellable timer =
        process.schedule(
            timeout,
            () ->
                result.completeExceptionally(
                    PhasegateException.createUnknownOutcome(
                        ErrorCode.TIMEOUT,
                        "method="
                            + method.name()
                            + " got no response from address="
                            + remoteAddress)));
    result.whenComplete(
        (response, error) -> {
          pendingCalls.remove(callId);
          timer.cancel();
        });
    transmitMessage(
        server ->
            server
                .invokeHandler(method, request)
                .whenComplete(
                    (response, error) ->
                        server.transmitMessage(
                            client -> {
                              if (error == null) {
                                deliverResponse(method, result, response);
                              } else {
                                result.completeExceptionally(PhasegateException.from(error));
                              }
                            })));
    return result;
  }

  @Override
  public <Q extends MessageLite> void send(RpcMethod<Q, ?> method, Q message) {
    transmitMessage(receiver -> receiver.invokeHandler(method, message));
  }

  private CompletableFuture<? extends MessageLite> invokeHandler(
      RpcMethod<?, ?> method, MessageLite request) {
    try {
      CompletableFuture<? extends MessageLite> response =
          deliverRequest(handlers.getAuthorizedBinding(method.id(), this), request);
      reportDelivery(method, request, response);
      if (request instanceof LeaderForwardRequest forward
          && !forward.getTargetNodeId().equals(process.getHost())) {
        reportForwardedCall(forward, response);
      }
      return response;
    } catch (PhasegateException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Messages are immutable, so one that has the receiver's type is not serialized. */
  @SuppressWarnings("unchecked")
  private <Q extends MessageLite> CompletableFuture<? extends MessageLite> deliverRequest(
      RpcHandlers.Binding<Q, ?> binding, MessageLite request) {
    return request.getParserForType().equals(binding.method().requestParser())
        ? binding.handleRequest(this, (Q) request)
        : binding.invokeHandler(this, request.toByteString().newCodedInput());
  }

  @SuppressWarnings("unchecked")
  private static <R extends MessageLite> void deliverResponse(
      RpcMethod<?, R> method, CompletableFuture<R> call, MessageLite response) {
    if (response.getParserForType().equals(method.responseParser())) {
      call.complete((R) response);
    } else {
      method.completeCall(call, response.toByteString().newCodedInput());
    }
  }

  private void reportDelivery(
      RpcMethod<?, ?> method,
      MessageLite request,
      CompletableFuture<? extends MessageLite> response) {
    network.reportDelivery(
        new DeliveredCall(
            Objects.requireNonNull(remoteSocket).process, process, method, request, response));
  }

  /** Reports the wrapped call at its first hop, where the sender is the original caller. */
  private void reportForwardedCall(
      LeaderForwardRequest forward, CompletableFuture<? extends MessageLite> response) {
    RpcMethod<?, ?> method = handlers.getAuthorizedBinding(forward.getMethodId(), this).method();
    try {
      reportDelivery(
          method,
          method.requestParser().parseFrom(forward.getRequest()),
          response.thenCompose(body -> method.parseResponse(((BytesValue) body).getValue())));
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError("malformed forwarded request of method=" + method.name(), e);
    }
  }

  private void transmitMessage(Consumer<SimulatedSocket> delivery) {
    if (closed) {
      return;
    }
    if (network.isRejected(process.getHost(), remoteAddress.host())) {
      markClosed(true);
      return;
    }
    network.transmitMessage(
        process.getHost(),
        remoteAddress.host(),
        () -> {
          SimulatedSocket receiver = connectToListener();
          if (receiver == null || receiver.closed) {
            network.transmitSignal(
                remoteAddress.host(), process.getHost(), () -> markClosed(wasEstablished()));
          } else {
            receiver.process.runTask(
                () -> {
                  if (!receiver.closeNotification.isDone()) {
                    delivery.accept(receiver);
                  }
                });
          }
        });
  }

  private @Nullable SimulatedSocket connectToListener() {
    SimulatedListener listener =
        remoteSocket == null && !closed ? network.findListener(remoteAddress) : null;
    if (listener != null) {
      remoteSocket = listener.acceptConnection(process.getHost());
      remoteSocket.remoteSocket = this;
    }
    return remoteSocket;
  }

  void close() {
    SimulatedSocket receiver = remoteSocket;
    if (!closed && receiver != null) {
      network.transmitSignal(
          process.getHost(),
          remoteAddress.host(),
          () -> {
            receiver.closedByRemoteProcess |= !receiver.closed;
            receiver.markClosed(true);
          });
    }
    markClosed(true);
  }

  private void markClosed(boolean outcomeUnknown) {
    if (closed) {
      return;
    }
    closed = true;
    process.schedule(
        Duration.ZERO,
        () -> {
          PhasegateException failure =
              new PhasegateException(
                  ErrorCode.UNAVAILABLE, "no connection to address=" + remoteAddress);
          List.copyOf(pendingCalls.values())
              .forEach(
                  call ->
                      call.completeExceptionally(
                          outcomeUnknown ? failure.withUnknownOutcome() : failure));
          closeNotification.complete(Empty.getDefaultInstance());
        });
  }

  @Override
  public boolean hasRole(Role role) {
    return true;
  }

  @Override
  public void addCloseListener(Runnable listener) {
    closeNotification.thenRun(() -> process.schedule(Duration.ZERO, listener));
  }

  @Override
  public boolean isClosedByRemoteProcess() {
    return closedByRemoteProcess;
  }
}
