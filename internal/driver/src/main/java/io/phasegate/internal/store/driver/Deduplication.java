package io.phasegate.internal.store.driver;

import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.store.driver.protocol.DeduplicatedRequest;
import io.phasegate.internal.store.driver.protocol.DeduplicatedResponse;
import io.phasegate.internal.store.driver.protocol.HistoryPositionRequest;

/** The wire form of requests that a table or queue shard applies at most once. */
public final class Deduplication {
  public static final RpcMethod<HistoryPositionRequest, DeduplicatedResponse> GET_HISTORY_POSITION =
      new RpcMethod<>(
          420,
          "store.getHistoryPosition",
          HistoryPositionRequest.parser(),
          DeduplicatedResponse.parser(),
          Priority.FOREGROUND,
          StoreMethods.CLIENT_ROLES);

  private Deduplication() {}

  /** Returns the method that carries the requests of {@code method} with a request ID. */
  public static RpcMethod<DeduplicatedRequest, DeduplicatedResponse> wrapMethod(
      RpcMethod<?, ?> method) {
    return new RpcMethod<>(
        method.id(),
        method.name(),
        DeduplicatedRequest.parser(),
        DeduplicatedResponse.parser(),
        method.priority(),
        method.allowedRoles());
  }
}
