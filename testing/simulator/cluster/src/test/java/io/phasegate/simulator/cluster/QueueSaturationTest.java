package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.result.WriteResult;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueueSaturationTest extends QueueFixture {
  @Test
  void acknowledgementPassesBacklogOfEnqueues() {
    Worker<Payment> worker = new Worker<>(DUAL_BUILD);
    List<Worker<Payment>> producers =
        IntStream.range(0, 40).mapToObj(index -> new Worker<>(DUAL_BUILD)).toList();
    worker.enqueuePayments(Collections.nCopies(24, PAYMENT));
    Queue<CompletableFuture<Void>> handlers = new ArrayDeque<>();
    worker.payments.consumeAsync(
        OPTIONS.withConcurrency(24).withVisibilityTimeout(Duration.ofMinutes(2)),
        message -> {
          CompletableFuture<Void> handler = new CompletableFuture<>();
          handlers.add(handler);
          return handler;
        });
    simulation.runFor(Duration.ofSeconds(10));
    byte[] incompressibleBytes = new byte[400_000];
    new Random(1).nextBytes(incompressibleBytes);
    Payment large = new Payment("bob", 1, Base64.getEncoder().encodeToString(incompressibleBytes));
    setSlowdownFactor(16_000);
    List<CompletableFuture<WriteResult>> enqueues = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      enqueues.add(producers.get(index % producers.size()).receipts.enqueueAsync(large));
      simulation.runFor(Duration.ofMillis(150));
      if (index >= 80 && index % 5 == 0) {
        handlers.remove().complete(null);
      }
    }
    setSlowdownFactor(1);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(enqueues.stream().map(simulation::awaitResult))
        .hasAtLeastOneElementOfType(WriteResult.Refused.class);
    assertThat(countPendingMessages("payments")).isZero();
  }

  private void setSlowdownFactor(int slowdownFactor) {
    cluster.getNodes().stream()
        .filter(node -> node.getId().startsWith("queue"))
        .forEach(node -> node.getProcess().setSlowdownFactor(slowdownFactor));
  }
}
