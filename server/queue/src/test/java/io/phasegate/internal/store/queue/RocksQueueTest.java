package io.phasegate.internal.store.queue;

import io.phasegate.core.store.QueueStore;
import io.phasegate.store.conformance.QueueConformance;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

class RocksQueueTest extends QueueConformance {
  SimulatedQueue queue;

  SimulatedQueue startQueue(Path directory) {
    return SimulatedQueue.startOnRocksDb(directory);
  }

  @BeforeEach
  void setUp(@TempDir Path directory) {
    queue = startQueue(directory);
  }

  @AfterEach
  void tearDown() {
    queue.cluster.close();
  }

  @Override
  protected QueueStore getStore() {
    return queue.driver;
  }

  @Override
  protected <T> T awaitResult(CompletableFuture<T> future) {
    return queue.simulation.awaitResult(future);
  }

  @Override
  protected void advanceTime(Duration duration) {
    queue.simulation.runFor(duration);
  }
}
