package io.phasegate.simulator.random;

import com.google.protobuf.MessageLite;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.EnqueueRequest;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.SettleRequest;
import io.phasegate.simulator.DeliveredCall;
import io.phasegate.simulator.SimulatedProcess;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** P4: no write takes effect if its epoch was stale when it first reached a store. */
final class StaleWriteChecker implements Checker {
  private final RunContext run;
  private final FleetObserver fleet;

  /** By request, because a shard answers a repeated commit with the result of the first. */
  private final Map<MessageLite, Long> completedEpochsAtArrival = new HashMap<>();

  private final Map<SimulatedProcess, Long> acknowledgedFenceEpochs = new HashMap<>();

  /** For each stale conversion, without its shard, the first cache host that accepted it. */
  private final Map<ConvertRequest, String> acceptingCacheHosts = new HashMap<>();

  StaleWriteChecker(RunContext run, FleetObserver fleet) {
    this.run = run;
    this.fleet = fleet;
  }

  /**
   * Returns the check of a write that begins now. Only this covers the cache, where a minority of
   * the replicas may accept a stale write.
   */
  Consumer<WriteResult> startWrite() {
    long completedEpoch = fleet.getCompletedEpoch();
    return result ->
        run.checkProperty(
            Property.P4,
            !(result instanceof WriteResult.Acknowledged write && write.epoch() < completedEpoch),
            () ->
                "a write that began at completedEpoch=%d had result=%s"
                    .formatted(completedEpoch, result));
  }

  @Override
  public void onCall(DeliveredCall call) {
    if (call.request() instanceof RaiseFenceRequest request) {
      call.response()
          .thenRun(
              () ->
                  acknowledgedFenceEpochs.merge(
                      call.receiver(), request.getState().getEpoch(), Math::max));
    }
    RequestHeader header = findWriteHeader(StoreCalls.getRequest(call));
    if (header == null) {
      return;
    }
    long completedEpoch =
        completedEpochsAtArrival.computeIfAbsent(
            call.request(), request -> fleet.getCompletedEpoch());
    if (header.getEpoch() < completedEpoch) {
      call.response()
          .whenComplete(
              (response, error) -> {
                if (error == null) {
                  run.checkProperty(
                      Property.P4,
                      isLaggingCacheMinority(call),
                      () ->
                          "method=%s accepted epoch=%d at completedEpoch=%d"
                              .formatted(call.method().name(), header.getEpoch(), completedEpoch));
                } else if (PhasegateException.from(error).getCode() == ErrorCode.STALE_EPOCH) {
                  run.incrementCount("staleWritesRefused");
                }
              });
    }
  }

  /**
   * A step completes without one of the three cache replicas, which then still has the old fence.
   * It must be the only one to accept the conversion, and must not have acknowledged a later fence.
   */
  private boolean isLaggingCacheMinority(DeliveredCall call) {
    String host = call.receiver().getHost();
    return NodeGroups.isCacheHost(host)
        && call.request() instanceof ConvertRequest request
        && request.getHeader().getEpoch()
            >= acknowledgedFenceEpochs.getOrDefault(call.receiver(), 0L)
        && host.equals(
            acceptingCacheHosts.computeIfAbsent(
                request.toBuilder().clearShard().build(), unused -> host));
  }

  private static @Nullable RequestHeader findWriteHeader(MessageLite request) {
    if (request instanceof CommitRequest commit) {
      return commit.getHeader();
    } else if (request instanceof EnqueueRequest enqueue) {
      return enqueue.getHeader();
    } else if (request instanceof SettleRequest settle) {
      return settle.getHeader();
    }
    return request instanceof ConvertRequest convert ? convert.getHeader() : null;
  }
}
