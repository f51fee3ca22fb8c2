package io.phasegate.simulator.random;

import io.phasegate.client.result.ReadResult;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** P5: a cache read returns no value that an acknowledged write had replaced when it began. */
record CacheChecker(RunContext run, HealthModel health) {
  /** Returns the check of a read through the cache that begins now. */
  Consumer<ReadResult<Payload>> startRowRead(String key, WriteHistory history) {
    long startTime = run.generateId();
    return result -> history.checkRead(Property.P5, key, WriteHistory.getFields(result), startTime);
  }

  /**
   * Returns the check of a read of a cache-only entry. Only the ID is checked, because of two
   * concurrent writes one wins as a whole. Until a fault hits the cache, a miss needs a delete.
   */
  Consumer<ReadResult<Payload>> startEntryRead(String key, WriteHistory history) {
    long startTime = run.generateId();
    return result -> {
      Optional<Payload> value = result.getOrThrow();
      if (value.isPresent()) {
        history.checkRead(Property.P5, key, Map.of("id", value.get().id()), startTime);
      } else if (!health.wasCacheEverImpaired()) {
        run.incrementCount("cache.checkedMisses");
        history.checkRead(Property.P2, key, WriteHistory.getFields(result), startTime);
      }
    };
  }
}
