package io.phasegate.internal.store.queue;

import static io.phasegate.store.conformance.QueueFixtures.createEnqueue;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.store.QueueStore;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.store.driver.QueueDriver;
import io.phasegate.internal.store.replicated.StoreNode;
import io.phasegate.internal.store.replicated.storage.KeyValueStorage;
import io.phasegate.internal.store.replicated.storage.MemoryStorage;
import io.phasegate.protocol.DescribeQueuesRequest;
import io.phasegate.protocol.EnqueueRequest;
import io.phasegate.protocol.ProducerId;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import io.phasegate.store.conformance.FencedStoreFixture;
import io.phasegate.store.conformance.SimulatedStoreCluster;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A shard's command throws an exception that is neither a refusal nor a storage failure. */
class CommandFailureTest extends FencedStoreFixture {
  private final Simulation simulation = new Simulation(1);
  private final List<AtomicBoolean> failureFlags = new ArrayList<>();
  private final QueueStore driver;

  CommandFailureTest() {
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
                    new QueueLogic(context.environment(), new ProducerHistory(50)),
                    disk,
                    (shardDisk, directory) ->
                        wrapStorage(new MemoryStorage(shardDisk, directory))));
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
  void replicasApplyFailedCommandOnceWithoutRestart() {
    raiseFence(1, 1, 1);
    EnqueueRequest.Builder request =
        createEnqueue(ProducerId.newBuilder().setOutboxId(1).build(), 0, "follow-up");
    request.getPartitionBuilder().setShard(0);
    simulation.runFor(Duration.ofSeconds(1));
    failureFlags.forEach(flag -> flag.set(true));

    driver.enqueueMessages(request.build());
    simulation.runFor(Duration.ofMinutes(1));

    assertThat(failureFlags).noneMatch(AtomicBoolean::get);
    assertThat(
            awaitResult(driver.describeQueues(DescribeQueuesRequest.getDefaultInstance()))
                .getPartitions(0)
                .getPendingCount())
        .isOne();
  }

  private KeyValueStorage wrapStorage(KeyValueStorage storage) {
    AtomicBoolean failsNextRead = new AtomicBoolean();
    failureFlags.add(failsNextRead);
    return (KeyValueStorage)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {KeyValueStorage.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("get") && failsNextRead.getAndSet(false)) {
                throw new OutOfMemoryError("injected");
              }
              return method.invoke(storage, arguments);
            });
  }
}
