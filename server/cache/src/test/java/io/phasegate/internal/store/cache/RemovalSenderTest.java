package io.phasegate.internal.store.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt64Value;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.membership.SessionActivity;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.spi.EntryBatches;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.Removal;
import io.phasegate.protocol.RemovalBatch;
import io.phasegate.protocol.WriteOrder;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
            memory,
            new NodeConfig("cache-1", new Address("cache-1", 7000), 0),
            state -> {},
            () -> {});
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

    new RemovalSender(
            process.createEventLoop("control"),
            memory,
            fence,
            "cache-1",
            0,
            () -> peer,
            /* skipPreparer= */ null)
        .startSending();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(receivedCount).hasValue(REMOVAL_COUNT);
  }

  @Test
  void expiryBurstInFullCacheLeavesSpaceInQueueOfSilentPeer() {
    Simulation simulation = new Simulation(1);
    ReplicaMemory memory =
        new ReplicaMemory(
            simulation.startProcess("cache-1"), MemoryLayout.create(16 << 20, 8 << 20, 1 << 30), 1);
    RemovalQueues queues = memory.getRemovalQueues();
    for (int index = 0; index < 2 * queues.getCapacity(); index++) {
      storeEntry(memory, "expiring-" + index, 0).setExpiry(1_000_000_000);
    }
    simulation.runFor(Duration.ofSeconds(2));
    queues.setPeerSilent(0, true);

    for (int index = 0; index < 1_000; index++) {
      storeEntry(memory, "large-" + index, 30_000);
    }

    assertThat(queues.countRemovals(0)).isPositive();
    assertThat(queues.isFull()).isFalse();
  }

  private static StoredEntry storeEntry(ReplicaMemory memory, String name, int payloadBytes) {
    EntryKey key = EntryKey.of("login", ByteString.copyFromUtf8(name));
    Envelope envelope =
        Envelope.newBuilder()
            .setVersion(1)
            .setPayload(ByteString.copyFrom(new byte[payloadBytes]))
            .build();
    return memory
        .getSegment(key)
        .storeEntry(
            key, null, new EntryContent(1, envelope, /* tableBacked= */ false, ByteString.EMPTY));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesWritesUntilFullQueueHasSpace(boolean isPeerSilent) {
    SimulatedProcess process = new Simulation(1).startProcess("cache-1");
    ReplicaMemory memory =
        new ReplicaMemory(process, MemoryLayout.create(16 << 20, 64 << 20, 1 << 30), 1);
    ReplicaFence fence =
        new ReplicaFence(
            memory,
            new NodeConfig("cache-1", new Address("cache-1", 7000), 0),
            state -> {},
            () -> {});
    fence.recoverFence(FleetState.getDefaultInstance());
    StartNumbers startNumbers = new StartNumbers();
    startNumbers.markAnnounced();
    EntryCommand.Builder command =
        EntryCommand.newBuilder()
            .setKind(EntryCommand.Kind.DELETE)
            .setKey(ByteString.copyFromUtf8("key"))
            .setOrder(WriteOrder.newBuilder().setSequence(1));
    BatchHandler handler =
        new BatchHandler(
            memory,
            fence,
            startNumbers,
            new SessionActivity(),
            new SimpleMeterRegistry().counter("stale"),
            keys -> {});
    Supplier<EntryReply> sender =
        () ->
            EntryBatches.getOnlyReply(
                Messages.parseMessage(
                    EntryBatchResponse.parser(),
                    handler.runBatch(
                        EntryBatch.newBuilder().addCommands(command).build().toByteArray())));
    RemovalQueues queues = memory.getRemovalQueues();
    queues.setPeerSilent(0, isPeerSilent);
    LongStream.range(0, isPeerSilent ? queues.getCapacity() : queues.getCapacity() * 3 / 4)
        .forEach(unused -> queues.addRemoval(Removal.getDefaultInstance()));

    assertThatThrownBy(sender::get).hasMessageContaining("OVERLOADED");
    queues.takeRemovals(0, 1);
    assertThat(sender.get().getApplied()).isTrue();
  }
}
