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
   * Returns the check of a read of a cache-only entry. Until two replicas lack their memory
   * together, a miss needs a delete.
   */
  Consumer<ReadResult<Payload>> startEntryRead(String key, WriteHistory history) {
    long startTime = run.generateId();
    return result -> {
      Optional<Payload> value = result.getOrThrow();
      if (value.isPresent()) {
        Map<String, Long> fields = value.get().toFields();
        if (health.wasCacheMajorityEverLost()) {
          // A set after the loss of an entry leaves the fields of other builds at their defaults.
          fields.values().removeIf(writeId -> writeId == 0);
        }
        history.checkRead(Property.P5, key, fields, startTime);
      } else if (!health.wasCacheMajorityEverLost()) {
        run.incrementCount("cache.checkedMisses");
        history.checkRead(Property.P2, key, WriteHistory.getFields(result), startTime);
      }
    };
  }
}
