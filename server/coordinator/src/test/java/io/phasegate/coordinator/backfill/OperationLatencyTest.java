package io.phasegate.coordinator.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.protocol.LatencyReport;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OperationLatencyTest {
  private static final int SAMPLE_COUNT = 1000;
  private static final int USUAL_SLOW_COUNT = 6;

  private final OperationLatency latency = new OperationLatency();

  @BeforeEach
  void stallDuringBackfill() {
    closeWindow(true, 0);
    assertThat(closeWindow(false, USUAL_SLOW_COUNT)).isLessThan(1);
    closeWindow(false, SAMPLE_COUNT);
  }

  @Test
  void lowersTheTargetForABoundedTimeAfterAStall() {
    List<Double> targetRatios =
        IntStream.range(0, 90).mapToObj(window -> closeWindow(false, USUAL_SLOW_COUNT)).toList();

    assertThat(targetRatios.subList(0, 30)).allMatch(ratio -> ratio > 1);
    assertThat(targetRatios.subList(60, 90)).allMatch(ratio -> ratio < 1);
  }

  @Test
  void restoresTheTargetForTheNextBackfill() {
    closeWindow(true, 0);

    assertThat(closeWindow(false, USUAL_SLOW_COUNT)).isLessThan(1);
  }

  private double closeWindow(boolean isBaseline, int slowCount) {
    latency.recordReport(
        LatencyReport.newBuilder()
            .addAllBucketMicros(List.of(5000, 50_000))
            .addAllBucketCounts(List.of(SAMPLE_COUNT - slowCount, slowCount))
            .build());
    return latency.closeWindow(isBaseline, SAMPLE_COUNT);
  }
}
