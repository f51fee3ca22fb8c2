package io.phasegate.harness.checker;

import io.phasegate.harness.history.Event;
import io.phasegate.harness.history.Event.Stage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Names the phase that each instant of a run belongs to, for the latency figures. */
final class PhaseWindows {
  static final String BASELINE = "BASELINE";
  static final String REDEPLOYMENT = "REDEPLOYMENT";
  static final String MIGRATED = "MIGRATED";

  /** Follows the name of a phase while its backfill is stopped for a paired window. */
  static final String STOPPED_SUFFIX = "_STOPPED";

  private static final String MIGRATING = "MIGRATING";
  private static final String OVERLOAD = "OVERLOAD";
  private static final String ROLLOUT = "ROLLOUT";
  private static final Set<String> PHASES_BEFORE_SWITCH = Set.of(ROLLOUT, "PENDING", "EXPANDED");

  /** A period of one phase. A phase can have several. */
  record Window(String phase, long startMicros, long endMicros) {}

  private final NavigableMap<Long, @Nullable String> phasesByStartMicros = new TreeMap<>();
  private final List<Window> windows = new ArrayList<>();

  PhaseWindows(Timeline timeline) {
    Map<String, String> phasesByFormat = new HashMap<>();
    Stage stage = Stage.SETUP;
    String latestPhase = ROLLOUT;
    String suffix = "";
    for (Event event : timeline.events()) {
      if (event instanceof Event.StageStarted started) {
        stage = started.stage();
        latestPhase = ROLLOUT;
      } else if (event instanceof Event.PhaseObserved observed) {
        if (!observed.phase().equals(phasesByFormat.put(observed.format(), observed.phase()))) {
          latestPhase = observed.phase();
        }
      } else if (event instanceof Event.BackfillToggled toggled) {
        suffix = toggled.stopped() ? STOPPED_SUFFIX : "";
      } else {
        continue;
      }
      // The backfill of one format loads the whole cluster, whatever the phase of the others.
      startWindow(
          event.timeMicros(),
          switch (stage) {
            case BASELINE -> BASELINE;
            case REDEPLOYMENT -> REDEPLOYMENT;
            case CHANGE ->
                (phasesByFormat.containsValue(MIGRATING) ? MIGRATING : latestPhase) + suffix;
            case OVERLOAD -> OVERLOAD;
            case SETUP, VERIFICATION -> null;
          });
    }
  }

  /** Returns the phase at {@code micros}, or null if that time is not measured. */
  @Nullable String findPhase(long micros) {
    Map.Entry<Long, @Nullable String> window = phasesByStartMicros.floorEntry(micros);
    return window == null ? null : window.getValue();
  }

  boolean isOverloaded(long micros) {
    return OVERLOAD.equals(findPhase(micros));
  }

  long getDurationMicros(String phase) {
    return windows.stream()
        .filter(window -> window.phase.equals(phase))
        .mapToLong(window -> window.endMicros - window.startMicros)
        .sum();
  }

  List<Window> getWindows() {
    return windows;
  }

  static boolean isBeforeSwitch(String phase) {
    return PHASES_BEFORE_SWITCH.contains(phase);
  }

  private void startWindow(long micros, @Nullable String phase) {
    Map.Entry<Long, @Nullable String> previous = phasesByStartMicros.lastEntry();
    if (previous != null && previous.getValue() != null) {
      windows.add(new Window(previous.getValue(), previous.getKey(), micros));
    }
    phasesByStartMicros.put(micros, phase);
  }
}
