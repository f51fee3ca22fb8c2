package io.phasegate.internal.store.queue;

import static io.phasegate.store.conformance.QueueFixtures.createEnqueue;
import static io.phasegate.store.conformance.StoreFixtures.createState;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.store.QueueStore;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.spi.Generations;
import io.phasegate.internal.store.driver.QueueDriver;
import io.phasegate.internal.store.replicated.Keys;
import io.phasegate.internal.store.replicated.StoreNode;
import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.internal.store.replicated.storage.KeyValueStorage;
import io.phasegate.internal.store.replicated.storage.MemoryStorage;
import io.phasegate.internal.store.replicated.storage.StorageEngine;
import io.phasegate.protocol.EnqueueRequest;
import io.phasegate.protocol.OpenProducerRequest;
import io.phasegate.protocol.ProducerId;
import io.phasegate.protocol.ResumeShardRequest;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import io.phasegate.store.conformance.FencedStoreFixture;
import io.phasegate.store.conformance.SimulatedStoreCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A queue shard's records of its producers must not grow without a bound. */
class ProducerRecordTest extends FencedStoreFixture {
  private static final int CAPACITY = 50;

  private final Simulation simulation = new Simulation(1);
  private final List<KeyValueStorage> storages = new ArrayList<>();
  private final QueueStore driver;

  ProducerRecordTest() {
    StorageEngine engine =
        (disk, directory) -> {
          storages.add(new MemoryStorage(disk, directory));
          return storages.get(storages.size() - 1);
        };
    SimulatedStoreCluster cluster =
        new SimulatedStoreCluster(
            simulation,
            StoreKind.QUEUE,
            1,
            Path.of("/data"),
            SimulatedDisk::new,
            (context, disk) ->
                StoreNode.start(
                    context,
                    StoreKind.QUEUE,
                    new QueueLogic(context.environment(), new ProducerHistory(CAPACITY)),
                    disk,
                    engine));
    SimulatedProcess client = simulation.startProcess("client");
    driver =
        new QueueDriver(
            client, new ChannelPool(client.createTransport()), cluster.getStoreConfig());
  }

  @Override
  protected QueueStore getStore() {
    return driver;
  }

  @Override
  protected <T> T awaitResult(CompletableFuture<T> future) {
    return simulation.awaitResult(future);
  }

  @Test
  void removesProducersOfEarlierGenerations() {
    for (int generation = 1; generation <= 5; generation++) {
      awaitResult(
          driver.resumeShard(
              ResumeShardRequest.newBuilder()
                  .setFence(createState(Generations.getFirstEpoch(generation), 1, 1))
                  .build()));
      for (int index = 0; index < CAPACITY; index++) {
        awaitResult(driver.openProducer(OpenProducerRequest.getDefaultInstance()));
      }
    }

    assertThat(countProducerRecords()).isBetween(1, 2 * CAPACITY);
  }

  @Test
  @ExpectedToFail("Nothing proves that no relay can still send an entry of a former table leader")
  void removesProducersOfFormerTableLeaders() {
    raiseFence(1, 1, 1);
    for (int writerId = 1; writerId <= 5 * CAPACITY; writerId++) {
      EnqueueRequest.Builder request =
          createEnqueue(ProducerId.newBuilder().setOutboxId(writerId).build(), 0, "follow-up");
      request.getPartitionBuilder().setShard(0);
      awaitResult(driver.enqueueMessages(request.build()));
    }

    assertThat(countProducerRecords()).isBetween(1, 2 * CAPACITY);
  }

  /** Omits the latest records, which a replica may still buffer. */
  private int countProducerRecords() {
    byte[] prefix = Keys.createKey(QueueKeys.PRODUCER);
    int recordCount = 0;
    try (Cursor cursor = storages.get(0).openCursor(prefix, Keys.getPrefixEnd(prefix))) {
      while (cursor.advance()) {
        recordCount++;
      }
    }
    return recordCount;
  }
}
