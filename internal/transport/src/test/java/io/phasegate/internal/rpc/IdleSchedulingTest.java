package io.phasegate.internal.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.rpc.SystemEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class IdleSchedulingTest {
  @Test
  void changesOnlyBackgroundAndCompilerThreads() throws Exception {
    assertThat(runPolicyPrinter(true, false))
        .containsExactly("worker=0", "background=5", "compiler=5");
  }

  @Test
  void changesNoThreadUnlessEnabled() throws Exception {
    assertThat(runPolicyPrinter(false, true))
        .containsExactly("worker=0", "background=0", "compiler=0");
  }

  @Test
  void changesEveryThreadWithAllThreads() throws Exception {
    assertThat(runPolicyPrinter(true, true))
        .containsExactly("worker=5", "background=5", "compiler=5");
  }

  private static List<String> runPolicyPrinter(boolean enabled, boolean allThreads)
      throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Dphasegate.idleScheduling=" + enabled,
                "-Dphasegate.idleScheduling.allThreads=" + allThreads,
                "-cp",
                System.getProperty("java.class.path"),
                PolicyPrinter.class.getName())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try (var output = process.inputReader()) {
      return output.lines().toList();
    }
  }

  static final class PolicyPrinter {
    /** The index of the policy among the fields that follow the name in a thread's stat file. */
    private static final int POLICY_FIELD_INDEX = 38;

    public static void main(String[] arguments) throws IOException {
      try (SystemEnvironment environment = new SystemEnvironment();
          Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
        String compilerStat =
            threads
                .map(PolicyPrinter::readStat)
                .filter(stat -> stat.contains("(C1 Compiler"))
                .findFirst()
                .orElseThrow();
        printPolicy("worker", readStat(environment.createWorkerPool("worker", 1)));
        printPolicy("background", readStat(environment.createBackgroundPool("background", 1)));
        printPolicy("compiler", compilerStat);
      }
    }

    private static void printPolicy(String label, String stat) {
      System.out.println(
          label
              + "="
              + List.of(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1))
                  .get(POLICY_FIELD_INDEX));
    }

    private static String readStat(Executor executor) {
      return CompletableFuture.supplyAsync(() -> readStat(Path.of("/proc/thread-self")), executor)
          .join();
    }

    private static String readStat(Path threadDirectory) {
      try {
        return Files.readString(threadDirectory.resolve("stat"));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
