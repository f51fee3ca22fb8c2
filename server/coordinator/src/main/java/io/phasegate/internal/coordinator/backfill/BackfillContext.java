package io.phasegate.internal.coordinator.backfill;

import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.FencedStore;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;

/**
 * What the parts of one leader's backfill share.
 *
 * @param executor the leader's event loop; it discards tasks after the leadership ends
 */
record BackfillContext(
    Environment environment,
    Executor executor,
    Map<StoreKind, ? extends FencedStore> stores,
    BackfillState state,
    BackfillHost host) {
  long getNowNanos() {
    return environment.getMonotonicNanos();
  }

  boolean hasElapsed(long startNanos, Duration duration) {
    return getNowNanos() - startNanos >= duration.toNanos();
  }

  FencedStore getStore(StoreKind kind) {
    return Objects.requireNonNull(stores.get(kind));
  }
}
