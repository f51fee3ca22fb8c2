package io.phasegate.internal.coordinator.status;

import io.phasegate.internal.coordinator.state.ChangeRegistry;
import io.phasegate.internal.protocol.Phase;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Detects a rise in a format's decode and conversion failures while its change is under way. */
public final class FailureRateMonitor {
  /** The interval at which the owner calls {@link #closeWindow}. */
  public static final Duration WINDOW = Duration.ofSeconds(10);

  private static final long MIN_RISE = 20;
  private static final long BASELINE_FACTOR = 2;

  private final ChangeRegistry changes;
  private final Map<String, Long> windowCounts = new HashMap<>();
  private final Map<String, Long> baselineCounts = new HashMap<>();

  /** The formats whose change began under an earlier leader. Their first window is the baseline. */
  private final Set<String> formatsWithoutBaseline = new HashSet<>();

  public FailureRateMonitor(ChangeRegistry changes) {
    this.changes = changes;
    changes.listChangingFormats().stream()
        .filter(this::isMonitored)
        .forEach(formatsWithoutBaseline::add);
  }

  /** Adds failures to the current window, and returns why the change must halt, if it must. */
  public Optional<String> recordFailures(String format, long failureCount) {
    long windowCount = windowCounts.merge(format, failureCount, Long::sum);
    long baselineCount = baselineCounts.getOrDefault(format, 0L);
    if (windowCount < MIN_RISE + BASELINE_FACTOR * baselineCount
        || formatsWithoutBaseline.contains(format)
        || !isMonitored(format)) {
      return Optional.empty();
    }
    // An operator who resumes the change accepts this rate.
    formatsWithoutBaseline.add(format);
    return Optional.of(
        "decode and conversion failures rose from %d to %d in %d s"
            .formatted(baselineCount, windowCount, WINDOW.toSeconds()));
  }

  /** Returns whether the current window has too few failures to halt a change of {@code format}. */
  public boolean hasFewFailures(String format) {
    return windowCounts.getOrDefault(format, 0L) < MIN_RISE;
  }

  public void closeWindow() {
    Predicate<String> measuresBaseline =
        format -> formatsWithoutBaseline.contains(format) || !isMonitored(format);
    baselineCounts.keySet().removeIf(measuresBaseline);
    windowCounts.keySet().removeIf(measuresBaseline.negate());
    baselineCounts.putAll(windowCounts);
    windowCounts.clear();
    formatsWithoutBaseline.clear();
  }

  private boolean isMonitored(String format) {
    return changes.listUnfinishedChanges(format).stream()
            .anyMatch(
                change -> change.getPauseReason().isEmpty() && change.getPhase() != Phase.PENDING)
        && !changes.isRollingBack(format);
  }
}
