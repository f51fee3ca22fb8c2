package io.phasegate.client.operation;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.format.ConversionMonitor;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Heartbeat;
import io.phasegate.protocol.LatencyReport;
import io.phasegate.protocol.QueueName;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Records one session's foreground latency, conversion failures and consumers. Thread-safe. */
public final class ClientMetrics implements ConversionMonitor {
  private static final long MAX_LATENCY_MICROS = TimeUnit.MINUTES.toMicros(1);

  private final Environment environment;
  private final MeterRegistry registry;
  // Filled on first use, because a histogram would dominate the memory of an idle session.
  private final Map<OperationType, LatencyMeter> latencies = new ConcurrentHashMap<>();
  private final Map<String, Integer> conversionFailureCounts = new ConcurrentHashMap<>();
  private final List<QueueName> consumedQueues = new CopyOnWriteArrayList<>();

  public ClientMetrics(Environment environment, MeterRegistry registry) {
    this.environment = environment;
    this.registry = registry;
  }

  /** Starts {@code operation} and records the time until it succeeds or fails. */
  public <R> CompletableFuture<R> measureLatency(
      OperationType type, Supplier<CompletableFuture<R>> operation) {
    long startNanos = environment.getMonotonicNanos();
    CompletableFuture<R> result = operation.get();
    result.whenComplete(
        (value, error) -> recordLatency(type, environment.getMonotonicNanos() - startNanos));
    return result;
  }

  @Override
  public <R> R runConversion(Format<?> format, Supplier<R> conversion) {
    try {
      return conversion.get();
    } catch (PhasegateException e) {
      if (e.getCode() == ErrorCode.CONVERSION_FAILED) {
        conversionFailureCounts.merge(format.getName(), 1, Integer::sum);
        registry
            .counter("phasegate.client.conversion.failures", "format", format.getName())
            .increment();
      }
      throw e;
    }
  }

  /** Reports a consumer of {@code queue} in each heartbeat, until the result is run. */
  public Runnable addConsumer(QueueName queue) {
    consumedQueues.add(queue);
    return () -> consumedQueues.remove(queue);
  }

  /** Moves what was recorded since the previous call to {@code heartbeat}. */
  public synchronized void drainTo(Heartbeat.Builder heartbeat) {
    consumedQueues.stream().distinct().forEach(heartbeat::addConsumedQueues);
    for (OperationType type : OperationType.values()) {
      LatencyMeter meter = latencies.get(type);
      if (meter != null) {
        meter.interval = meter.recorder.getIntervalHistogram(meter.interval);
        if (meter.interval.getTotalCount() > 0) {
          heartbeat.addLatencies(createReport(type, meter.interval));
        }
      }
    }
    for (String format : List.copyOf(conversionFailureCounts.keySet())) {
      heartbeat.putConversionFailureCounts(
          format, Objects.requireNonNull(conversionFailureCounts.remove(format)));
    }
  }

  private static LatencyReport createReport(OperationType type, Histogram histogram) {
    LatencyReport.Builder report = LatencyReport.newBuilder().setOperation(type.getLabel());
    for (HistogramIterationValue bucket : histogram.recordedValues()) {
      report
          .addBucketMicros((int) bucket.getValueIteratedTo())
          .addBucketCounts((int) bucket.getCountAtValueIteratedTo());
    }
    return report.build();
  }

  public void recordLatency(OperationType type, long latencyNanos) {
    LatencyMeter meter = latencies.computeIfAbsent(type, LatencyMeter::new);
    meter.recorder.recordValue(Math.min(latencyNanos / 1000, MAX_LATENCY_MICROS));
    meter.timer.record(latencyNanos, TimeUnit.NANOSECONDS);
  }

  private final class LatencyMeter {
    final Recorder recorder = new Recorder(MAX_LATENCY_MICROS, 2);
    final Timer timer;
    @Nullable Histogram interval;

    LatencyMeter(OperationType type) {
      timer = registry.timer("phasegate.client.operations", "operation", type.getLabel());
    }
  }
}
