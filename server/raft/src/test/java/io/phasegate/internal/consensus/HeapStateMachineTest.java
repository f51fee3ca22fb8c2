package io.phasegate.internal.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.simulator.SimulatedDisk;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapStateMachineTest {
  private static final Path DIRECTORY = Path.of("/state");

  @Test
  void reopeningAfterFailedFirstReadKeepsTheFile() {
    SimulatedDisk disk = new SimulatedDisk();
    HeapStateMachine<Integer> earlier = new HeapStateMachine<>(disk, DIRECTORY, new ValueList());
    earlier.applyEntry(5, List.of(ValueList.encodeCommand(42, Long.BYTES)), result -> {});
    earlier.prepareFlush().run();
    ValueList state = new ValueList();
    HeapStateMachine<Integer> restarted =
        new HeapStateMachine<>(FaultyDisk.failFirstCall(disk, "readFile"), DIRECTORY, state);
    assertThatThrownBy(restarted::loadAppliedIndex).hasMessageContaining("injected error");

    restarted.prepareReopen().orElseThrow().run();

    assertThat(restarted.loadAppliedIndex()).isEqualTo(5);
    assertThat(state.values).containsExactly(42L);
  }
}
