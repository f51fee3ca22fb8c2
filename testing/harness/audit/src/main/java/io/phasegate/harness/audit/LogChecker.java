package io.phasegate.harness.audit;

import static java.util.stream.Collectors.groupingBy;

import io.phasegate.harness.audit.Build.Field;
import io.phasegate.harness.audit.Event.Kind;
import io.phasegate.harness.audit.Violation.Promise;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Checks that the reads of one field of one log row are linearizable. */
final class LogChecker {
  private final Field field;
  private final Consumer<Violation> violations;
  private final Map<String, List<Event>> appendsByToken;
  private final List<Event> reads;

  LogChecker(History keyHistory, Field field, Consumer<Violation> violations) {
    this.field = field;
    this.violations = violations;
    appendsByToken =
        keyHistory.selectEvents(Kind.UPDATE, Kind.CONDITIONAL_PUT, Kind.STEP).stream()
            .filter(
                append ->
                    append.kind() == Kind.STEP
                        ? field == Field.SHARED
                        : append.build().hasField(field))
            .collect(groupingBy(Event::token));
    reads =
        keyHistory.selectSuccesses(Kind.LOG_READ, Kind.CACHED_LOG_READ).stream()
            .filter(read -> read.build().hasField(field))
            .toList();
  }

  static List<String> parseTokens(String text) {
    return text.isEmpty() ? List.of() : List.of(text.split(" ", -1));
  }

  void checkReads() {
    String longestText =
        reads.stream().map(this::getText).max(Comparator.comparingInt(String::length)).orElse("");
    for (Event read : reads) {
      String text = getText(read);
      if (!text.isEmpty() && !(longestText + " ").startsWith(text + " ")) {
        reportViolation(Promise.P2, "is not a prefix of the row's longest value", read);
      }
      List<String> tokens = parseTokens(text);
      checkPresentTokens(read, tokens);
      checkMissingTokens(read, new HashSet<>(tokens));
      // A cache hit may lack a write that is committed but not yet acknowledged.
      if (read.kind() == Kind.LOG_READ
          && reads.stream()
              .anyMatch(
                  earlier ->
                      earlier.isAcknowledgedBefore(read)
                          && getText(earlier).length() > text.length())) {
        reportViolation(Promise.P2, "lacks tokens that an earlier read returned", read);
      }
    }
  }

  private void checkPresentTokens(Event read, List<String> tokens) {
    Set<String> precedingTokens = new HashSet<>();
    long earliestCommitNanos = Long.MIN_VALUE;
    for (String token : tokens) {
      List<Event> appends = appendsByToken.getOrDefault(token, List.of());
      long startNanos = Long.MAX_VALUE;
      long acknowledgedNanos = Long.MAX_VALUE;
      for (Event append : appends) {
        startNanos = Math.min(startNanos, append.startNanos());
        acknowledgedNanos =
            Math.min(acknowledgedNanos, append.isOk() ? append.endNanos() : Long.MAX_VALUE);
      }
      if (startNanos > read.endNanos()) {
        reportViolation(Promise.P2, "has token=" + token + ", which was not sent", read);
        continue;
      }
      if (!precedingTokens.add(token)) {
        reportViolation(
            appends.get(0).kind() == Kind.STEP ? Promise.P3 : Promise.P2,
            "repeats token=" + token,
            read);
      } else if (appends.get(0).isRefused()) {
        reportViolation(Promise.P4, "has the refused token=" + token, read);
      } else if (acknowledgedNanos < earliestCommitNanos) {
        reportViolation(Promise.P2, "has token=" + token + " after a later write", read);
      }
      earliestCommitNanos = Math.max(earliestCommitNanos, startNanos);
    }
  }

  private void checkMissingTokens(Event read, Set<String> tokens) {
    appendsByToken.forEach(
        (token, appends) -> {
          if (!tokens.contains(token)
              && appends.stream().anyMatch(append -> append.isAcknowledgedBefore(read))) {
            reportViolation(
                read.kind() == Kind.LOG_READ ? Promise.P2 : Promise.P5,
                "lacks the acknowledged token=" + token,
                read);
          }
        });
  }

  private String getText(Event read) {
    return read.outcome().value().getField(field);
  }

  private void reportViolation(Promise promise, String reason, Event read) {
    violations.accept(new Violation(promise, "field=" + field + " " + reason, read));
  }
}
