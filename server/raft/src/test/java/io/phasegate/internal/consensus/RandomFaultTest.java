package io.phasegate.internal.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded faults under load, then a stage without faults in which every replica must recover. */
@Tag("slow")
final class RandomFaultTest {

  /** Set -Dseeds=N and -DfirstSeed=S for a longer search or to reproduce a failure. */
  static LongStream listSeeds() {
    long firstSeed = Long.getLong("firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("seeds", 60));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsEveryAcknowledgedWriteAndRecovers(long seed) {
    try {
      new FaultRun(seed).runFaults().verifyGroups();
    } catch (AssertionError e) {
      throw new AssertionError("seed=" + seed + ": " + e.getMessage(), e);
    }
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsEveryAcknowledgedWriteWhileReplicasMove(long seed) {
    try {
      MovingFaultRun run = new MovingFaultRun(seed);
      run.runFaults().verifyGroups();
      run.replaceLostNodes();
    } catch (AssertionError e) {
      throw new AssertionError("seed=" + seed + ": " + e.getMessage(), e);
    }
  }

  @Test
  void sameSeedGivesSameRun() {
    assertThat(new FaultRun(7).runFaults().simulation.getScheduledEventCount())
        .isEqualTo(new FaultRun(7).runFaults().simulation.getScheduledEventCount());
  }
}
