package io.phasegate.harness.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.node.JavaCommand;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class SupervisorTest {
  @TempDir private Path directory;

  /** Supervises a stopped child, prints its process ID, and waits for the end of its input. */
  static final class Runner {
    public static void main(String[] arguments) throws Exception {
      try (Supervisor supervisor = new Supervisor(Path.of(arguments[0]))) {
        ManagedProcess child =
            new ManagedProcess(
                supervisor,
                "child",
                List.of("sleep", "600"),
                supervisor.getDirectory().resolve("child.log"));
        child.sendSignal("STOP");
        System.out.println(child.getHandle().pid());
        System.in.readAllBytes();
      }
    }

    private Runner() {}
  }

  @ParameterizedTest
  @ValueSource(strings = {"CONT", "TERM", "KILL"})
  void removesStoppedChildAndDirectoryWhenTheRunnerEnds(String signal) throws Exception {
    Process runner =
        new ProcessBuilder(
                JavaCommand.createCommand(
                    List.of("-Xmx64m"), Runner.class.getName(), List.of(directory.toString())))
            .start();
    ProcessHandle child =
        ProcessHandle.of(Long.parseLong(runner.inputReader(UTF_8).readLine())).orElseThrow();
    assertThat(directory).isNotEmptyDirectory();
    assertThat(child.info().command()).isPresent();

    SystemCommand.runCommand(List.of("sh"), "kill -" + signal + " " + runner.pid());
    runner.getOutputStream().close();

    while (!FileUtils.isEmptyDirectory(directory.toFile())) {
      Thread.sleep(50);
    }
    // A terminated process has no command, even if init has not yet collected its exit status.
    assertThat(child.info().command()).isEmpty();
  }
}
