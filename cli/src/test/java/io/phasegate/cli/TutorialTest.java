package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.harness.servers.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the files and commands of docs/tutorial.md, with only the client on the class path. */
class TutorialTest {
  private static final String SHELL_SETUP =
      """
      set -eu
      PATH="$JAVA_HOME/bin:$PATH"
      phasegate() { java -XX:TieredStopAtLevel=1 -cp "$CLI_CLASS_PATH" io.phasegate.cli.PhasegateCommand "$@"; }
      """;
  private static final String PREAMBLE =
      """
      trap 'jobs -p | xargs -r kill || true; phasegate cluster down' EXIT
      javac -cp "$(cat classpath.txt)" -d target/classes src/main/java/*.java
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"spring-boot, protobuf-java-4.32", "old-protobuf, protobuf-java-3.25.5"})
  void completesChange(String consumer, String expectedJar) throws Exception {
    String tutorial = Files.readString(Path.of("../docs/tutorial.md"));
    for (MatchResult file : findMatches(tutorial, "`(src/\\S+)`:\n\n```java\n(.*?)```")) {
      Files.createDirectories(directory.resolve(file.group(1)).getParent());
      Files.writeString(directory.resolve(file.group(1)), file.group(2));
    }
    Path classPath =
        Files.copy(
            Path.of("../testing/consumers", consumer, "target/classpath.txt"),
            directory.resolve("classpath.txt"));
    assertThat(classPath).content().contains(expectedJar).doesNotContain("rocksdb", "microraft");
    writeClusterFileWithFreePorts();

    String output =
        runScript(
            directory,
            Map.of(),
            PREAMBLE
                + findMatches(tutorial, "```sh\n(.*?)```").stream()
                    .map(block -> block.group(1))
                    .collect(Collectors.joining()));

    List<String> expectedLines =
        findMatches(tutorial, "# prints (.*?)\n").stream().map(line -> line.group(1)).toList();
    assertThat(expectedLines).hasSizeGreaterThan(3);
    assertThat(output).containsSubsequence(expectedLines);
  }

  private void writeClusterFileWithFreePorts() throws IOException {
    Files.writeString(
        directory.resolve("cluster.yaml"),
        """
          coordinator: {nodes: [{id: coordinator, address: "127.0.0.1:%d"}]}
          table: {nodes: [{id: table, address: "127.0.0.1:%d"}]}
          """
            .formatted(FreePorts.allocatePort(), FreePorts.allocatePort()));
  }

  /** Runs {@code script}, which has the command {@code phasegate}, and returns its output. */
  static String runScript(Path directory, Map<String, String> environment, String script)
      throws IOException, InterruptedException {
    Path outputFile = directory.resolve("output.txt");
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-c", SHELL_SETUP + script)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("CLI_CLASS_PATH", System.getProperty("java.class.path"));
    builder.environment().putAll(environment);
    Process process = builder.start();
    if (!process.waitFor(10, TimeUnit.MINUTES)) {
      process.descendants().forEach(ProcessHandle::destroy);
      // The script's exit trap gets a minute to stop its servers.
      process.destroy();
      process.waitFor(1, TimeUnit.MINUTES);
      process.destroyForcibly();
      throw new AssertionError(
          "the script timed out after 10 minutes:\n" + Files.readString(outputFile));
    }
    assertThat(process.exitValue()).as(Files.readString(outputFile)).isZero();
    return Files.readString(outputFile);
  }

  static List<MatchResult> findMatches(String text, String regex) {
    return Pattern.compile(regex, Pattern.DOTALL).matcher(text).results().toList();
  }
}
