package io.phasegate.harness.audit;

import static java.util.stream.Collectors.groupingBy;

import io.phasegate.harness.audit.Build.Field;
import io.phasegate.harness.audit.Event.Kind;
import io.phasegate.harness.audit.Event.Outcome;
import io.phasegate.harness.audit.Violation.Promise;
import io.phasegate.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Checks a history against each promise. */
final class HistoryChecker {
  /**
   * No change waits for a minority of cache replicas, and a delivery is recorded after its receipt.
   */
  private static final Set<Kind> VERSION_EXEMPT_KINDS =
      EnumSet.of(Kind.CACHED_LOG_READ, Kind.CACHE_READ, Kind.DELIVERY);

  /** These writes report no version. */
  private static final Set<Kind> UNVERSIONED_WRITE_KINDS =
      EnumSet.of(Kind.DELETE, Kind.CACHE_DELETE, Kind.STEP);

  private final History history;
  private final History calls;
  private final List<Violation> violations = new ArrayList<>();

  private HistoryChecker(History history) {
    this.history = history;
    Set<Kind> callKinds = EnumSet.range(Kind.UPDATE, Kind.DELIVERY);
    calls =
        new History(
            history.events().stream().filter(event -> callKinds.contains(event.kind())).toList());
  }

  static List<Violation> findViolations(History history) {
    HistoryChecker checker = new HistoryChecker(history);
    checker.checkDecoding();
    checker.checkValues();
    checker.checkMessageEffects();
    checker.checkSettledVersions();
    checker.checkBarrier();
    checker.checkAvailability();
    return checker.violations;
  }

  /** Returns what {@code history} lacks for the absence of violations to be meaningful. */
  static List<String> findCoverageGaps(History history) {
    Map<String, Predicate<Event>> requirements = new TreeMap<>();
    Set<Kind> refusedKinds =
        EnumSet.of(Kind.PARTITIONED_ADVANCE, Kind.UNCONFIRMED_ADVANCE, Kind.INCAPABLE_CONNECT);
    for (Kind kind : EnumSet.complementOf(EnumSet.of(Kind.CONSUMER_FAILURE))) {
      requirements.put(
          kind.name(),
          event ->
              event.kind() == kind
                  && (refusedKinds.contains(kind) ? event.isRefused() : event.isOk()));
    }
    requirements.put(
        "read-through hit", event -> event.outcome().detail().equals(Outcome.CACHE_HIT));
    requirements.put(
        "cache-only hit",
        event -> event.kind() == Kind.CACHE_READ && event.outcome().version() != 0);
    requirements.put(
        "refused stale write",
        event -> event.kind() == Kind.PUT && hasCode(event, ErrorCode.NOT_ADMITTED));
    List<Event> switchedIntervals = history.selectSuccesses(Kind.SWITCHED_VERSION);
    requirements.put(
        "read of a staged row",
        event ->
            switchedIntervals.stream()
                .anyMatch(
                    interval -> containsCall(interval, event) && isStagedRead(interval, event)));
    requirements.values().removeIf(requirement -> history.events().stream().anyMatch(requirement));
    return List.copyOf(requirements.keySet());
  }

  private void checkDecoding() {
    for (Event call : calls.events()) {
      int version = call.outcome().version();
      if (hasCode(call, ErrorCode.CONVERSION_FAILED)
          || (version != 0 && !call.build().hasCodec(version))) {
        violations.add(
            new Violation(
                Promise.P1,
                "undecodable record of version=" + version + " " + call.outcome().detail(),
                call));
      }
    }
  }

  private void checkValues() {
    List<Event> cacheLosses = history.selectEvents(Kind.CACHE_LOSS);
    for (History keyHistory : calls.splitByKey()) {
      for (Field field : Field.values()) {
        new LogChecker(keyHistory, field, violations::add).checkReads();
        checkPayloads(keyHistory, field);
      }
      RegisterChecker.checkReads(keyHistory, cacheLosses, violations::add);
    }
  }

