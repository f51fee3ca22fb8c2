package io.phasegate.internal.membership;

import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.protocol.Empty;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Calls some nodes periodically. An overlay network may drop an idle link and take seconds to set
 * it up again, which would fail the peer check of a confirm round. Thread-safe.
 */
public final class LinkKeepalive implements AutoCloseable {
  /** The longest time for which a link is idle. */
  public static final Duration INTERVAL = Duration.ofSeconds(10);

  private final Environment environment;
  private final Map<RpcChannel, Duration> offsets = new ConcurrentHashMap<>();
  private volatile boolean closed;

  private LinkKeepalive(Environment environment) {
    this.environment = environment;
  }

  /** Calls each of the current {@code channels} once per {@link #INTERVAL}, at a random offset. */
  public static LinkKeepalive start(Environment environment, Supplier<List<RpcChannel>> channels) {
    LinkKeepalive keepalive = new LinkKeepalive(environment);
    keepalive.scheduleCalls(channels);
    return keepalive;
  }

  private void scheduleCalls(Supplier<List<RpcChannel>> channels) {
    for (RpcChannel channel : channels.get()) {
      Duration offset =
          offsets.computeIfAbsent(
              channel,
              unused ->
                  Duration.ofNanos(
                      Math.floorMod(environment.nextRandomLong(), INTERVAL.toNanos())));
      scheduleTask(
          offset,
          () -> channel.call(SessionMethods.CHECK_PEER, Empty.getDefaultInstance(), INTERVAL));
    }
    scheduleTask(INTERVAL, () -> scheduleCalls(channels));
  }

  private void scheduleTask(Duration delay, Runnable task) {
    environment.schedule(
        delay,
        () -> {
          if (!closed) {
            task.run();
          }
        });
  }

  @Override
  public void close() {
    closed = true;
  }
}
