package io.phasegate.internal.store.replicated;

import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.store.replicated.protocol.MonotonicTime;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A replica's monotonic clock, and its estimate of that of the last other leader. With both, a new
 * leader can tell the time since its predecessor's last write. Thread-safe.
 */
final class LeaderClocks {
  /** The clock {@code clockId} is at least {@code offsetMillis} ahead of this replica's. */
  private record Estimate(long clockId, long offsetMillis) {}

  private final Environment environment;
  private final long clockId;
  private volatile @Nullable Estimate estimate;

  LeaderClocks(Environment environment, long clockId) {
    this.environment = environment;
    this.clockId = clockId;
  }

  long getClockId() {
    return clockId;
  }

  /** Call it with the reading of each applied command. */
  void recordReading(MonotonicTime reading) {
    if (reading.getClockId() != 0 && reading.getClockId() != clockId) {
      estimate = new Estimate(reading.getClockId(), reading.getMillis() - readMillis());
    }
  }

  MonotonicTime readTime() {
    // The estimate is read first, so that it is not from after the reading.
    Estimate earlier = estimate;
    long nowMillis = readMillis();
    MonotonicTime.Builder time =
        MonotonicTime.newBuilder().setClockId(clockId).setMillis(nowMillis);
    if (earlier != null) {
      time.getEarlierClockBuilder()
          .setClockId(earlier.clockId())
          .setMillis(nowMillis + earlier.offsetMillis());
    }
    return time.build();
  }

  private long readMillis() {
    return TimeUnit.NANOSECONDS.toMillis(environment.getMonotonicNanos());
  }
}
