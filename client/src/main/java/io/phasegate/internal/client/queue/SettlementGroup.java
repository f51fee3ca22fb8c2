package io.phasegate.internal.client.queue;

import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.Settlement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * Holds the settlements of one large receive until all its handlers have ended, because a store
 * removes consecutive messages at a fraction of the cost of scattered ones. The slower half of the
 * handlers gets at most as long as the faster half took. Thread-safe.
 */
final class SettlementGroup {
  private static final int MIN_MESSAGE_COUNT = 64;
  private static final Duration MAX_DELAY = Duration.ofMillis(500);

  private final Environment environment;
  private final int messageCount;
  private final Consumer<List<Settlement>> output;
  private final long startNanos;
  private final List<Settlement> held = new ArrayList<>();
  private boolean holding;

  private SettlementGroup(
      Environment environment, int messageCount, Consumer<List<Settlement>> output) {
    this.environment = environment;
    this.messageCount = messageCount;
    this.output = output;
    this.startNanos = environment.getMonotonicNanos();
    this.holding = messageCount >= MIN_MESSAGE_COUNT;
  }

  /** Creates a group that holds nothing beyond a fraction of {@code visibilityTimeout}. */
  static SettlementGroup start(
      Environment environment,
      int messageCount,
      Duration visibilityTimeout,
      Consumer<List<Settlement>> output) {
    SettlementGroup group = new SettlementGroup(environment, messageCount, output);
    if (group.holding) {
      environment.schedule(
          Collections.min(List.of(MAX_DELAY, visibilityTimeout.dividedBy(4))),
          group::releaseSettlements);
    }
    return group;
  }

  void addSettlement(Settlement settlement) {
    synchronized (this) {
      held.add(settlement);
      if (holding && held.size() < messageCount) {
        if (held.size() == messageCount / 2) {
          environment.schedule(
              Duration.ofNanos(environment.getMonotonicNanos() - startNanos),
              this::releaseSettlements);
        }
        return;
      }
    }
    releaseSettlements();
  }

  private void releaseSettlements() {
    List<Settlement> released;
    synchronized (this) {
      holding = false;
      released = List.copyOf(held);
      held.clear();
    }
    if (!released.isEmpty()) {
      output.accept(released);
    }
  }
}
