package io.phasegate.internal.membership.backfill;

import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.ThreadTimes;
import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.LatencyReport.Slot;
import io.phasegate.internal.protocol.RunQueueReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Collects the run-queue wait of a node's request threads for its heartbeats. Thread-safe. */
public final class RunQueueRecorder {
  private final Environment environment;
  private final List<RunQueueReport> reports = new ArrayList<>();
  private ThreadTimes previousTimes = ThreadTimes.ZERO;
  private Slot slot = Slot.RUNNING;
  private boolean awaitsStop;

  public RunQueueRecorder(Environment environment) {
    this.environment = environment;
  }

  /** Schedules samples at the bounds of the stop that {@code response} announces. */
  public synchronized void updateSchedule(Directive response) {
    if (response.getStopDelayNanos() > 0
        && !awaitsStop
        && !previousTimes.equals(ThreadTimes.ZERO)) {
      awaitsStop = true;
      Duration delay = Duration.ofNanos(response.getStopDelayNanos());
      environment.schedule(delay.plus(ShortStop.MEASUREMENT_START), () -> enterSlot(Slot.STOPPED));
      environment.schedule(delay.plus(ShortStop.MEASUREMENT_END), () -> enterSlot(Slot.RUNNING));
    }
  }

  /** Moves what was recorded since the previous call to {@code heartbeat}. */
  public synchronized void drainTo(Heartbeat.Builder heartbeat) {
    sampleTimes();
    heartbeat.addAllRunQueueReports(reports);
    reports.clear();
  }

  private synchronized void enterSlot(Slot nextSlot) {
    sampleTimes();
    slot = nextSlot;
    awaitsStop = nextSlot == Slot.STOPPED;
  }

  private void sampleTimes() {
    ThreadTimes times = environment.sampleRequestThreadTimes();
    if (previousTimes.runNanos() > 0
        && times.runNanos() > previousTimes.runNanos()
        && times.waitNanos() >= previousTimes.waitNanos()) {
      reports.add(
          RunQueueReport.newBuilder()
              .setSlot(slot)
              .setRunMicros((times.runNanos() - previousTimes.runNanos()) / 1000)
              .setWaitMicros((times.waitNanos() - previousTimes.waitNanos()) / 1000)
              .build());
    }
    previousTimes = times;
  }
}
