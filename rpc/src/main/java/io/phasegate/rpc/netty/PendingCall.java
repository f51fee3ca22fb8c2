package io.phasegate.rpc.netty;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.rpc.RpcMethod;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** A request that awaits its response. Confined to the event loop, except for the result. */
final class PendingCall<R extends MessageLite> {
  final RpcMethod<?, R> method;
  final CompletableFuture<R> result = new CompletableFuture<>();
  @Nullable Future<?> timer;

  PendingCall(RpcMethod<?, R> method) {
    this.method = method;
  }

  void completeCall(CodedInputStream body) {
    cancelTimer();
    method.completeCall(result, body);
  }

  void failCall(PhasegateException failure) {
    cancelTimer();
    result.completeExceptionally(failure);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
