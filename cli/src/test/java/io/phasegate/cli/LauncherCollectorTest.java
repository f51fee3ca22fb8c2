package io.phasegate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LauncherCollectorTest {
  @ParameterizedTest
  @CsvSource({"plan, G1", "cluster, Parallel", "node, Serial", "node, G1", "worker, Serial"})
  void collectorOfJavaOptionsReplacesTheDefault(
      String command, String collector, @TempDir Path home) throws Exception {
    Files.writeString(
        Files.createDirectory(home.resolve("lib")).resolve("jvm.options"), "-XX:+UseG1GC");
    Files.writeString(home.resolve("lib/worker-jvm.options"), "-XX:+UseParallelGC");
    Path bin = Files.createDirectory(home.resolve("bin"));
    Path launcher = Files.copy(Path.of("../bin/phasegate"), bin.resolve("phasegate"));
    ProcessBuilder builder =
        new ProcessBuilder("bash", launcher.toString(), command).redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder
        .environment()
        .put("PHASEGATE_JAVA_OPTIONS", "-XX:+Use" + collector + "GC -Xlog:gc -version");

    assertThat(new String(builder.start().getInputStream().readAllBytes(), UTF_8))
        .contains("Using " + collector);
  }
}
