package io.phasegate.client.operation;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.Envelope;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.HdrHistogram.Recorder;

/** Records one session's foreground latency and decode failures. Thread-safe. */
public final class ClientMetrics {
  private static final long MAX_LATENCY_MICROS = TimeUnit.MINUTES.toMicros(1);

  private final Environment environment;
  private final MeterRegistry registry;
  // Filled on first use, because a histogram would dominate the memory of an idle session.
  private final Map<OperationType, LatencyMeter> latencies = new ConcurrentHashMap<>();
  private final Map<String, Long> decodeFailureCounts = new ConcurrentHashMap<>();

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

  /** Decodes a stored record, and counts a failure before throwing it. */
  public <T> T decodeRecord(Format<T> format, Envelope envelope) {
    try {
      return format.decode(envelope);
    } catch (PhasegateException e) {
      recordDecodeFailure(format.getName());
      throw e;
    }
  }

  /** Counts a stored record of {@code format} that a codec or converter rejected. */
  public void recordDecodeFailure(String format) {
    decodeFailureCounts.merge(format, 1L, Long::sum);
    registry.counter("phasegate.client.decode.failures", "format", format).increment();
  }

  private void recordLatency(OperationType type, long latencyNanos) {
    LatencyMeter meter = latencies.computeIfAbsent(type, this::createLatencyMeter);
    meter.recorder().recordValue(Math.min(latencyNanos / 1000, MAX_LATENCY_MICROS));
    meter.timer().record(latencyNanos, TimeUnit.NANOSECONDS);
  }

  private LatencyMeter createLatencyMeter(OperationType type) {
    return new LatencyMeter(
        new Recorder(MAX_LATENCY_MICROS, 2),
        registry.timer("phasegate.client.operations", "operation", type.getLabel()));
  }

  private record LatencyMeter(Recorder recorder, Timer timer) {}
}
