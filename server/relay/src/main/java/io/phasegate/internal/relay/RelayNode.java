package io.phasegate.internal.relay;

import com.google.protobuf.InvalidProtocolBufferException;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.membership.LinkKeepalive;
import io.phasegate.internal.membership.SessionMethods;
import io.phasegate.internal.protocol.ForwardRequest;
import io.phasegate.internal.routing.RelayMethods;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.NodeService;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Forwards the calls of applications to the store nodes of its group, and to those of another group
 * whose relay has failed. It has no state, never repeats a call, and is not a member of the fleet.
 *
 * <p>Its transport must connect with the application certificate. A node then grants a forwarded
 * call exactly what it grants a direct one.
 */
public final class RelayNode implements NodeService {
  private static final int MAX_METHOD_ID = 0xFFFF;

  /**
   * Calls to a silent node must not fill the relay's admission limit, which would refuse the calls
   * to all other nodes as OVERLOADED.
   */
  static final int MAX_PENDING_CALLS_PER_NODE = 1024;

  /** For all nodes together. They take half of the relay's admission limit. */
  private static final int MAX_LONG_POLL_COUNT = 16_384;

  private final ChannelPool channels;
  private final Map<Address, RelayTarget> allTargets = new ConcurrentHashMap<>();
  private final Supplier<Map<String, RelayTarget>> targetsByAddress;
  private final RelayPlacement placement;
  private final LinkKeepalive keepalive;
  private final Semaphore longPollPermits = new Semaphore(MAX_LONG_POLL_COUNT);

  private RelayNode(NodeContext context) {
    channels = new ChannelPool(context.transport());
    targetsByAddress =
        channels.getPlacement().deriveFromNodes(entries -> createTargets(context, entries));
    placement = new RelayPlacement(context, channels);
    keepalive = LinkKeepalive.start(context.environment(), placement::listGroupChannels);
  }

  private Map<String, RelayTarget> createTargets(NodeContext context, PlacementEntries entries) {
    Map<String, RelayTarget> targets = new HashMap<>();
    for (Map.Entry<StoreKind, StoreConfig> store : context.cluster().stores().entrySet()) {
      for (NodeConfig node : entries.listNodes(store.getKey(), store.getValue())) {
        targets.put(
            node.address().toString(),
            allTargets.computeIfAbsent(
                node.address(),
                address ->
                    new RelayTarget(
                        context.environment(), store.getKey(), channels.getChannel(address))));
      }
    }
    return targets;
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
    RelayLinkService links = new RelayLinkService(context, node.channels, node.placement);
    context
        .handlers()
        .register(RelayMethods.CHECK_LINKS, (peer, request) -> links.checkLinks(request));
    node.placement.schedulePoll(/* pollCount= */ 0);
    return node;
  }

  private CompletableFuture<Empty> forwardCall(RpcMethod<?, ?> forward, ForwardRequest request) {
    RelayTarget target = targetsByAddress.get().get(request.getAddress());
    if (target == null) {
      // Retryable, because the application can learn of a node before the relay does.
      placement.searchCluster();
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "address=" + request.getAddress() + " is not a store node that this relay knows");
    }
    if (request.getMethodId() < 1 || request.getMethodId() > MAX_METHOD_ID) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "methodId=" + request.getMethodId() + " must be from 1 to " + MAX_METHOD_ID);
    }
    Empty message = parseRequest(request);
    Semaphore callPermits =
        request.getMethodId() == RelayMethods.LONG_POLL_METHOD_ID
            ? longPollPermits
            : target.getCallPermits(forward.priority());
    if (!callPermits.tryAcquire()) {
      throw new PhasegateException(
          target.selectRefusalCode(),
          "address="
              + request.getAddress()
              + " has not answered pendingCallCount="
              + (callPermits.equals(longPollPermits)
                  ? MAX_LONG_POLL_COUNT
                  : MAX_PENDING_CALLS_PER_NODE));
    }
    CompletableFuture<Empty> response =
        target.call(
            new RpcMethod<>(
                request.getMethodId(),
                forward.name(),
                Empty.parser(),
                Empty.parser(),
                forward.priority(),
                forward.allowedRoles()),
            message,
            Duration.ofMillis(request.getTimeoutMillis()));
    response.whenComplete((result, error) -> callPermits.release());
    return response;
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
    placement.close();
    keepalive.close();
    channels.close();
  }
}
