package io.phasegate.internal.membership;

import io.phasegate.core.store.QueueStore;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.AwaitMessagesRequest;
import io.phasegate.protocol.AwaitMessagesResponse;
import io.phasegate.rpc.Role;
import java.util.Set;

/** The RPC methods by which the coordinator's leader watches a store for the applications. */
public final class WatchMethods {
  /** Calls {@link QueueStore#awaitMessages} of the leader's queue store. */
  public static final RpcMethod<AwaitMessagesRequest, AwaitMessagesResponse> AWAIT_MESSAGES =
      new RpcMethod<>(
          240,
          "watch.awaitMessages",
          AwaitMessagesRequest.parser(),
          AwaitMessagesResponse.parser(),
          Priority.FOREGROUND,
          Set.of(Role.APPLICATION));

  private WatchMethods() {}
}
