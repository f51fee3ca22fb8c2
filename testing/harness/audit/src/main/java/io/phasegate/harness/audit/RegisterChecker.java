package io.phasegate.harness.audit;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import io.phasegate.harness.audit.Build.Field;
import io.phasegate.harness.audit.Event.Kind;
import io.phasegate.harness.audit.Violation.Promise;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Checks that each read of one register returns a write that no acknowledged write had replaced.
 */
final class RegisterChecker {
  private RegisterChecker() {}

  static void checkReads(
      History keyHistory, List<Event> cacheLosses, Consumer<Violation> violations) {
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
      checkCacheReads(keyHistory, field, cacheLosses, violations);
      checkRepeatedEffects(keyHistory, field, violations);
    }
  }

  private static void checkCacheReads(
      History keyHistory, Field field, List<Event> cacheLosses, Consumer<Violation> violations) {
    List<Event> writes =
        keyHistory.selectEvents(Kind.CACHE_SET, Kind.CACHE_DELETE).stream()
            .filter(write -> write.kind() == Kind.CACHE_DELETE || write.build().hasField(field))
            .toList();
    for (Event read : keyHistory.selectSuccesses(Kind.CACHE_READ)) {
      if (!read.build().hasField(field) || isCurrent(read, field, writes)) {
        continue;
      }
      boolean mayBeLost =
          cacheLosses.stream()
              .anyMatch(loss -> canBeLatest(loss, read, findLatestWrite(read, writes)));
      if (read.outcome().version() != 0) {
        // After the loss of an entry, a build without the field sets it to its default.
        if (!mayBeLost || field == Field.SHARED || !getToken(read, field).isEmpty()) {
          violations.accept(createViolation(Promise.P5, read, field));
        }
      } else if (field == Field.SHARED && !mayBeLost) {
        violations.accept(
            new Violation(
                Promise.P2, "the entry is absent, but no replica was lost since its write", read));
      }
    }
  }

  /** A write that a read has returned precedes every later write, even if it is still running. */
  private static void checkRepeatedEffects(
      History keyHistory, Field field, Consumer<Violation> violations) {
    List<Event> writes =
        keyHistory.selectEvents(Kind.PUT, Kind.DELETE, Kind.CACHE_SET, Kind.CACHE_DELETE).stream()
            .filter(write -> write.token().isEmpty() || write.build().hasField(field))
            .toList();
    List<Event> reads =
        keyHistory.selectSuccesses(Kind.REGISTER_READ, Kind.CACHE_READ).stream()
            .filter(read -> read.build().hasField(field) && !getToken(read, field).isEmpty())
            .toList();
    Map<String, Long> firstReadNanosByToken =
        reads.stream().collect(toMap(read -> getToken(read, field), Event::endNanos, Math::min));
    for (Event read : reads) {
      long appliedNanos = requireNonNull(firstReadNanosByToken.get(getToken(read, field)));
      if (isCurrent(read, field, writes)
          && findLatestWrite(read, writes)
              .filter(write -> write.startNanos() > appliedNanos)
              .isPresent()) {
        violations.accept(createViolation(Promise.P2, read, field));
      }
    }
  }

  private static String getToken(Event read, Field field) {
    return read.outcome().value().getField(field);
  }

  private static boolean isCurrent(Event read, Field field, List<Event> writes) {
    String token = getToken(read, field);
    Optional<Event> latestWrite = findLatestWrite(read, writes);
    return (token.isEmpty() && latestWrite.isEmpty())
        || writes.stream()
            .anyMatch(
                write -> write.token().equals(token) && canBeLatest(write, read, latestWrite));
  }

  private static Optional<Event> findLatestWrite(Event read, List<Event> writes) {
    return writes.stream()
        .filter(write -> write.isAcknowledgedBefore(read))
        .max(Comparator.comparingLong(Event::startNanos));
  }

  private static boolean canBeLatest(Event change, Event read, Optional<Event> latestWrite) {
    return !change.isRefused()
        && change.startNanos() < read.endNanos()
        && latestWrite.filter(write -> isReplacedBy(change, write)).isEmpty();
  }

  /** A cache write that has returned precedes every later one, even if its outcome is unknown. */
  private static boolean isReplacedBy(Event change, Event write) {
    boolean isCacheWrite = change.kind() == Kind.CACHE_SET || change.kind() == Kind.CACHE_DELETE;
    return (isCacheWrite || change.isOk()) && change.endNanos() < write.startNanos();
  }

  private static Violation createViolation(Promise promise, Event read, Field field) {
    return new Violation(
        promise,
        "field=%s has token='%s', which was replaced or never written"
            .formatted(field, getToken(read, field)),
        read);
  }
}
