package io.phasegate.internal.client.backfill;

import com.google.protobuf.MessageLite;
import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.rpc.LeaderClient;
import io.phasegate.internal.rpc.RpcMethod;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * What the tasks of one worker share.
 *
 * @param executor the single thread that owns the state of the worker and of its leases
 */
record WorkerContext(
    String name,
    OperationRunner runner,
    LeaderClient coordinator,
    WorkerPool executor,
    ConverterPool converters,
    BatchSizer.Allowance batchAllowance) {
  private static final Duration PROBE_DELAY = Duration.ofSeconds(1);
  private static final Duration TOTAL_TIMEOUT = Duration.ofSeconds(5);

  long getNowNanos() {
    return runner.getEnvironment().getMonotonicNanos();
  }

  void schedule(Duration delay, Runnable task) {
    runner.getEnvironment().schedule(delay, () -> executor.execute(task));
  }

  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callCoordinator(
      RpcMethod<Q, R> method, Q request) {
    return coordinator.call(method, request, PROBE_DELAY, TOTAL_TIMEOUT);
  }
}
