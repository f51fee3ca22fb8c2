package io.phasegate.harness.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Accumulates violations, their first examples and named counters. Not thread-safe. */
public record Findings(
    Map<Promise, Long> violationCounts,
    Map<Promise, List<String>> examples,
    Map<String, Long> counters) {
  private static final int MAX_EXAMPLE_COUNT = 10;

  Findings() {
    this(new EnumMap<>(Promise.class), new EnumMap<>(Promise.class), new TreeMap<>());
    for (Promise promise : Promise.values()) {
      violationCounts.put(promise, 0L);
    }
  }

  void addViolation(Promise promise, Supplier<String> description) {
    violationCounts.merge(promise, 1L, Long::sum);
    addExample(promise, description);
  }

  void addCount(String counter, long amount) {
    if (amount != 0) {
      counters.merge(counter, amount, Long::sum);
    }
  }

  long getCount(String counter) {
    return counters.getOrDefault(counter, 0L);
  }

  void addAll(Findings other) {
    other.violationCounts.forEach(
        (promise, count) -> violationCounts.merge(promise, count, Long::sum));
    other.examples.forEach(
        (promise, texts) -> texts.forEach(text -> addExample(promise, () -> text)));
    other.counters.forEach(this::addCount);
  }

  private void addExample(Promise promise, Supplier<String> description) {
    List<String> texts = examples.computeIfAbsent(promise, unused -> new ArrayList<>());
    if (texts.size() < MAX_EXAMPLE_COUNT) {
      texts.add(description.get());
    }
  }
}
