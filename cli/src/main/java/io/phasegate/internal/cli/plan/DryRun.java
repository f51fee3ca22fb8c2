package io.phasegate.internal.cli.plan;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.FenceRules;
import io.phasegate.core.store.Stores;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.ScannedRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Converts stored records in memory, with read-only requests and without joining the fleet.
 *
 * @param sampleSize divided among the shards in proportion to their record counts
 * @param assumedRecordsPerSecond the backfill's rate, or null to predict it for {@code threadCount}
 *     busy processors
 */
public record DryRun(
    Format<?> format,
    int targetVersion,
    long sampleSize,
    int threadCount,
    @Nullable Integer assumedRecordsPerSecond,
    Duration timeout) {
  private static final double NANOS_PER_SECOND = 1e9;

  /** The steps, a cold worker and the rise of the budget. */
  private static final long STARTUP_SECONDS = 5;

  /** Blocks until the records are checked, or throws TIMEOUT. */
  public PlanReport createReport(Stores stores, FleetState state) {
    checkVersions(state);
    List<String> contractBlockers =
        TableTrial.inspectChange(stores, format.getName(), targetVersion);
    Map<ShardReader, Long> recordCounts = countRecords(stores);
    long totalCount = recordCounts.values().stream().mapToLong(Long::longValue).sum();
    TrialConversion conversion = new TrialConversion(format, targetVersion);
    FailureLog failures = new FailureLog();
    LongAdder checkedCount = new LongAdder();
    List<Runnable> scans = new ArrayList<>();
    recordCounts.forEach(
        (reader, count) -> {
          // Counts can be estimates, so a full run reads to the end of every shard.
          long maxRecordCount =
              sampleSize >= totalCount
                  ? Long.MAX_VALUE
                  : (long) Math.ceil((double) sampleSize * count / totalCount);
          TableTrial trial = new TableTrial(reader, failures);
          Consumer<ScannedRecord> check =
              record -> {
                checkedCount.increment();
                conversion
                    .convertRecord(
                        record.getEnvelope(), converted -> trial.addRecord(record, converted))
                    .ifPresent(reason -> failures.addFailure(reader, record, reason));
              };
          scans.add(
              () -> {
                reader.readRecords(state.getEpoch(), maxRecordCount, check);
                trial.checkBatch();
              });
        });
    long startNanos = System.nanoTime();
    runScans(scans);
    double elapsedSeconds = (System.nanoTime() - startNanos) / NANOS_PER_SECOND;
    long stagedCount =
        sumCounts(
            recordCounts,
            (reader, count) ->
                count >= reader.store().getMinStagedRecordCount().orElse(Long.MAX_VALUE));
    boolean isBuiltIn =
        sumCounts(
                recordCounts,
                (reader, count) -> reader.store().getNodeIds(reader.shard()).isEmpty())
            == 0;
    long recordsPerSecond;
    long startupSeconds = 0;
    if (assumedRecordsPerSecond != null) {
      recordsPerSecond = assumedRecordsPerSecond;
    } else if (isBuiltIn && conversion.costSample.isFull()) {
      recordsPerSecond =
          Math.max(
              1,
              Math.round(
                  threadCount * NANOS_PER_SECOND / conversion.costSample.measureRecordNanos()));
      startupSeconds = STARTUP_SECONDS;
    } else {
      recordsPerSecond = Math.max(1, Math.round(checkedCount.sum() / elapsedSeconds));
    }
    double convertedCount = (double) Math.max(1, checkedCount.sum() - failures.getFailureCount());
    long stagedBytes =
        Math.round(
            stagedCount
                / convertedCount
                * (double) conversion.contractedBytes.sum()
                * conversion.costSample.measureCompressionRatio());
    return new PlanReport(
        format.getName(),
        targetVersion,
        totalCount,
        checkedCount.sum(),
        failures.getFailureCount(),
        failures.listExamples(),
        conversion.listLossyFields(),
        contractBlockers,
        conversion.currentBytes.sum(),
        conversion.convertedBytes.sum(),
        conversion.contractedBytes.sum(),
        recordsPerSecond,
        startupSeconds + (totalCount + recordsPerSecond - 1) / recordsPerSecond,
        stagedCount / recordsPerSecond,
        stagedBytes);
  }

  private static long sumCounts(
      Map<ShardReader, Long> recordCounts, BiPredicate<ShardReader, Long> selector) {
    return recordCounts.entrySet().stream()
        .filter(entry -> selector.test(entry.getKey(), entry.getValue()))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  private void checkVersions(FleetState state) {
    Optional<String> incompatibility =
        FenceRules.findIncompatibility(state, List.of(format.getCapability()));
    if (incompatibility.isPresent()) {
      throw new PhasegateException(ErrorCode.NOT_ADMITTED, incompatibility.get());
    }
    int oldestVersion = state.getFormatsOrThrow(format.getName()).getLiveVersions(0);
    if (targetVersion <= oldestVersion || !format.getVersions().contains(targetVersion)) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "targetVersion=%d must be above liveVersion=%d and one of the build's versions=%s"
              .formatted(targetVersion, oldestVersion, format.getVersions()));
    }
  }

  private Map<ShardReader, Long> countRecords(Stores stores) {
    Map<ShardReader, Long> recordCounts = new LinkedHashMap<>();
    stores
        .getAll()
        .forEach(
            (kind, store) -> {
              for (int shard = 0; shard < store.getShardCount(); shard++) {
                ShardReader reader =
                    new ShardReader(
                        kind, store, shard, format.getName(), format.getVersions(), targetVersion);
                recordCounts.put(reader, reader.countRecords());
              }
            });
    return recordCounts;
  }

  private void runScans(List<Runnable> scans) {
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    try {
      long deadlineNanos = System.nanoTime() + timeout.toNanos();
      for (Future<?> result : scans.stream().map(executor::submit).toList()) {
        result.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      }
    } catch (TimeoutException e) {
      throw new PhasegateException(
          ErrorCode.TIMEOUT,
          "the dry run exceeded timeout=%dms; raise --timeout, or check that the converters return"
              .formatted(timeout.toMillis()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw PhasegateException.from(e);
    } catch (ExecutionException e) {
      throw PhasegateException.from(e);
    } finally {
      executor.shutdownNow();
    }
  }
}
