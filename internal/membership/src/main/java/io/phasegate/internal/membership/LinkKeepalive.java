package io.phasegate.internal.membership;

import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.protocol.Empty;
import java.time.Duration;
import java.util.Collection;

/**
 * Calls some nodes periodically. An overlay network may drop an idle link and take seconds to set
 * it up again, which would fail the peer check of a confirm round. Thread-safe.
 */
public final class LinkKeepalive implements AutoCloseable {
  /** The longest time for which a link is idle. */
  public static final Duration INTERVAL = Duration.ofSeconds(10);

  private final Environment environment;
  private volatile boolean closed;

  private LinkKeepalive(Environment environment) {
    this.environment = environment;
  }

  /** Calls each of {@code channels} once per {@link #INTERVAL}, starting at a random offset. */
  public static LinkKeepalive start(Environment environment, Collection<RpcChannel> channels) {
    LinkKeepalive keepalive = new LinkKeepalive(environment);
    for (RpcChannel channel : channels) {
      keepalive.scheduleCall(
          channel,
          Duration.ofNanos(Math.floorMod(environment.nextRandomLong(), INTERVAL.toNanos())));
    }
    return keepalive;
  }

  private void scheduleCall(RpcChannel channel, Duration delay) {
    environment.schedule(
        delay,
        () -> {
          if (!closed) {
            channel.call(SessionMethods.CHECK_PEER, Empty.getDefaultInstance(), INTERVAL);
            scheduleCall(channel, INTERVAL);
          }
        });
  }

  @Override
  public void close() {
    closed = true;
  }
}
