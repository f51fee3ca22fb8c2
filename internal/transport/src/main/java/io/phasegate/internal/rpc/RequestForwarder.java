package io.phasegate.internal.rpc;

import com.google.protobuf.BytesValue;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.protocol.GetPlacementRequest;
import io.phasegate.internal.protocol.LeaderForwardRequest;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.Role;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Serves both hops of a request from a client that reaches a follower but not its leader.
 * Thread-safe.
 */
public final class RequestForwarder implements AutoCloseable {
  private final String nodeId;
  private final Role storeRole;
  private final Supplier<List<NodeConfig>> targets;
  private final RpcHandlers handlers;
  private final ChannelPool channels;

  private RequestForwarder(NodeContext context, StoreKind kind) {
    this.nodeId = context.node().id();
    this.storeRole = context.getRole();
    this.targets =
        context
            .transport()
            .getPlacement()
            .deriveFromNodes(entries -> entries.listNodes(kind, context.cluster().getStore(kind)));
    this.handlers = context.handlers();
    this.channels = new ChannelPool(context.transport());
  }

  /** Registers the methods with which clients find a way to the nodes of store {@code kind}. */
  public static RequestForwarder start(NodeContext context, StoreKind kind) {
    RequestForwarder forwarder = new RequestForwarder(context, kind);
    Function<GetPlacementRequest, PlacementMap> responder =
        PlacementMethods.createResponder(context);
    context
        .handlers()
        .register(
            PlacementMethods.GET,
            (peer, request) -> CompletableFuture.completedFuture(responder.apply(request)));
    context.handlers().register(LeaderMethods.FORWARD, forwarder::forwardRequest);
    context.handlers().register(LeaderMethods.FORWARD_BACKGROUND, forwarder::forwardRequest);
    return forwarder;
  }

  private CompletableFuture<BytesValue> forwardRequest(Peer peer, LeaderForwardRequest request) {
    // The first hop has checked the client of a request that a node of this store forwards.
    RpcHandlers.Binding<?, ?> binding =
        peer.hasRole(storeRole)
            ? handlers.getBinding(request.getMethodId())
            : handlers.getAuthorizedBinding(request.getMethodId(), peer);
    if (!LeaderMethods.isForwardable(binding.method())) {
      throw new PhasegateException(
          ErrorCode.PERMISSION_DENIED,
          "method=" + binding.method().name() + " cannot be forwarded");
    }
    if (request.getTargetNodeId().equals(nodeId)) {
      return binding
          .invokeHandler(peer, MessageBody.copyFrom(request.getRequest()))
          .thenApply(response -> BytesValue.of(response.toByteString()));
    }
    return channels
        .getChannel(getTarget(request.getTargetNodeId()).address())
        .call(
            LeaderMethods.getForwardMethod(binding.method()),
            request,
            Duration.ofMillis(Integer.toUnsignedLong(request.getTimeoutMillis())));
  }

  private NodeConfig getTarget(String targetNodeId) {
    return targets.get().stream()
        .filter(target -> target.id().equals(targetNodeId))
        .findFirst()
        .orElseThrow(
            () ->
                new PhasegateException(
                    // Retryable, because the client's placement can be older or newer than this
                    // node's.
                    ErrorCode.UNAVAILABLE,
                    "targetNodeId=" + targetNodeId + " is not in the store of node=" + nodeId));
  }

  @Override
  public void close() {
    channels.close();
  }
}
