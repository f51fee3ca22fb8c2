package io.phasegate.harness.application;

import io.phasegate.client.queue.QueueConsumer;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Limits consumers to the rate of a load stream: each arrival releases one received message. */
final class PacedConsumer implements LoadGenerator.Sender {
  private static final double PREFETCH_SECONDS = 0.25;
  private static final int MIN_CONCURRENCY = 4;

  private final Deque<CompletableFuture<Long>> waitingDeliveries = new ConcurrentLinkedDeque<>();
  private final List<QueueConsumer> consumers;
  private volatile boolean closed;

  PacedConsumer(List<RecordedConsumer<?>> sources, double ratePerSecond) {
    int concurrency = MIN_CONCURRENCY + (int) (ratePerSecond * PREFETCH_SECONDS / sources.size());
    consumers =
        sources.stream()
            .map(source -> source.startConsumer(concurrency, this::awaitArrival))
            .toList();
  }

  @Override
  public CompletableFuture<?> sendOperation(long scheduledMicros) {
    releaseDelivery(scheduledMicros);
    // The consumer bounds its own handlers and waits for them when it closes.
    return CompletableFuture.allOf();
  }

  void close() {
    List<CompletableFuture<Void>> closings =
        consumers.stream().map(QueueConsumer::closeAsync).toList();
    closed = true;
    while (!waitingDeliveries.isEmpty()) {
      releaseDelivery(LoadGenerator.UNMEASURED);
    }
    closings.forEach(CompletableFuture::join);
  }

  private CompletableFuture<Long> awaitArrival() {
    CompletableFuture<Long> arrival = new CompletableFuture<>();
    waitingDeliveries.add(arrival);
    // Checked after the add, so either this thread or close() releases the delivery.
    if (closed) {
      releaseDelivery(LoadGenerator.UNMEASURED);
    }
    return arrival;
  }

  private void releaseDelivery(long scheduledMicros) {
    CompletableFuture<Long> arrival = waitingDeliveries.poll();
    if (arrival != null) {
      arrival.complete(scheduledMicros);
    }
  }
}
