package io.phasegate.internal.client.operation;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.format.ConversionMonitor;
import io.phasegate.internal.membership.backfill.LatencyRecorder;
import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.QueueName;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Records one session's foreground latency, conversion failures and consumers. Thread-safe. */
public final class ClientMetrics implements ConversionMonitor {

  private final Environment environment;
  private final MeterRegistry registry;
  private final LatencyRecorder latencies = new LatencyRecorder();
  private final Map<OperationType, Timer> timers = new ConcurrentHashMap<>();
  private final Map<String, Integer> conversionFailureCounts = new ConcurrentHashMap<>();
  private final Set<String> unreadableFormats = new ConcurrentSkipListSet<>();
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

  @Override
  public <T> T decodeRecord(Format<T> format, Envelope envelope) {
    try {
      return ConversionMonitor.super.decodeRecord(format, envelope);
    } catch (PhasegateException e) {
      if (e.getCode() == ErrorCode.CONVERSION_FAILED) {
        unreadableFormats.add(format.getName());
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
    latencies.drainTo(heartbeat);
    for (String format : List.copyOf(unreadableFormats)) {
      unreadableFormats.remove(format);
      heartbeat.addUnreadableFormats(format);
    }
    for (String format : List.copyOf(conversionFailureCounts.keySet())) {
      heartbeat.putConversionFailureCounts(
          format, Objects.requireNonNull(conversionFailureCounts.remove(format)));
    }
  }

  /** Adopts the schedule of the backfill's short stops from the response to a heartbeat. */
  public void updateSchedule(Directive response) {
    latencies.updateSchedule(response, environment.getMonotonicNanos());
  }

  public void recordLatency(OperationType type, long latencyNanos) {
    long nowNanos = environment.getMonotonicNanos();
    latencies.recordLatency(type.getLabel(), nowNanos - latencyNanos, nowNanos);
    timers.computeIfAbsent(type, this::createTimer).record(latencyNanos, TimeUnit.NANOSECONDS);
  }

  private Timer createTimer(OperationType type) {
    return registry.timer("phasegate.client.operations", "operation", type.getLabel());
  }
}
