package io.phasegate.internal.coordinator.backfill;

import static io.phasegate.internal.coordinator.backfill.AdaptiveBudget.MAX_CONCURRENCY;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.internal.protocol.LatencyReport;
import io.phasegate.internal.protocol.RunQueueReport;
import io.phasegate.protocol.StoreKind;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Many nodes, of which one is far more sensitive to the backfill than the others. The clients' p99
 * is 145 ms, so their margin is 29 ms, and a node's own time is about 3 ms.
 */
class SlowNodeBudgetTest {
  private static final int HOST_COUNT = 48;
  private static final int SHARDS_PER_GROUP = 6;
  private static final int REPLICA_COUNT = 3;
  private static final int SLOW_HOST_INDEX = 0;
  private static final double NORMAL_HARM_MICROS = 10;
  private static final double NORMAL_HARM_WAIT_RATIO = 0.002;

  /** Takes a shard 120 s at the maximum budget. */
  private static final long RECORD_COUNT = 96_000_000;

  private static final List<ShardId> SHARDS =
      IntStream.range(0, HOST_COUNT / REPLICA_COUNT * SHARDS_PER_GROUP)
          .mapToObj(index -> new ShardId(StoreKind.TABLE, index))
          .toList();

  private final Random random = new Random(1);
  private final BudgetModel model =
      new BudgetModel(
          CoordinatorConfig.DEFAULT_MIN_BACKFILL_CONCURRENCY, SlowNodeBudgetTest::listNodeIds);

  // What each batch in progress adds on the slow node.
  private double slowHarmMicros = NORMAL_HARM_MICROS;
  private double slowHarmWaitRatio = NORMAL_HARM_WAIT_RATIO;

  @Test
  void leavesNoTailForNodeLatencyWithinTheClientsMargin() {
    slowHarmMicros = 200;

    assertThat(measureTailShare()).isLessThan(0.05);
  }

  @Test
  void leavesNoTailForProcessorWaitWithinTheClientsMargin() {
    slowHarmWaitRatio = 0.05;

    assertThat(measureTailShare()).isLessThan(0.05);
  }

  @Test
  void slowsOnlyTheShardsOfNodeWhoseLatencyExceedsTheClientsMargin() {
    slowHarmMicros = 5000;
    model.runSeconds(30, this::sendReports);
    model.activeShards = SHARDS;
    model.runSeconds(30, this::sendReports);

    double meanHarmMicros =
        slowHarmMicros * SHARDS_PER_GROUP * model.runSeconds(30, this::sendReports);

    // A node may use 1.5 times the margin. At the maximum budget it would add 240 ms.
    assertThat(meanHarmMicros).isBetween(0.5 * 29_000, 1.5 * 29_000);
    assertThat(SHARDS.subList(SHARDS_PER_GROUP, SHARDS.size()))
        .allMatch(shard -> model.budget.getShardConcurrency(shard) == MAX_CONCURRENCY);
  }

  /** Converts all records, and returns the share of the time that the last 2% of them take. */
  private double measureTailShare() {
    model.runSeconds(30, this::sendReports);
    SHARDS.forEach(shard -> model.remainingCounts.put(shard, RECORD_COUNT));
    int secondCount = 0;
    int tailSecondCount = 0;
    for (; !model.remainingCounts.isEmpty(); secondCount++) {
      long remainingCount = model.remainingCounts.values().stream().reduce(0L, Long::sum);
      tailSecondCount += remainingCount < 0.02 * RECORD_COUNT * SHARDS.size() ? 1 : 0;
      model.activeShards = SHARDS.stream().filter(model.remainingCounts::containsKey).toList();
      model.runSeconds(1, this::sendReports);
      model.remainingCounts.values().removeIf(count -> count == 0);
    }
    return (double) tailSecondCount / secondCount;
  }

  private static List<String> listNodeIds(ShardId shard) {
    int firstIndex = shard.index() / SHARDS_PER_GROUP * REPLICA_COUNT;
    return IntStream.range(firstIndex, firstIndex + REPLICA_COUNT)
        .mapToObj(index -> "table-" + index)
        .toList();
  }

  private void sendReports() {
    model.sendClientReport(
        model
            .createReport("cache-read")
            .addAllBucketMicros(List.of(77_000, 110_000, 145_000))
            .addAllBucketCounts(List.of(400, 90, 10))
            .build());
    for (int firstIndex = 0; firstIndex < HOST_COUNT; firstIndex += REPLICA_COUNT) {
      int firstShard = firstIndex / REPLICA_COUNT * SHARDS_PER_GROUP;
      double batchCount =
          SHARDS.subList(firstShard, firstShard + SHARDS_PER_GROUP).stream()
              .mapToDouble(model::getBatchCount)
              .sum();
      IntStream.range(firstIndex, firstIndex + REPLICA_COUNT)
          .forEach(index -> sendNodeReports(index, batchCount));
    }
  }

  private void sendNodeReports(int nodeIndex, double batchCount) {
    boolean isSlow = nodeIndex == SLOW_HOST_INDEX;
    double meanMicros = 3000 + batchCount * (isSlow ? slowHarmMicros : NORMAL_HARM_MICROS);
    double waitRatio = 0.1 + batchCount * (isSlow ? slowHarmWaitRatio : NORMAL_HARM_WAIT_RATIO);
    LatencyReport latency =
        model
            .createReport("table.commit")
            .addBucketMicros((int) (meanMicros * drawNoiseFactor()))
            .addBucketCounts(2)
            .build();
    RunQueueReport runQueue =
        RunQueueReport.newBuilder()
            .setSlot(model.getSlot())
            .setRunMicros(10_000)
            .setWaitMicros((long) (10_000 * waitRatio * drawNoiseFactor()))
            .build();
    model.sendReport(
        budget -> {
          budget.recordNodeLatency("table-" + nodeIndex, latency);
          budget.recordRunQueue("table-" + nodeIndex, runQueue);
        });
  }

  private double drawNoiseFactor() {
    return StrictMath.exp(0.3 * random.nextGaussian());
  }
}
