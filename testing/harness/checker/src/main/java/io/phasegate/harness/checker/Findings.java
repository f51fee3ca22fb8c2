package io.phasegate.harness.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Accumulates violations, examples that are spread over time, and named counters. Not thread-safe.
 */
public record Findings(
    Map<Promise, Long> violationCounts,
    Map<Promise, List<Example>> examples,
    Map<String, Long> counters) {
  private static final int MAX_EXAMPLE_COUNT = 10;

  /** One violation. A promise's examples are in the order of {@code timeMicros}. */
  public record Example(long timeMicros, String description) {}

  Findings() {
    this(new EnumMap<>(Promise.class), new EnumMap<>(Promise.class), new TreeMap<>());
    for (Promise promise : Promise.values()) {
      violationCounts.put(promise, 0L);
    }
  }

  void addViolation(Promise promise, long timeMicros, Supplier<String> description) {
    violationCounts.merge(promise, 1L, Long::sum);
    addExample(promise, timeMicros, description);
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
        (promise, others) ->
            others.forEach(
                example -> addExample(promise, example.timeMicros, example::description)));
    other.counters.forEach(this::addCount);
  }

  Map<Promise, List<String>> describeExamples() {
    Map<Promise, List<String>> descriptions = new EnumMap<>(Promise.class);
    examples.forEach(
        (promise, kept) ->
            descriptions.put(promise, kept.stream().map(Example::description).toList()));
    return descriptions;
  }

  /** Beyond the limit, drops the example that follows its predecessor most closely. */
  private void addExample(Promise promise, long timeMicros, Supplier<String> description) {
    List<Example> kept = examples.computeIfAbsent(promise, unused -> new ArrayList<>());
    int newIndex = kept.size();
    while (newIndex > 0 && kept.get(newIndex - 1).timeMicros > timeMicros) {
      newIndex--;
    }
    // Most new examples are dropped at once, so the description is formatted only afterwards.
    kept.add(newIndex, new Example(timeMicros, ""));
    OptionalInt droppedIndex = findSurplusIndex(kept);
    if (!droppedIndex.equals(OptionalInt.of(newIndex))) {
      kept.set(newIndex, new Example(timeMicros, description.get()));
    }
    droppedIndex.ifPresent(kept::remove);
  }

  private static OptionalInt findSurplusIndex(List<Example> kept) {
    if (kept.size() <= MAX_EXAMPLE_COUNT) {
      return OptionalInt.empty();
    }
    IntToLongFunction gapMicros =
        index -> kept.get(index).timeMicros - kept.get(index - 1).timeMicros;
    return IntStream.range(1, kept.size())
        .reduce(
            (earlier, later) ->
                gapMicros.applyAsLong(earlier) < gapMicros.applyAsLong(later) ? earlier : later);
  }
}
