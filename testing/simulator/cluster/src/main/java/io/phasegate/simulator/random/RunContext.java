package io.phasegate.simulator.random;

import io.phasegate.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The simulation of one run, with its random choices, coverage counts and first violation. */
final class RunContext {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunContext.class);

  final Simulation simulation;
  final SplittableRandom random;
  private final Map<String, Long> coverage = new TreeMap<>();
  private @Nullable String violation;
  private long lastId;

  RunContext(long seed) {
    simulation = new Simulation(seed);
    random = simulation.getRandom().split();
  }

  /** Returns a unique positive number. A higher one was generated later. */
  long generateId() {
    return ++lastId;
  }

  long getLastId() {
    return lastId;
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  /** Returns a duration whose logarithm is uniform, so that every time scale is as likely. */
  Duration drawDuration(double minMillis, double maxMillis) {
    return Duration.ofNanos(
        (long) (1e6 * minMillis * StrictMath.pow(maxMillis / minMillis, random.nextDouble())));
  }

  void incrementCount(String name) {
    coverage.merge(name, 1L, Long::sum);
  }

  /** Counts and logs an event. */
  void recordEvent(String name, Object detail) {
    incrementCount(name);
    LOGGER.info("timeMillis={} {} {}", simulation.getNowNanos() / 1e6, name, detail);
  }

  /** Records a violation unless {@code condition} holds. A future's callback could not throw it. */
  void checkProperty(Property property, boolean condition, Supplier<String> description) {
    if (!condition) {
      reportViolation(property, description.get());
    }
  }

  void reportViolation(Property property, String description) {
    if (violation == null) {
      violation =
          "%s at timeMillis=%d: %s"
              .formatted(property, simulation.getNowNanos() / 1_000_000, description);
    }
  }

  /** Makes a failure of {@code future} a violation, so that no exception hides a check. */
  <T> CompletableFuture<T> reportException(CompletableFuture<T> future) {
    return future.whenComplete(
        (result, error) ->
            checkProperty(Property.NO_EXCEPTION, error == null, () -> String.valueOf(error)));
  }

  Optional<String> findViolation() {
    return Optional.ofNullable(violation);
  }

  Map<String, Long> getCoverage() {
    return coverage;
  }
}
