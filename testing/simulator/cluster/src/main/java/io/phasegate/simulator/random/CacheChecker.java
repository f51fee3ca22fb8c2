package io.phasegate.simulator.random;

import io.phasegate.client.result.ReadResult;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** P5: a cache read returns no value that an acknowledged write had replaced when it began. */
record CacheChecker(RunContext run, HealthModel health) {
  /** Returns the check of a read through the cache that begins now. */
  Consumer<ReadResult<Payload>> startRowRead(String key, WriteHistory history) {
    long startTime = run.generateId();
    return result -> history.checkRead(Property.P5, key, WriteHistory.getFields(result), startTime);
  }

  /**
   * Returns the check of a read of a cache-only entry. A miss, or a field at its default, needs a
   * delete, unless two replicas have lacked their memory together since the field's last write.
   */
  Consumer<ReadResult<Payload>> startEntryRead(String key, WriteHistory history) {
    long startTime = run.generateId();
    return result -> {
      boolean isMiss = result.getOrThrow().isEmpty();
      Map<String, Long> fields = new LinkedHashMap<>(WriteHistory.getFields(result));
      health
          .findLastCacheLossTime()
          .ifPresent(
              lossTime ->
                  fields
                      .entrySet()
                      .removeIf(
                          field ->
                              field.getValue() == 0
                                  && !history.isWrittenAfter(field.getKey(), lossTime, startTime)));
      if (isMiss && !fields.isEmpty()) {
        run.incrementCount("cache.checkedMisses");
      }
      history.checkRead(isMiss ? Property.P2 : Property.P5, key, fields, startTime);
    };
  }
}
