package io.phasegate.internal.coordinator.backfill;

import io.phasegate.internal.protocol.LatencyReport;
import io.phasegate.internal.protocol.RunQueueReport;
import java.util.EnumMap;
import java.util.Map;

/**
 * Limits the time for which a node's request threads wait for a processor. A node cannot see that
 * wait in its own latency, because most of it precedes the reading of a request.
 */
final class RunQueueSignal implements Signal {
  /** The wait, as a share of the running time, below which requests are rarely delayed. */
  private static final double NEGLIGIBLE_WAIT_RATIO = 0.1;

  private static final double PERMITTED_FACTOR = 3;

  /** The largest margin of the clients for which {@link #PERMITTED_FACTOR} was measured. */
  private static final double REFERENCE_MARGIN_MICROS = 3000;

  private static final double STANDARD_ERROR_COUNT = 2;

  /** The wait of threads that hardly run is noise. */
  private static final long MIN_RUN_MICROS = 20_000;

  private final String nodeId;
  private final HarmEstimator logWait = new HarmEstimator(STANDARD_ERROR_COUNT);
  private final Map<LatencyReport.Slot, RunQueueReport> slots =
      new EnumMap<>(LatencyReport.Slot.class);
  private double latestWaitRatio;
  private boolean isMeasured;

  RunQueueSignal(String nodeId) {
    this.nodeId = nodeId;
    logWait.setPermittedRise(StrictMath.log(PERMITTED_FACTOR));
  }

  void addReport(RunQueueReport report) {
    slots.merge(
        report.getSlot(),
        report,
        (sum, addend) ->
            sum.toBuilder()
                .setRunMicros(sum.getRunMicros() + addend.getRunMicros())
                .setWaitMicros(sum.getWaitMicros() + addend.getWaitMicros())
                .build());
  }

  @Override
  public void closeWindow(Usage usage) {
    logWait.advanceWindow(usage);
    long runMicros = slots.values().stream().mapToLong(RunQueueReport::getRunMicros).sum();
    if (runMicros > 0) {
      isMeasured = runMicros >= MIN_RUN_MICROS;
    }
    for (RunQueueReport slot : slots.values()) {
      if (slot.getRunMicros() >= MIN_RUN_MICROS) {
        boolean isStopped = slot.getSlot() == LatencyReport.Slot.STOPPED;
        double waitRatio = (double) slot.getWaitMicros() / slot.getRunMicros();
        latestWaitRatio = isStopped ? latestWaitRatio : waitRatio;
        logWait.addMeasurement(
            StrictMath.log(NEGLIGIBLE_WAIT_RATIO + waitRatio),
            (double) slot.getRunMicros() / runMicros,
            isStopped ? usage.stopBatches() : usage);
      }
    }
    slots.clear();
  }

  @Override
  public void setClientMargin(double marginMicros) {
    logWait.setPermittedRise(
        StrictMath.log(
            1 + (PERMITTED_FACTOR - 1) * Math.max(1, marginMicros / REFERENCE_MARGIN_MICROS)));
  }

  @Override
  public double getMaxUsage() {
    return isMeasured ? logWait.getMaxUsage(1) : Double.POSITIVE_INFINITY;
  }

  @Override
  public String describeMeasurement() {
    double baselineRatio = StrictMath.exp(logWait.getBaseline()) - NEGLIGIBLE_WAIT_RATIO;
    return "node=%s has processorWaitPercent=%d, and about %d without the backfill"
        .formatted(
            nodeId,
            Math.round(100 * latestWaitRatio),
            Math.round(100 * Math.max(0, baselineRatio)));
  }

  @Override
  public void forgetHarm() {
    logWait.forgetHarm();
  }
}
