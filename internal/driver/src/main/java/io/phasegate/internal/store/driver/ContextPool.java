package io.phasegate.internal.store.driver;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Reuses objects that hold native memory, which a thread that exits would not release. A thread
 * usually gets the same one again, so its tables stay in that processor's cache. Thread-safe.
 */
final class ContextPool<T> {
  private static final int SLOT_COUNT = 64;

  private final AtomicReferenceArray<T> slots = new AtomicReferenceArray<>(SLOT_COUNT);
  private final Supplier<T> factory;
  private final Consumer<T> closer;

  ContextPool(Supplier<T> factory, Consumer<T> closer) {
    this.factory = factory;
    this.closer = closer;
  }

  int callWithContext(ToIntFunction<T> operation) {
    int slot = (int) (Thread.currentThread().getId() % SLOT_COUNT);
    T context = Objects.requireNonNullElseGet(slots.getAndSet(slot, null), factory);
    try {
      return operation.applyAsInt(context);
    } finally {
      if (!slots.compareAndSet(slot, null, context)) {
        closer.accept(context);
      }
    }
  }
}
