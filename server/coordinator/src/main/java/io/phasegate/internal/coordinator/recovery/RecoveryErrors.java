package io.phasegate.internal.coordinator.recovery;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.protocol.StoreError;
import io.phasegate.protocol.StoreKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The failures of the recovery polls, for the log and for status. */
final class RecoveryErrors {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryErrors.class);

  /** A single failure can come from an election or a step. */
  private static final int MIN_REPORTED_COUNT = 2;

  private record Shard(StoreKind kind, int index) {}

  private record Failure(long count, String message) {}

  private final Map<Shard, Failure> failures = new LinkedHashMap<>();

  void recordError(StoreKind kind, int index, Throwable error) {
    Failure failure =
        failures.merge(
            new Shard(kind, index),
            new Failure(1, PhasegateException.from(error).getFailure().getMessage()),
            (earlier, latest) -> new Failure(earlier.count() + 1, latest.message()));
    // Powers of two keep the log of a long outage short.
    if (failure.count() >= MIN_REPORTED_COUNT && Long.bitCount(failure.count()) == 1) {
      LOGGER.warn(
          "The recovery check of store={} shard={} has failureCount={}: {}",
          kind,
          index,
          failure.count(),
          failure.message());
    }
  }

  void clearError(StoreKind kind, int index) {
    failures.remove(new Shard(kind, index));
  }

  List<StoreError> listErrors() {
    return failures.entrySet().stream()
        .filter(entry -> entry.getValue().count() >= MIN_REPORTED_COUNT)
        .map(
            entry ->
                StoreError.newBuilder()
                    .setStore(entry.getKey().kind())
                    .setShard(entry.getKey().index())
                    .setMessage("the recovery check fails: " + entry.getValue().message())
                    .build())
        .toList();
  }
}
