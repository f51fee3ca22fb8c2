package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.result.WriteResult;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard admits more writes than it can commit before they time out. */
class SaturationTest extends AccountFixture {
  private static final int WRITE_COUNT = 28;

  private final Application<AccountV1> application = startApplication("web", OLD_BUILD);
  private final List<String> keys =
      IntStream.iterate(0, number -> number + 1)
          .mapToObj(number -> "key-" + number)
          .filter(key -> cluster.getStores().getTable().getShard(key) == 0)
          .limit(WRITE_COUNT)
          .toList();

  private final List<SimulatedProcess> tableProcesses =
      cluster.getNodes().stream()
          .filter(node -> node.getId().startsWith("table"))
          .map(SimulatedNode::getProcess)
          .toList();

  @BeforeEach
  void waitForLeaders() {
    simulation.runFor(Duration.ofSeconds(10));
  }

  /** Each write fills one log entry. */
  private List<CompletableFuture<WriteResult>> startWrites() {
    byte[] incompressibleBytes = new byte[400_000];
    new Random(1).nextBytes(incompressibleBytes);
    AccountV1 account = new AccountV1(1, Base64.getEncoder().encodeToString(incompressibleBytes));
    return keys.stream().map(key -> application.table.putAsync(key, account)).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {8_000, 16_000})
  void slowShardRefusesExcessWritesBeforeTheyTimeOut(int slowdownFactor) {
    tableProcesses.forEach(process -> process.setSlowdownFactor(slowdownFactor));

    List<WriteResult> results = startWrites().stream().map(simulation::awaitResult).toList();

    tableProcesses.forEach(process -> process.setSlowdownFactor(1));
    assertThat(results)
        .hasAtLeastOneElementOfType(WriteResult.Acknowledged.class)
        .hasAtLeastOneElementOfType(WriteResult.Refused.class);
    for (int index = 0; index < WRITE_COUNT; index++) {
      boolean acknowledged = results.get(index) instanceof WriteResult.Acknowledged;
      if (!acknowledged) {
        assertRefused(results.get(index), ErrorCode.OVERLOADED);
      }
      assertThat(application.get(keys.get(index)).isPresent()).isEqualTo(acknowledged);
    }
  }

  @Test
  void backlogOfPauseIsCommitted() {
    List<CompletableFuture<WriteResult>> writes = startWrites();
    simulation.runUntil(
        () -> writes.stream().anyMatch(CompletableFuture::isDone), Duration.ofSeconds(1));
    assertThat(writes).anyMatch(write -> !write.isDone());
    tableProcesses.forEach(SimulatedProcess::pause);
    simulation.runFor(Duration.ofSeconds(10));
    tableProcesses.forEach(SimulatedProcess::resume);

    assertThat(writes.stream().map(simulation::awaitResult))
        .allMatch(WriteResult.Acknowledged.class::isInstance);
  }
}
