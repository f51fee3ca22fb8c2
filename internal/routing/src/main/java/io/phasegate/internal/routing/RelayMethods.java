package io.phasegate.internal.routing;

import com.google.protobuf.MessageLite;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.protocol.ForwardRequest;
import io.phasegate.internal.protocol.LinkEvidence;
import io.phasegate.internal.protocol.RelayCheckRequest;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.Empty;
import io.phasegate.rpc.Role;
import java.util.List;
import java.util.Set;

/**
 * The RPC methods of a relay, one for each admission class. A relay does not know the types that it
 * forwards, so it holds a message as the unknown fields of an {@link Empty}.
 */
public final class RelayMethods {
  public static final RpcMethod<ForwardRequest, Empty> FORWARD_CONTROL =
      createMethod(600, "relay.forwardControl", Priority.CONTROL);
  public static final RpcMethod<ForwardRequest, Empty> FORWARD_FOREGROUND =
      createMethod(601, "relay.forwardForeground", Priority.FOREGROUND);
  public static final RpcMethod<ForwardRequest, Empty> FORWARD_BACKGROUND =
      createMethod(602, "relay.forwardBackground", Priority.BACKGROUND);

  public static final RpcMethod<RelayCheckRequest, LinkEvidence> CHECK_LINKS =
      new RpcMethod<>(
          660,
          "relay.checkLinks",
          RelayCheckRequest.parser(),
          LinkEvidence.parser(),
          Priority.CONTROL,
          Set.of(Role.APPLICATION));

  /** That of {@code queue.awaitMessages}, which a healthy node holds for up to 10 s. */
  public static final int LONG_POLL_METHOD_ID = 503;

  private RelayMethods() {}

  private static RpcMethod<ForwardRequest, Empty> createMethod(
      int id, String name, Priority priority) {
    return new RpcMethod<>(
        id, name, ForwardRequest.parser(), Empty.parser(), priority, Set.of(Role.APPLICATION));
  }

  /** Returns the method that forwards {@code method} and parses its response. */
  public static <R extends MessageLite> RpcMethod<ForwardRequest, R> wrapMethod(
      RpcMethod<?, R> method) {
    RpcMethod<ForwardRequest, Empty> forward =
        switch (method.priority()) {
          case CONTROL -> FORWARD_CONTROL;
          case FOREGROUND -> FORWARD_FOREGROUND;
          case BACKGROUND -> FORWARD_BACKGROUND;
        };
    return new RpcMethod<>(
        forward.id(),
        method.name(),
        forward.requestParser(),
        method.responseParser(),
        forward.priority(),
        forward.allowedRoles());
  }

  /** Returns the {@code node_ids_hash} of a group with {@code nodes}. */
  public static int hashNodeIds(List<NodeConfig> nodes) {
    return nodes.stream().map(NodeConfig::id).toList().hashCode();
  }
}
