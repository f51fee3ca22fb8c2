package io.phasegate.internal.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.Role;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A remote operation with request type {@code Q} and response type {@code R}.
 *
 * @param id the value on the wire, from 1 to 65535, never reused for another operation
 * @param allowedRoles the roles that may call it
 * @param bypassesRelays whether callers connect to the node itself, even in a cluster with relays
 */
public record RpcMethod<Q extends MessageLite, R extends MessageLite>(
    int id,
    String name,
    Parser<Q> requestParser,
    Parser<R> responseParser,
    Priority priority,
    Set<Role> allowedRoles,
    boolean bypassesRelays) {

  public RpcMethod(
      int id,
      String name,
      Parser<Q> requestParser,
      Parser<R> responseParser,
      Priority priority,
      Set<Role> allowedRoles) {
    this(
        id,
        name,
        requestParser,
        responseParser,
        priority,
        allowedRoles,
        /* bypassesRelays= */ false);
  }

  /** Marks a method that moves many bytes between few processes, which would saturate a relay. */
  public RpcMethod<Q, R> withRelayBypass() {
    return new RpcMethod<>(
        id,
        name,
        requestParser,
        responseParser,
        priority,
        allowedRoles,
        /* bypassesRelays= */ true);
  }

  /** Returns a future that holds the response in {@code body}, or has failed if it is malformed. */
  public CompletableFuture<R> parseResponse(ByteString body) {
    CompletableFuture<R> response = new CompletableFuture<>();
    completeCall(response, MessageBody.copyFrom(body));
    return response;
  }

  /** Completes {@code call} with the response in {@code body}, for use by transports. */
  public void completeCall(CompletableFuture<R> call, MessageBody body) {
    try {
      call.complete(body.parseMessage(responseParser));
    } catch (InvalidProtocolBufferException e) {
      call.completeExceptionally(
          PhasegateException.createUnknownOutcome(
              ErrorCode.INTERNAL, "malformed response to method=" + name + ": " + e.getMessage()));
    }
  }
}
