package io.phasegate.harness.audit;

import io.phasegate.harness.audit.Build.Field;
import io.phasegate.harness.audit.Event.Kind;
import io.phasegate.harness.audit.Violation.Promise;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Checks that each read of one register returns a write that no acknowledged write had replaced.
 */
final class RegisterChecker {
  private RegisterChecker() {}

  static void checkReads(History keyHistory, Consumer<Violation> violations) {
    for (Field field : Field.values()) {
      List<Event> writes =
          keyHistory.selectEvents(Kind.PUT, Kind.DELETE).stream()
              .filter(write -> write.kind() == Kind.DELETE || write.build().hasField(field))
              .toList();
      for (Event read : keyHistory.selectSuccesses(Kind.REGISTER_READ)) {
        if (read.build().hasField(field) && !isCurrent(read, field, writes)) {
          violations.accept(createViolation(Promise.P2, read, field));
        }
      }
    }
    // A cache-only entry may be absent at any time, and its hidden fields are lost with it.
    List<Event> cacheWrites = keyHistory.selectEvents(Kind.CACHE_SET, Kind.CACHE_DELETE);
    for (Event read : keyHistory.selectSuccesses(Kind.CACHE_READ)) {
      if (read.outcome().version() != 0 && !isCurrent(read, Field.SHARED, cacheWrites)) {
        violations.accept(createViolation(Promise.P5, read, Field.SHARED));
      }
    }
  }

  private static boolean isCurrent(Event read, Field field, List<Event> writes) {
    String token = read.outcome().value().getField(field);
    Optional<Event> latestWrite =
        writes.stream()
            .filter(write -> write.isAcknowledgedBefore(read))
            .max(Comparator.comparingLong(Event::startNanos));
    return (token.isEmpty() && latestWrite.isEmpty())
        || writes.stream()
            .anyMatch(
                write ->
                    write.token().equals(token)
                        && !write.isRefused()
                        && write.startNanos() < read.endNanos()
                        && latestWrite.filter(write::isAcknowledgedBefore).isEmpty());
  }

  private static Violation createViolation(Promise promise, Event read, Field field) {
    return new Violation(
        promise,
        "field=%s has token='%s', which was replaced or never written"
            .formatted(field, read.outcome().value().getField(field)),
        read);
  }
}
