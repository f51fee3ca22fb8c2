package io.phasegate.harness.checker;

import io.phasegate.harness.history.Event;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The periods in which a slow node must no longer show in the latencies. */
final class FaultWindows {
  /** The time that a cluster has to route around a slow node. */
  private static final long DETECTION_MICROS = 3_000_000;

  record Window(String fault, long startMicros, long endMicros) {}

  private final List<Window> windows;

  FaultWindows(Timeline timeline) {
    windows =
        timeline.getEvents(Event.NodeSlowed.class).stream()
            .map(
                event ->
                    new Window(
                        event.fault(),
                        event.timeMicros() + DETECTION_MICROS,
                        event.timeMicros() + event.durationMicros()))
            .toList();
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
