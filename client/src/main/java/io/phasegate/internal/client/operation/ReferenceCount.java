package io.phasegate.internal.client.operation;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;

/** A lock-free count that starts at one, for the reference of its owner. */
final class ReferenceCount {
  private static final AtomicIntegerFieldUpdater<ReferenceCount> COUNT =
      AtomicIntegerFieldUpdater.newUpdater(ReferenceCount.class, "count");

  @SuppressWarnings("UnusedVariable") // Through COUNT. A separate object would be a cache miss.
  private volatile int count = 1;

  /** Completes when the count first reaches zero. */
  final CompletableFuture<Void> drained = new CompletableFuture<>();

  void retain() {
    COUNT.incrementAndGet(this);
  }

  void release() {
    if (COUNT.decrementAndGet(this) == 0) {
      drained.complete(null);
    }
  }
}
