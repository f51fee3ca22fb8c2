package io.phasegate.internal.coordinator.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.LatencyReport;
import io.phasegate.protocol.StoreKind;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Judges the p99 of a whole conversion as a scenario does. The model has the figures of cache reads
 * in journal/time-breakdown.md: a median of 0.9 ms, a p99 of 3.1, and harm mostly in the tail.
 */
class PhaseLimitTest {
  private static final int SAMPLES_PER_STEP = 400;
  private static final int BASELINE_SECONDS = 40;
  private static final int ROLLOUT_SECONDS = 60;
  private static final int CONVERSION_SECONDS = 100;
  private static final List<ShardId> SHARDS =
      Stream.of(StoreKind.TABLE, StoreKind.QUEUE, StoreKind.CACHE)
          .flatMap(store -> IntStream.range(0, 3).mapToObj(index -> new ShardId(store, index)))
          .toList();

  /** {@code marginShare} is the rise of the p99, as a share of the 1 ms that is permitted. */
  record Outcome(double meanConcurrency, double marginShare) {}

  @ParameterizedTest
  @CsvSource({"1, 0.1", "0.3, 0.1", "0.3, 0"})
  void holdsTheLimitAndUsesMostOfIt(double harm, double switchSeconds) {
    List<Outcome> outcomes =
        LongStream.rangeClosed(1, 8)
            .mapToObj(seed -> runConversion(seed, harm, switchSeconds))
            .toList();

    assertThat(outcomes).allMatch(outcome -> outcome.marginShare() < 1);
    assertThat(outcomes.stream().mapToDouble(Outcome::marginShare).average().orElseThrow())
        .isGreaterThan(0.6);
  }

  @Test
  void holdsTheLimitAfterASwitchWhoseCompilationsSlowEveryCall() {
    DoubleUnaryOperator slowdown = second -> second < 2 ? 2.2 : second < 5 ? 1.4 : 1;

    assertThat(
            LongStream.rangeClosed(1, 8)
                .mapToObj(seed -> runConversion(seed, 0.1, slowdown, second -> 0)))
        .allMatch(outcome -> outcome.marginShare() < 1);
  }

  /** The calls of the first {@code switchSeconds} take 20 ms longer. */
  static Outcome runConversion(long seed, double harm, double switchSeconds) {
    return runConversion(seed, harm, second -> 1, second -> second < switchSeconds ? 20_000 : 0);
  }

  /**
   * A budget of 1 on every shard adds {@code harm} times 2 ms to the p99. The functions map the
   * seconds since the switch to a factor and to a delay of every call.
   */
  static Outcome runConversion(
      long seed, double harm, DoubleUnaryOperator slowdown, DoubleUnaryOperator delayMicros) {
    BudgetModel model = new BudgetModel();
    Random random = new Random(seed);
    Histogram baseline = new Histogram(3);
    Histogram conversion = new Histogram(3);
    model.runSeconds(BASELINE_SECONDS, () -> baseline.add(reportStep(model, random, 0, 1, 0)));
    model.runSeconds(ROLLOUT_SECONDS, () -> reportStep(model, random, 0.5, 1, 0));
    model.budget.startConversion();
    model.activeShards = SHARDS;
    long switchStep = model.getStepCount();
    double meanConcurrency =
        model.runSeconds(
            CONVERSION_SECONDS,
            () -> {
              double second =
                  (double) (model.getStepCount() - switchStep) / BudgetModel.STEPS_PER_SECOND;
              double load =
                  harm * SHARDS.stream().mapToDouble(model::getBatchCount).sum() / SHARDS.size();
              conversion.add(
                  reportStep(
                      model,
                      random,
                      load,
                      slowdown.applyAsDouble(second),
                      delayMicros.applyAsDouble(second)));
            });
    return new Outcome(
        meanConcurrency,
        (conversion.getValueAtPercentile(99) - baseline.getValueAtPercentile(99)) / 1e3);
  }

  /** Some steps have a stall, which delays the calls that arrive during it. */
  private static Histogram reportStep(
      BudgetModel model, Random random, double load, double slowdown, double delayMicros) {
    double stallMicros =
        random.nextDouble() < 0.1 + 0.5 * load ? -2_500 * Math.log(random.nextDouble()) : 0;
    double medianMicros =
        900 * slowdown * (1 + 0.15 * load) * Math.exp(0.1 * random.nextGaussian());
    Histogram latencies = new Histogram(2);
    for (int sample = 0; sample < SAMPLES_PER_STEP; sample++) {
      latencies.recordValue(
          (long)
              (medianMicros * Math.exp(0.47 * random.nextGaussian())
                  + Math.max(0, stallMicros - 50_000 * random.nextDouble())
                  + delayMicros));
    }
    LatencyReport.Builder report = model.createReport("cache-read");
    latencies
        .recordedValues()
        .forEach(
            bucket ->
                report
                    .addBucketMicros((int) bucket.getValueIteratedTo())
                    .addBucketCounts((int) bucket.getCountAtValueIteratedTo()));
    model.sendClientReport(report.build());
    return latencies;
  }
}
