package io.phasegate.internal.rpc;

import com.google.protobuf.BytesValue;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.protocol.LeaderForwardRequest;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.Role;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Serves both hops of a request from a client that reaches a follower but not its leader.
 * Thread-safe.
 */
public final class RequestForwarder implements AutoCloseable {
  private final String nodeId;
  private final List<NodeConfig> targets;
  private final RpcHandlers handlers;
  private final ChannelPool channels;

  private RequestForwarder(NodeContext context, List<NodeConfig> targets) {
    this.nodeId = context.node().id();
    this.targets = targets;
    this.handlers = context.handlers();
    this.channels = new ChannelPool(context.transport());
  }

  /** Registers the forwarding methods. {@code targets} must serve the same methods as this node. */
  public static RequestForwarder start(NodeContext context, List<NodeConfig> targets) {
    RequestForwarder forwarder = new RequestForwarder(context, targets);
    context.handlers().register(LeaderMethods.FORWARD, forwarder::forwardRequest);
    context.handlers().register(LeaderMethods.FORWARD_BACKGROUND, forwarder::forwardRequest);
    return forwarder;
  }

  private CompletableFuture<BytesValue> forwardRequest(Peer peer, LeaderForwardRequest request) {
    RpcHandlers.Binding<?, ?> binding =
        peer.hasRole(Role.NODE)
            ? handlers.getBinding(request.getMethodId())
            : handlers.getAuthorizedBinding(request.getMethodId(), peer);
    if (!LeaderMethods.isForwardable(binding.method())) {
      throw new PhasegateException(
          ErrorCode.PERMISSION_DENIED,
          "method=" + binding.method().name() + " cannot be forwarded");
    }
    if (request.getTargetNodeId().equals(nodeId)) {
      return binding
          .invokeHandler(peer, request.getRequest().newCodedInput())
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
    return targets.stream()
        .filter(target -> target.id().equals(targetNodeId))
        .findFirst()
        .orElseThrow(
            () ->
                new PhasegateException(
                    ErrorCode.INVALID_ARGUMENT,
                    "targetNodeId=" + targetNodeId + " is not in the store of node=" + nodeId));
  }

  @Override
  public void close() {
    channels.close();
  }
}
