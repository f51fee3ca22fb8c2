package io.phasegate.internal.coordinator.backfill;

import com.google.protobuf.MessageLite;
import io.phasegate.internal.membership.backfill.BackfillMethods;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.internal.rpc.RpcMethod;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/** Serves {@link BackfillMethods} by passing each request to the leader's event loop. */
public final class BackfillEndpoint {
  private final RpcHandlers handlers;
  private final Executor eventLoop;
  private final Supplier<BackfillService> service;

  private BackfillEndpoint(
      RpcHandlers handlers, Executor eventLoop, Supplier<BackfillService> service) {
    this.handlers = handlers;
    this.eventLoop = eventLoop;
    this.service = service;
  }

  /**
   * Adds the handlers. {@code service} runs on the event loop and throws NOT_LEADER on a follower.
   */
  public static void register(
      RpcHandlers handlers, Executor eventLoop, Supplier<BackfillService> service) {
    BackfillEndpoint endpoint = new BackfillEndpoint(handlers, eventLoop, service);
    handlers.register(
        BackfillMethods.ACQUIRE_TASK,
        (peer, request) -> endpoint.callService(leader -> leader.acquireTask(peer, request)));
    handlers.register(
        BackfillMethods.MANAGE_QUARANTINE,
        (peer, request) -> endpoint.callService(leader -> leader.manageQuarantine(request)));
    endpoint.registerImmediate(BackfillMethods.REPORT_LEASE, BackfillService::reportLease);
    endpoint.registerImmediate(BackfillMethods.REPORT_REPAIR, BackfillService::reportRepair);
    endpoint.registerImmediate(BackfillMethods.LIST_QUARANTINE, BackfillService::listQuarantine);
  }

  private <Q extends MessageLite, R extends MessageLite> void registerImmediate(
      RpcMethod<Q, R> method, BiFunction<BackfillService, Q, R> handler) {
    handlers.register(
        method,
        (peer, request) ->
            callService(
                leader -> CompletableFuture.completedFuture(handler.apply(leader, request))));
  }

  private <R> CompletableFuture<R> callService(
      Function<BackfillService, CompletableFuture<R>> call) {
    return CompletableFuture.supplyAsync(() -> call.apply(service.get()), eventLoop)
        .thenCompose(Function.identity());
  }
}
