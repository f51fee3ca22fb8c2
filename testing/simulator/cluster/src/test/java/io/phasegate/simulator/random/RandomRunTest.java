package io.phasegate.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class RandomRunTest {
  private static final int SEED_COUNT = 200;
  private static final int REPRODUCED_SEED_COUNT = 16;
  private static final int THREAD_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());

  private static List<RunResult> results;

  @BeforeAll
  static void runSeeds() {
    results = SeedSearch.runSeeds(0, SEED_COUNT, THREAD_COUNT, RandomRun::runSeed);
  }

  @Test
  void everySeedKeepsThePromisesAndFinishes() {
    assertThat(
            results.stream()
                .flatMap(
                    result ->
                        result
                            .violation()
                            .map(violation -> "seed=" + result.seed() + " " + violation)
                            .stream()))
        .isEmpty();
  }

  @Test
  void seedsCoverEveryFaultAndStep() {
    Set<String> coverage =
        results.stream()
            .flatMap(result -> result.coverage().keySet().stream())
            .collect(Collectors.toSet());

    for (FaultInjector.Kind kind : FaultInjector.Kind.values()) {
      assertThat(coverage).contains("faults." + kind);
    }
    assertThat(coverage)
        .contains(
            "steps.completed.CONTRACT",
            "steps.completed.ROLLBACK_CONTRACT",
            "steps.abandoned",
            "staleWritesRefused",
            "raft.snapshotChunks",
            "cache.hits",
            "relay.forwardedCalls",
            "messages.redeliveries",
            "operationErrors.NOT_ADMITTED");
  }

  @Test
  void seedReproducesItsRunInAnotherJvm(@TempDir Path directory) throws Exception {
    Path outputFile = directory.resolve("output.txt");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx4g",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                SeedSearch.class.getName(),
                "0",
                String.valueOf(REPRODUCED_SEED_COUNT),
                "4")
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      process.waitFor();
    } finally {
      process.destroyForcibly();
    }

    assertThat(Files.readString(outputFile))
        .contains(
            "traceHash="
                + SeedSearch.combineTraceHashes(results.subList(0, REPRODUCED_SEED_COUNT))
                + " ");
    assertThat(results).extracting(RunResult::traceHash).doesNotHaveDuplicates();
  }
}
