package io.phasegate.internal.rpc;

import com.google.protobuf.MessageLite;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.protocol.LeaderForwardRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * A path to one replica, direct or through another replica, and the state of its probes.
 * Thread-safe; equal only to itself.
 */
final class LeaderRoute {
  private static final long MIN_PROBE_INTERVAL_NANOS = 50_000_000;
  private static final long PENDING_PROBE_INTERVAL_NANOS = 1_000_000_000;
  private static final long SILENCE_TIMEOUT_NANOS = 1_500_000_000;

  /** A probe that failed longer ago than this says nothing about the route's present state. */
  private static final long MAX_EVIDENCE_AGE_NANOS = 10_000_000_000L;

  final int targetIndex;
  final boolean isDirect;
  final NodeConfig target;
  final RpcChannel channel;
  private volatile boolean responded = true;
  private boolean probePending;
  private long lastProbeNanos;
  private long silenceStartNanos;

  LeaderRoute(
      int targetIndex, NodeConfig target, RpcChannel channel, boolean isDirect, long nowNanos) {
    this.targetIndex = targetIndex;
    this.target = target;
    this.channel = channel;
    this.isDirect = isDirect;
    this.lastProbeNanos = nowNanos - MAX_EVIDENCE_AGE_NANOS;
  }

  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      RpcMethod<Q, R> method, Q request, Duration timeout) {
    if (isDirect) {
      return channel.call(method, request, timeout);
    }
    LeaderForwardRequest wrapped =
        LeaderForwardRequest.newBuilder()
            .setTargetNodeId(target.id())
            .setMethodId(method.id())
            .setRequest(request.toByteString())
            .setTimeoutMillis((int) Math.min(timeout.toMillis(), Integer.MAX_VALUE))
            .build();
    return channel
        .call(LeaderMethods.getForwardMethod(method), wrapped, timeout)
        .thenCompose(response -> method.parseResponse(response.getValue()));
  }

  /** Records a probe and returns true, or returns false if the previous probe is too recent. */
  synchronized boolean tryStartProbe(long nowNanos) {
    long elapsedNanos = nowNanos - lastProbeNanos;
    if (elapsedNanos < (probePending ? PENDING_PROBE_INTERVAL_NANOS : MIN_PROBE_INTERVAL_NANOS)) {
      return false;
    }
    if (responded || elapsedNanos >= MAX_EVIDENCE_AGE_NANOS) {
      silenceStartNanos = nowNanos;
    }
    responded = false;
    probePending = true;
    lastProbeNanos = nowNanos;
    return true;
  }

  synchronized void finishProbe() {
    probePending = false;
  }

  void recordResponse() {
    if (!responded) {
      responded = true;
    }
  }

  /** Returns whether the route has been probed for a while, and no probe or call got a response. */
  synchronized boolean isSilent(long nowNanos) {
    return !responded && nowNanos - silenceStartNanos >= SILENCE_TIMEOUT_NANOS;
  }
}
