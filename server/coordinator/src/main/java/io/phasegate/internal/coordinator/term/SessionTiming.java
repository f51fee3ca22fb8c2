package io.phasegate.internal.coordinator.term;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;

/** The intervals that derive from the session timeout. */
public record SessionTiming(Duration sessionTimeout) {
  private static final int MAX_HEARTBEATS_PER_MILLISECOND = 5;
  private static final int MAX_IDLE_HEARTBEATS_PER_MILLISECOND = 1;
  private static final Duration RECONNECT_DELAY_PER_MEMBER = Duration.ofMillis(5);
  private static final Duration MAX_BUILT_IN_ADOPTION_TIMEOUT = Duration.ofMillis(500);

  /** Returns the heartbeat interval of an application session, which is longer in a large fleet. */
  public Duration getHeartbeatInterval(int memberCount) {
    return boundHeartbeatInterval(memberCount / MAX_HEARTBEATS_PER_MILLISECOND);
  }

  /** Returns the heartbeat interval of an application session that has no latencies to report. */
  public Duration getIdleHeartbeatInterval(int memberCount) {
    return boundHeartbeatInterval(memberCount / MAX_IDLE_HEARTBEATS_PER_MILLISECOND);
  }

  /** Returns the period over which members that were partitioned from the leader reconnect. */
  public Duration getMaxReconnectDelay(int memberCount) {
    return divideTimeout(1, RECONNECT_DELAY_PER_MEMBER.multipliedBy(memberCount));
  }

  /** A node needs two heartbeats to learn of a silent session and report on it. */
  public Duration getNodeHeartbeatInterval() {
    return divideTimeout(10, Duration.ofSeconds(1));
  }

  /** Returns the silence after which a member blocks advances and evidence on it is collected. */
  public Duration getSuspicionTimeout() {
    return sessionTimeout.dividedBy(2);
  }

  /** Returns the time for a node to learn of a watched session, hear it and report it. */
  public Duration getStoreQueryDuration() {
    return getNodeHeartbeatInterval().multipliedBy(3);
  }

  /**
   * Returns how long a fence waits for the operations of older epochs. A client repeats what a
   * built-in store refuses, but a fence fails an application's own transaction in a database.
   */
  public Duration getAdoptionTimeout(ClusterConfig cluster) {
    boolean hasDatabase =
        cluster.stores().entrySet().stream()
            .anyMatch(
                store ->
                    store.getKey() != StoreKind.CACHE
                        && !store.getValue().type().equals(StoreConfig.BUILT_IN));
    return hasDatabase ? sessionTimeout : divideTimeout(1, MAX_BUILT_IN_ADOPTION_TIMEOUT);
  }

  public Duration getProbeTimeout() {
    return divideTimeout(5, Duration.ofSeconds(1));
  }

  /** Returns the interval at which the leader checks timeouts and repeats failed commands. */
  public Duration getTickInterval() {
    return divideTimeout(20, Duration.ofMillis(100));
  }

  private Duration boundHeartbeatInterval(int intervalMillis) {
    return divideTimeout(5, Duration.ofMillis(Math.max(1000, intervalMillis)));
  }

  private Duration divideTimeout(int divisor, Duration maximum) {
    return Duration.ofNanos(Math.min(sessionTimeout.toNanos() / divisor, maximum.toNanos()));
  }
}
