package io.phasegate.simulator.random;

import com.google.protobuf.MessageLite;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.internal.store.driver.TableMethods;
import io.phasegate.internal.store.driver.protocol.DeduplicatedRequest;
import io.phasegate.internal.store.driver.protocol.DeduplicatedResponse;
import io.phasegate.simulator.DeliveredCall;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Removes the deduplication wrapper from the requests and responses of stores. */
final class StoreCalls {
  private static final Map<Integer, RpcMethod<?, ?>> DEDUPLICATED_METHODS =
      Map.of(TableMethods.COMMIT.id(), TableMethods.COMMIT);

  private StoreCalls() {}

  static MessageLite getRequest(DeliveredCall call) {
    RpcMethod<?, ?> method = DEDUPLICATED_METHODS.get(call.method().id());
    return method == null
        ? call.request()
        : Messages.parseMessage(
            method.requestParser(), ((DeduplicatedRequest) call.request()).getRequest());
  }

  static CompletableFuture<? extends MessageLite> getResponse(DeliveredCall call) {
    RpcMethod<?, ?> method = DEDUPLICATED_METHODS.get(call.method().id());
    return method == null
        ? call.response()
        : call.response()
            .thenApply(
                response ->
                    Messages.parseMessage(
                        method.responseParser(), ((DeduplicatedResponse) response).getResponse()));
  }
}
