package io.phasegate.relay;

import io.phasegate.core.runtime.Environment;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Paces one process's attempts to reach nodes through the relays that are not its alternates. Each
 * attempt opens a connection, and every process makes them while a node is down. Thread-safe.
 */
final class FurtherRelayPacer {
  private static final Duration ATTEMPT_INTERVAL = Duration.ofSeconds(4);

  private final Environment environment;

  /** A timer is pending unless this is empty. */
  private final Set<NodeRoute> waitingRoutes = new LinkedHashSet<>();

  FurtherRelayPacer(Environment environment) {
    this.environment = environment;
  }

  /** Calls {@link NodeRoute#tryFurtherRelay} once, after the routes that asked earlier. */
  synchronized void requestAttempt(NodeRoute route) {
    if (waitingRoutes.isEmpty()) {
      scheduleAttempt();
    }
    waitingRoutes.add(route);
  }

  private void scheduleAttempt() {
    environment.schedule(ATTEMPT_INTERVAL, () -> takeRoute().tryFurtherRelay());
  }

  private synchronized NodeRoute takeRoute() {
    NodeRoute route = waitingRoutes.iterator().next();
    waitingRoutes.remove(route);
    if (!waitingRoutes.isEmpty()) {
      scheduleAttempt();
    }
    return route;
  }
}
