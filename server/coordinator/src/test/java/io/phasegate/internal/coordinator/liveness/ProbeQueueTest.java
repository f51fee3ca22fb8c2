package io.phasegate.internal.coordinator.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProbeQueueTest {
  @Test
  void limitsRunningProbesAndSkipsMembersThatReconnectedWhileQueued() {
    ProbeQueue queue = new ProbeQueue(128);
    Map<Integer, CompletableFuture<Void>> probesByMember = new HashMap<>();
    BitSet reconnectedMembers = new BitSet();
    IntStream.range(0, 20_000)
        .forEach(
            member ->
                queue.addProbe(
                    () -> !reconnectedMembers.get(member),
                    () ->
                        probesByMember.computeIfAbsent(member, key -> new CompletableFuture<>())));
    assertThat(probesByMember).hasSize(128);

    reconnectedMembers.set(0, 19_000);
    probesByMember.get(0).complete(null);

    assertThat(probesByMember).hasSize(129).containsKey(19_000);
  }
}
