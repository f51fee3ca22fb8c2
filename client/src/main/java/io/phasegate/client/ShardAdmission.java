package io.phasegate.client;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.membership.MemberSession;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Completes a starting session's {@code admission} from a shard's state if the coordinator is down.
 */
record ShardAdmission(
    Environment environment,
    MemberSession session,
    Stores stores,
    CompletableFuture<Void> admission) {
  /** Longer than a leader election, which would otherwise leave a record on a shard per process. */
  private static final Duration ATTEMPT_DELAY = Duration.ofSeconds(2);

  void scheduleAttempt() {
    scheduleAttempt(environment.nextRandomLong());
  }

  /** The stores take turns, so that an unavailable one cannot use up the whole timeout. */
  private void scheduleAttempt(long storeNumber) {
    environment.schedule(ATTEMPT_DELAY, () -> runAttempt(storeNumber));
  }

  private void runAttempt(long storeNumber) {
    List<FencedStore> durableStores =
        stores.getAll().entrySet().stream()
            .filter(store -> store.getKey() != StoreKind.CACHE)
            .map(Map.Entry::getValue)
            .toList();
    if (admission.isDone() || durableStores.isEmpty()) {
      return;
    }
    if (!session.isCoordinatorUnavailable()) {
      scheduleAttempt(storeNumber);
      return;
    }
    FencedStore store = durableStores.get(Math.floorMod(storeNumber, durableStores.size()));
    session
        .requestShardAdmission(
            store, Math.floorMod(environment.nextRandomLong(), store.getShardCount()))
        .whenComplete(
            (unused, error) -> {
              if (error == null) {
                admission.complete(null);
              } else if (PhasegateException.from(error).getCode() == ErrorCode.NOT_ADMITTED) {
                admission.completeExceptionally(error);
              } else {
                scheduleAttempt(storeNumber + 1);
              }
            });
  }
}
