package io.phasegate.internal.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UInt64Value;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.Removal;
import io.phasegate.protocol.RemovalBatch;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RemovalSenderTest {
  private static final int REMOVAL_COUNT = 160_000;

  @Test
  void peerThatAnswersReceivesWholeBurst() {
    Simulation simulation = new Simulation(1);
    SimulatedProcess process = simulation.startProcess("cache-1");
    ReplicaMemory memory =
        new ReplicaMemory(process, MemoryLayout.create(16 << 20, 1 << 30, 1 << 30), 1);
    ReplicaFence fence =
        new ReplicaFence(
            memory, new NodeConfig("cache-1", new Address("cache-1", 7000), 0), () -> {});
    fence.recoverFence(FleetState.newBuilder().setEpoch(1).build());
    AtomicInteger receivedCount = new AtomicInteger();
    RpcChannel peer =
        (RpcChannel)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {RpcChannel.class},
                (proxy, method, arguments) -> {
                  receivedCount.addAndGet(((RemovalBatch) arguments[1]).getRemovalsCount());
                  return CompletableFuture.completedFuture(UInt64Value.of(1));
                });
    for (int index = 0; index < REMOVAL_COUNT; index++) {
      memory.getRemovalQueues().addRemoval(Removal.newBuilder().setKeyHash(index).build());
    }

    new RemovalSender(process.createEventLoop("control"), memory, fence, "cache-1", 0, () -> peer)
        .startSending();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(receivedCount).hasValue(REMOVAL_COUNT);
  }
}
