package io.phasegate.internal.client.operation;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** A lock-free count that starts at one, for the reference of its owner. */
final class ReferenceCount {
  private final AtomicInteger count = new AtomicInteger(1);

  /** Completes when the count first reaches zero. */
  final CompletableFuture<Void> drained = new CompletableFuture<>();

  void retain() {
    count.incrementAndGet();
  }

  void release() {
    if (count.decrementAndGet() == 0) {
      drained.complete(null);
    }
  }
}
