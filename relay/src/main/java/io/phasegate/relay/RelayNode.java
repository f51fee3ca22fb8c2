package io.phasegate.relay;

import com.google.protobuf.InvalidProtocolBufferException;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.RelayConfig;
import io.phasegate.membership.LinkKeepalive;
import io.phasegate.membership.SessionMethods;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.ForwardRequest;
import io.phasegate.rpc.NodeContext;
import io.phasegate.rpc.NodeService;
import io.phasegate.rpc.RpcChannel;
import io.phasegate.rpc.RpcMethod;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Forwards the calls of applications to the store nodes of its group. It has no state, never
 * repeats a call, and is not a member of the fleet.
 *
 * <p>Its transport must connect with the application certificate. A node then grants a forwarded
 * call exactly what it grants a direct one.
 */
public final class RelayNode implements NodeService {
  private static final int MAX_METHOD_ID = 0xFFFF;

  private final Map<String, RpcChannel> channelsByAddress = new LinkedHashMap<>();
  private final LinkKeepalive keepalive;

  private RelayNode(NodeContext context) {
    RelayConfig relay = context.cluster().relay();
    int group = relay.nodes().indexOf(context.node()) % relay.groupCount();
    for (Address address : context.cluster().listRelayedAddresses(group)) {
      channelsByAddress.put(address.toString(), context.transport().openChannel(address));
    }
    keepalive = LinkKeepalive.start(context.environment(), channelsByAddress.values());
  }

  public static RelayNode start(NodeContext context) {
    RelayNode node = new RelayNode(context);
    for (RpcMethod<ForwardRequest, Empty> method :
        List.of(
            RelayMethods.FORWARD_CONTROL,
            RelayMethods.FORWARD_FOREGROUND,
            RelayMethods.FORWARD_BACKGROUND)) {
      context.handlers().register(method, (peer, request) -> node.forwardCall(method, request));
    }
    context.handlers().registerOneWay(SessionMethods.CHECK_PEER, (peer, request) -> {});
    return node;
  }

  private CompletableFuture<Empty> forwardCall(RpcMethod<?, ?> forward, ForwardRequest request) {
    RpcChannel channel = channelsByAddress.get(request.getAddress());
    if (channel == null) {
      // Retryable, because cluster files differ while the replacement of a node is rolled out.
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "address=" + request.getAddress() + " is not a store node of this relay's group");
    }
    if (request.getMethodId() < 1 || request.getMethodId() > MAX_METHOD_ID) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "methodId=" + request.getMethodId() + " must be from 1 to " + MAX_METHOD_ID);
    }
    return channel.call(
        new RpcMethod<>(
            request.getMethodId(),
            forward.name(),
            Empty.parser(),
            Empty.parser(),
            forward.priority(),
            forward.allowedRoles()),
        parseRequest(request),
        Duration.ofMillis(request.getTimeoutMillis()));
  }

  private static Empty parseRequest(ForwardRequest request) {
    try {
      return Empty.parseFrom(request.getRequest());
    } catch (InvalidProtocolBufferException e) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "malformed request for methodId=" + request.getMethodId() + ": " + e.getMessage());
    }
  }

  @Override
  public Optional<String> findUnreadyReason() {
    return Optional.empty();
  }

  @Override
  public void close() {
    keepalive.close();
    channelsByAddress.values().forEach(RpcChannel::close);
  }
}
