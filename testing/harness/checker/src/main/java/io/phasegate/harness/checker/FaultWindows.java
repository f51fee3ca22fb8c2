package io.phasegate.harness.checker;

import io.phasegate.harness.history.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The periods in which a slow node or a repair must not show in the latencies. */
final class FaultWindows {
  /** The time that a cluster has to route around a slow node. */
  private static final long DETECTION_MICROS = 3_000_000;

  record Window(String fault, long startMicros, long endMicros) {}

  private final List<Window> windows;

  FaultWindows(Timeline timeline, FaultLog faults) {
    windows =
        timeline.getEvents(Event.NodeSlowed.class).stream()
            .map(
                event ->
                    new Window(
                        event.fault(),
                        event.timeMicros() + DETECTION_MICROS,
                        event.timeMicros() + event.durationMicros()))
            .collect(Collectors.toCollection(ArrayList::new));
    List<Event.NodeRepaired> repairs = timeline.getEvents(Event.NodeRepaired.class);
    if (!repairs.isEmpty()) {
      windows.add(
          new Window(
              "repair",
              repairs.stream().mapToLong(faults::getRepairStartMicros).min().orElseThrow(),
              repairs.stream().mapToLong(Event.NodeRepaired::timeMicros).max().orElseThrow()));
    }
  }

  @Nullable Window findWindow(long micros) {
    for (Window window : windows) {
      if (window.startMicros <= micros && micros < window.endMicros) {
        return window;
      }
    }
    return null;
  }
}
