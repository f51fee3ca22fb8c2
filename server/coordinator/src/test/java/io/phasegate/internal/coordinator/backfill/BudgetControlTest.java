package io.phasegate.internal.coordinator.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.LatencyReport;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the budget against latency traces whose share of harm is known. */
class BudgetControlTest {
  private static final int WARM_UP_SECONDS = 60;
  private static final int SAMPLES_PER_STEP = 5_000 / BudgetModel.STEPS_PER_SECOND;
  private static final double MEDIAN_MICROS = 4_000;

  /** {@code p99Ratio} compares the p99 with that of the same trace and no backfill. */
  private record Outcome(double meanConcurrency, double p99Ratio) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void risesThroughNoiseThatItDoesNotCause(long seed) {
    assertThat(runTrace(createNoise(seed), 0, 0, 0).meanConcurrency()).isGreaterThan(5);
  }

  @Test
  void limitsItsHarmUnderNoise() {
    List<Outcome> outcomes =
        LongStream.rangeClosed(1, 5)
            .mapToObj(seed -> runTrace(createNoise(seed), 0.5, 0, 0))
            .toList();

    assertThat(outcomes.stream().mapToDouble(Outcome::p99Ratio).average().orElseThrow())
        .isLessThan(1.2);
    assertThat(outcomes)
        .allMatch(outcome -> outcome.p99Ratio() < 1.2 && outcome.meanConcurrency() > 0.15);
  }

  @Test
  void usesTheHeadroomOfAQuietFleet() {
    Outcome outcome = runTrace(second -> 1, 0.5, 0, 0);

    assertThat(outcome.p99Ratio()).isBetween(1.1, 1.2);
  }

  @Test
  void doesNotAdoptHarmThatOutlastsItsBatches() {
    assertThat(runTrace(second -> 1, 0.5, 4, 0).p99Ratio()).isLessThan(1.2);
  }

  @Test
  void doesNotAdoptTheHarmOfItsMinimum() {
    assertThat(runTrace(second -> 1, 50, 0, 0).meanConcurrency()).isLessThan(0.03);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.25, 2})
  void risesSoonAfterASwitchThatSlowsTheForeground(double slowdown) {
    List<Outcome> outcomes =
        LongStream.rangeClosed(1, 5)
            .mapToObj(seed -> runTrace(createStep(seed, slowdown), 0.05, 0, 0, 90))
            .toList();

    assertThat(outcomes.stream().mapToDouble(Outcome::meanConcurrency).average().orElseThrow())
        .isGreaterThan(1.2);
    assertThat(outcomes.stream().mapToDouble(Outcome::p99Ratio).average().orElseThrow())
        .isLessThan(1.2);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.16, 1.17, 1.18, 1.19})
  void leavesItsMinimumAfterASwitchThatSlowsTheForegroundWithinTheLimit(double slowdown) {
    Outcome outcome =
        runTrace(second -> second < 0 ? 1 : slowdown, second -> second < 20 ? 50 : 0, 0, 120, 180);

    assertThat(outcome.meanConcurrency()).isGreaterThan(AdaptiveBudget.INITIAL_CONCURRENCY);
  }

  @Test
  void isNotMisledByALatencyThatFallsAfterTheSwitch() {
    Outcome outcome =
        runTrace(second -> second < 0 ? 1 : 1 + Math.exp(-second / 2.0), 0.05, 0, 10, 40);

    assertThat(outcome.meanConcurrency()).isGreaterThan(2);
    assertThat(outcome.p99Ratio()).isLessThan(1.2);
  }

  @Test
  void doesNotAdoptLastingHarmAboveARaisedBaseline() {
    assertThat(runTrace(second -> second < 0 ? 1 : 2, 0.5, 4, 0).p99Ratio()).isLessThan(1.2);
  }

  @Test
  void continuesBesideASlowMachine() {
    assertThat(runTrace(second -> second < 10 ? 1 : 4, 0, 0, 30).meanConcurrency())
        .isGreaterThan(6);
  }

  @Test
  void restoresTheLimitAfterAnIncident() {
    assertThat(runTrace(second -> second >= 10 && second < 60 ? 4 : 1, 0.5, 0, 200).p99Ratio())
        .isLessThan(1.2);
  }

  /** Returns factors whose 10 s p99s span a factor of about four, as on 29 idle shared machines. */
  private static IntToDoubleFunction createNoise(long seed) {
    Random random = new Random(seed);
    double[] level = {0};
    return second -> {
      level[0] = 0.9 * level[0] + 0.18 * random.nextGaussian();
      return Math.exp(level[0]);
    };
  }

  /** Returns factors that rise to {@code slowdown} at the switch, and scatter by 15% a second. */
  private static IntToDoubleFunction createStep(long seed, double slowdown) {
    Random random = new Random(seed);
    return second -> (second < 0 ? 1 : slowdown) * Math.exp(0.15 * random.nextGaussian());
  }

  private static Outcome runTrace(
      IntToDoubleFunction noise, double harm, int lingerSeconds, int firstMeasuredSecond) {
    return runTrace(noise, harm, lingerSeconds, firstMeasuredSecond, 600);
  }

  private static Outcome runTrace(
      IntToDoubleFunction noise,
      double harm,
      int lingerSeconds,
      int firstMeasuredSecond,
      int endSecond) {
    return runTrace(noise, second -> harm, lingerSeconds, firstMeasuredSecond, endSecond);
  }

  /**
   * Runs a backfill until {@code endSecond}, of which each unit of concurrency adds {@code harm}
   * times the latency, for {@code lingerSeconds} longer than it runs.
   */
  private static Outcome runTrace(
      IntToDoubleFunction noise,
      IntToDoubleFunction harm,
      int lingerSeconds,
      int firstMeasuredSecond,
      int endSecond) {
    BudgetModel model = new BudgetModel();
    Random random = new Random(0);
    Histogram actual = new Histogram(3);
    Histogram unharmed = new Histogram(3);
    double[] recentBatchCounts = new double[lingerSeconds * BudgetModel.STEPS_PER_SECOND + 1];
    double concurrencySum = 0;
    for (int second = -WARM_UP_SECONDS; second < endSecond; second++) {
      if (second == 0) {
        model.budget.startConversion();
        model.activeShards = List.of(BudgetModel.TABLE);
      }
      boolean isMeasured = second >= firstMeasuredSecond;
      double harmPerBatch = harm.applyAsDouble(second);
      double medianMicros = MEDIAN_MICROS * noise.applyAsDouble(second);
      double concurrency =
          model.runSeconds(
              1,
              () -> {
                recentBatchCounts[(int) (model.getStepCount() % recentBatchCounts.length)] =
                    model.getBatchCount(BudgetModel.TABLE);
                double harmFactor =
                    1 + harmPerBatch * Arrays.stream(recentBatchCounts).max().orElseThrow();
                LatencyReport.Builder report = model.createReport("table-write");
                for (int sample = 0; sample < SAMPLES_PER_STEP; sample++) {
                  double micros = medianMicros * Math.exp(0.3 * random.nextGaussian());
                  report.addBucketMicros((int) (micros * harmFactor)).addBucketCounts(1);
                  if (isMeasured) {
                    actual.recordValue((long) (micros * harmFactor));
                    unharmed.recordValue((long) micros);
                  }
                }
                model.sendClientReport(report.build());
              });
      concurrencySum += isMeasured ? concurrency : 0;
    }
    return new Outcome(
        concurrencySum / (endSecond - firstMeasuredSecond),
        (double) actual.getValueAtPercentile(99) / (double) unharmed.getValueAtPercentile(99));
  }
}
