package io.phasegate.simulator.random;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/** The faults in effect, each of which ends after its own duration. */
final class ActiveFaults {
  private final RunContext run;
  private final HealthModel health;
  private final Map<Long, Runnable> repairs = new TreeMap<>();

  ActiveFaults(RunContext run, HealthModel health) {
    this.run = run;
    this.health = health;
  }

  /** Runs {@code repair} after a random time that can exceed the session or operation timeout. */
  void addFault(Runnable repair) {
    Duration duration =
        run.drawBoolean(0.6)
            ? run.drawDuration(1, 1000)
            : run.drawDuration(1000, run.drawBoolean(0.9) ? 5000 : 40_000);
    addFault(duration, repair);
  }

  void addFault(Duration duration, Runnable repair) {
    long faultId = run.generateId();
    run.recordEvent("faults.total", "faultId=" + faultId + " duration=" + duration);
    repairs.put(faultId, repair);
    health.updateHealth();
    run.simulation.schedule(duration, () -> endFault(faultId));
  }

  /** Like {@link #addFault(Runnable)}, for a fault that impairs a process on {@code host}. */
  void addHostFault(String host, Runnable repair) {
    health.addFault(host);
    addFault(
        () -> {
          health.removeFault(host);
          repair.run();
        });
  }

  int getFaultCount() {
    return repairs.size();
  }

  void endAllFaults() {
    // A repair can start the next stage of its fault.
    while (!repairs.isEmpty()) {
      endFault(repairs.keySet().iterator().next());
    }
  }

  private void endFault(long faultId) {
    Runnable repair = repairs.remove(faultId);
    if (repair != null) {
      run.recordEvent("faults.ended", "faultId=" + faultId);
      repair.run();
      health.updateHealth();
    }
  }
}
