package io.phasegate.internal.client.queue;

import io.phasegate.core.runtime.Cancellable;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.Settlement;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Extends the leases of one receive's messages until their handlers end. Thread-safe. */
final class LeaseRenewal {
  /** A lease then survives one failed extension. */
  private static final int EXTENSIONS_PER_TIMEOUT = 3;

  private final QueueClient client;
  private final QueuePartition partition;
  private final Duration interval;
  private final Set<Delivery> running;
  private @Nullable Cancellable timer;

  private LeaseRenewal(
      QueueClient client, QueuePartition partition, List<Delivery> deliveries, Duration interval) {
    this.client = client;
    this.partition = partition;
    this.interval = interval;
    this.running = new LinkedHashSet<>(deliveries);
  }

  static LeaseRenewal start(
      QueueClient client,
      QueuePartition partition,
      List<Delivery> deliveries,
      Duration visibilityTimeout) {
    LeaseRenewal renewal =
        new LeaseRenewal(
            client, partition, deliveries, visibilityTimeout.dividedBy(EXTENSIONS_PER_TIMEOUT));
    renewal.scheduleExtension();
    return renewal;
  }

  synchronized void removeDelivery(Delivery delivery) {
    running.remove(delivery);
    if (running.isEmpty() && timer != null) {
      timer.cancel();
    }
  }

  private synchronized void scheduleExtension() {
    if (!running.isEmpty() && !client.isStopped()) {
      timer = client.getRunner().getEnvironment().schedule(interval, this::extendLeases);
    }
  }

  private void extendLeases() {
    List<Settlement> extensions;
    synchronized (this) {
      extensions = running.stream().map(delivery -> delivery.createExtension().build()).toList();
    }
    scheduleExtension();
    if (!extensions.isEmpty()) {
      // A failure is not reported: at worst it causes a redelivery, which fences this one.
      client.sendSettlements(partition, extensions);
    }
  }
}
