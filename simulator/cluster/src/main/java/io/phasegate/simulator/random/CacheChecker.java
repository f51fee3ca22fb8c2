package io.phasegate.simulator.random;

import io.phasegate.client.result.ReadResult;
import java.util.Map;
import java.util.function.Consumer;

/** P5: a cache read returns no value that an acknowledged write had replaced when it began. */
record CacheChecker(RunContext run) {
  /** Returns the check of a read through the cache that begins now. */
  Consumer<ReadResult<Payload>> startRowRead(String key, WriteHistory history) {
    long startTime = run.generateId();
    return result -> history.checkRead(Property.P5, key, WriteHistory.getFields(result), startTime);
  }

  /**
   * Returns the check of a read of a cache-only entry. A miss is always permitted, and only the ID
   * is checked, because of two concurrent writes one wins as a whole.
   */
  Consumer<ReadResult<Payload>> startEntryRead(String key, WriteHistory history) {
    long startTime = run.generateId();
    return result ->
        result
            .getOrThrow()
            .ifPresent(
                value -> history.checkRead(Property.P5, key, Map.of("id", value.id()), startTime));
  }
}
