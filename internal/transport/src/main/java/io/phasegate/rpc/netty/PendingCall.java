package io.phasegate.rpc.netty;

import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.rpc.MessageBody;
import io.phasegate.internal.rpc.RpcMethod;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A request that awaits its response. Confined to the event loop, except for the result. */
final class PendingCall<R extends MessageLite> {
  final RpcMethod<?, R> method;
  final CompletableFuture<R> result = new CompletableFuture<>();
  final Duration timeout;
  long deadlineNanos;

  PendingCall(RpcMethod<?, R> method, Duration timeout) {
    this.method = method;
    this.timeout = timeout;
  }

  void completeCall(MessageBody body) {
    method.completeCall(result, body);
  }

  void failCall(PhasegateException failure) {
    result.completeExceptionally(failure);
  }
}