  private void checkPayloads(History messageHistory, Field field) {
    for (Event enqueue : messageHistory.selectEvents(Kind.ENQUEUE)) {
      for (Event delivery : messageHistory.selectSuccesses(Kind.DELIVERY)) {
        if (enqueue.isRefused()) {
          violations.add(new Violation(Promise.P4, "a refused message was delivered", delivery));
        } else if (enqueue.build().hasField(field)
            && delivery.build().hasField(field)
            && !delivery.outcome().value().getField(field).equals(enqueue.token())) {
          violations.add(new Violation(Promise.P2, "the message lost field=" + field, delivery));
        }
      }
    }
  }

  private void checkMessageEffects() {
    Map<String, List<String>> tokensByKey =
        history.getMessageTokens().stream().collect(groupingBy(Tokens::getTargetKey));
    for (Event drain : history.selectEvents(Kind.DRAIN)) {
      Map<String, String> finalTexts = new HashMap<>();
      history.selectSuccesses(Kind.LOG_READ).stream()
          .filter(drain::isAcknowledgedBefore)
          .forEach(read -> finalTexts.put(read.key(), read.outcome().value().shared()));
      tokensByKey.forEach(
          (key, expectedTokens) -> {
            Set<String> missingTokens = new HashSet<>(expectedTokens);
            LogChecker.parseTokens(finalTexts.getOrDefault(key, "")).forEach(missingTokens::remove);
            if (!missingTokens.isEmpty()) {
              violations.add(
                  new Violation(
                      Promise.P3,
                      "no final read of row=" + key + " has tokens=" + missingTokens,
                      drain));
            }
          });
    }
  }

  private void checkSettledVersions() {
    for (Event interval : history.selectSuccesses(Kind.SETTLED_VERSION, Kind.SWITCHED_VERSION)) {
      int expectedVersion = interval.outcome().version();
      for (Event call : calls.events()) {
        if (!containsCall(interval, call) || isStagedRead(interval, call)) {
          continue;
        }
        int version = call.outcome().version();
        if (UNVERSIONED_WRITE_KINDS.contains(call.kind())
            && call.isOk()
            && !call.build().hasCodec(expectedVersion)) {
          violations.add(
              new Violation(
                  Promise.P4, "a build without version=" + expectedVersion + " wrote", call));
        } else if (!VERSION_EXEMPT_KINDS.contains(call.kind())
            && version != 0
            && version != expectedVersion) {
          violations.add(
              new Violation(
                  Promise.P4,
                  "version=" + version + " is stored, but expectedVersion=" + expectedVersion,
                  call));
        }
      }
    }
  }

  private static boolean containsCall(Event interval, Event call) {
    return interval.startNanos() < call.startNanos() && call.endNanos() < interval.endNanos();
  }

  /** A staged row keeps its old version until the contract. */
  private static boolean isStagedRead(Event interval, Event call) {
    return interval.kind() == Kind.SWITCHED_VERSION
        && (call.kind() == Kind.LOG_READ || call.kind() == Kind.REGISTER_READ)
        && call.outcome().version() != 0
        && call.outcome().version() < interval.outcome().version();
  }

  private void checkBarrier() {
    for (Event event : history.selectSuccesses(Kind.PARTITIONED_ADVANCE)) {
      violations.add(new Violation(Promise.P6, "a step committed during a partition", event));
    }
    for (Event event : history.selectSuccesses(Kind.UNCONFIRMED_ADVANCE, Kind.INCAPABLE_CONNECT)) {
      violations.add(new Violation(Promise.P7, "a live process lacks a live version", event));
    }
  }

  private void checkAvailability() {
    List<Event> unhealthyIntervals = history.selectEvents(Kind.UNHEALTHY);
    for (Event call : calls.events()) {
      boolean expectedConflict =
          call.kind() == Kind.CONDITIONAL_PUT && hasCode(call, ErrorCode.CONFLICT);
      if (!call.isOk()
          && !expectedConflict
          && unhealthyIntervals.stream().noneMatch(interval -> coversCall(interval, call))) {
        violations.add(new Violation(Promise.P8, call.outcome().detail(), call));
      }
    }
  }

  private static boolean coversCall(Event interval, Event call) {
    return (interval.key().equals(Event.ALL_PROCESSES) || interval.key().equals(call.process()))
        && call.startNanos() < interval.endNanos()
        && interval.startNanos() < call.endNanos();
  }

  private static boolean hasCode(Event call, ErrorCode code) {
    return call.outcome().detail().startsWith(code.name());
  }
}
