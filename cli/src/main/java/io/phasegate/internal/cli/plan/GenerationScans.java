package io.phasegate.internal.cli.plan;

import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.FleetState;
import java.util.function.Function;
import java.util.function.Supplier;

/** Repeats a command's scan of the stores until one run lies within one generation. */
public final class GenerationScans {
  private GenerationScans() {}

  /**
   * Returns the result of the last run of {@code scan}. A shard that is recovered from older state
   * can get back records behind the scan's position, and serves only in a later generation.
   */
  public static <R> R runInOneGeneration(
      Supplier<FleetState> stateReader, Function<FleetState, R> scan) {
    FleetState state = stateReader.get();
    while (true) {
      long generation = Generations.getGenerationId(state);
      R result = scan.apply(state);
      state = stateReader.get();
      if (Generations.getGenerationId(state) == generation) {
        return result;
      }
    }
  }
}
