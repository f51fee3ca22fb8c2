package io.phasegate.internal.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.Role;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * The methods that an endpoint serves. Thread-safe. Handlers run on an I/O thread, or on a
 * background thread for {@link Priority#BACKGROUND}, and must not block. A handler refuses a
 * request by throwing a {@code PhasegateException} or failing its future.
 */
public final class RpcHandlers {
  private final Map<Integer, Binding<?, ?>> bindings = new ConcurrentHashMap<>();
  private final Map<Integer, Binding<?, ?>> fallbackBindings = new ConcurrentHashMap<>();
  private final Set<Integer> readMethodIds = ConcurrentHashMap.newKeySet();

  /** Serves calls of {@code method}. */
  public <Q extends MessageLite, R extends MessageLite> void register(
      RpcMethod<Q, R> method, BiFunction<Peer, Q, CompletableFuture<R>> handler) {
    Binding<?, ?> existing = bindings.putIfAbsent(method.id(), new Binding<>(method, handler));
    if (existing != null) {
      throw new IllegalStateException(
          "methodId="
              + method.id()
              + " of "
              + method.name()
              + " is already registered for "
              + existing.method().name());
    }
  }

  /**
   * Serves calls of a {@code method} that changes no data, so that dropping its response is a
   * refusal.
   */
  public <Q extends MessageLite, R extends MessageLite> void registerRead(
      RpcMethod<Q, R> method, BiFunction<Peer, Q, CompletableFuture<R>> handler) {
    readMethodIds.add(method.id());
    register(method, handler);
  }

  /** Serves calls of {@code method} whenever it has no other handler. */
  public <Q extends MessageLite, R extends MessageLite> void registerFallback(
      RpcMethod<Q, R> method, BiFunction<Peer, Q, CompletableFuture<R>> handler) {
    fallbackBindings.put(method.id(), new Binding<>(method, handler));
  }

  /** Returns an action that unregisters every method that is registered after this call. */
  public Runnable createCheckpoint() {
    Set<Integer> methodIds = Set.copyOf(bindings.keySet());
    return () -> bindings.keySet().retainAll(methodIds);
  }

  public boolean isReadMethod(int methodId) {
    return readMethodIds.contains(methodId);
  }

  /** Serves messages of {@code method} that have no response. */
  public <Q extends MessageLite> void registerOneWay(
      RpcMethod<Q, Empty> method, BiConsumer<Peer, Q> handler) {
    CompletableFuture<Empty> completed =
        CompletableFuture.completedFuture(Empty.getDefaultInstance());
    register(
        method,
        (peer, message) -> {
          handler.accept(peer, message);
          return completed;
        });
  }

  /**
   * If {@code method} is registered, calls {@code startListener} before each later request, and
   * runs its result when that request has succeeded.
   */
  public void observeRequests(RpcMethod<?, ?> method, Supplier<Runnable> startListener) {
    bindings.computeIfPresent(method.id(), (id, binding) -> addListener(binding, startListener));
  }

  private static <Q extends MessageLite, R extends MessageLite> Binding<Q, R> addListener(
      Binding<Q, R> binding, Supplier<Runnable> startListener) {
    return new Binding<>(
        binding.method(),
        (peer, request) -> {
          Runnable successListener = startListener.get();
          CompletableFuture<R> response = binding.handleRequest(peer, request);
          response.thenRun(successListener);
          return response;
        });
  }

  Binding<?, ?> getBinding(int methodId) {
    Binding<?, ?> binding = bindings.get(methodId);
    if (binding == null) {
      binding = fallbackBindings.get(methodId);
    }
    if (binding == null) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "methodId=" + methodId + " is not served at this address");
    }
    return binding;
  }

  /**
   * Returns the binding of {@code methodId}, or throws if none exists or {@code peer} may not call
   * it.
   */
  public Binding<?, ?> getAuthorizedBinding(int methodId, Peer peer) {
    Binding<?, ?> binding = getBinding(methodId);
    for (Role role : binding.method().allowedRoles()) {
      if (peer.hasRole(role)) {
        return binding;
      }
    }
    throw new PhasegateException(
        ErrorCode.PERMISSION_DENIED,
        "method="
            + binding.method().name()
            + " requires a certificate with one of roles="
            + new TreeSet<>(binding.method().allowedRoles()));
  }

  /** A method with its handler, for use by transports. */
  public record Binding<Q extends MessageLite, R extends MessageLite>(
      RpcMethod<Q, R> method, BiFunction<Peer, Q, CompletableFuture<R>> handler) {
    /** Parses {@code body} and runs the handler. Every error is reported through the future. */
    public CompletableFuture<R> invokeHandler(Peer peer, MessageBody body) {
      try {
        return handleRequest(peer, body.parseMessage(method.requestParser()));
      } catch (InvalidProtocolBufferException e) {
        return CompletableFuture.failedFuture(
            new PhasegateException(
                ErrorCode.INVALID_ARGUMENT,
                "malformed request for method=" + method.name() + ": " + e.getMessage()));
      }
    }

    /** Runs the handler. Every error is reported through the future. */
    public CompletableFuture<R> handleRequest(Peer peer, Q request) {
      try {
        return handler.apply(peer, request);
      } catch (RuntimeException e) {
        return CompletableFuture.failedFuture(e);
      }
    }
  }
}
