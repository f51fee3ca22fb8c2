package io.phasegate.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.simulator.cluster.BackupRun;
import io.phasegate.simulator.random.MutatingClassLoader.MethodPatch;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BackupSafeguardTest {
  private static final int MAX_SEED_COUNT = 120;

  @Test
  void runFindsLostEffectsIfLeadersDoNotPause() throws Exception {
    @SuppressWarnings("unchecked")
    LongFunction<Optional<String>> runner =
        (LongFunction<Optional<String>>)
            new MutatingClassLoader(
                    List.of(
                        new MethodPatch("internal.consensus.AppendPause", "begin", "return;"),
                        new MethodPatch("internal.consensus.AppendPause", "end", "return;")))
                .loadClass(BackupRun.SeedRunner.class.getName())
                .getConstructor()
                .newInstance();

    assertThat(
            LongStream.range(0, MAX_SEED_COUNT)
                .mapToObj(runner)
                .flatMap(Optional::stream)
                .filter(violation -> violation.contains("effects of the message"))
                .findFirst())
        .isPresent();
  }
}
