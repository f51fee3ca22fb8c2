package io.phasegate.node;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Builds the command line of a child JVM with this JVM's runtime and class path. */
public final class JavaCommand {
  /** A concurrent collector, because a pause of a shard's leader delays every request to it. */
  private static final String DEFAULT_COLLECTOR = "-XX:+UseZGC";

  private static final Predicate<String> SELECTS_COLLECTOR =
      Pattern.compile("-XX:\\+Use\\w+GC").asMatchPredicate();

  private static final List<String> DEFAULT_OPTIONS =
      List.of(
          "-XX:+ExitOnOutOfMemoryError",
          // A safepoint updates the mapped statistics file, and can block behind the page cache.
          "-XX:+PerfDisableSharedMem",
          // Compiles branches that have not run yet, so that a change or a fault deoptimizes
          // little.
          "-XX:PerMethodTrapLimit=0",
          "-XX:PerBytecodeTrapLimit=0",
          "-Dio.netty.leakDetection.level=disabled",
          "--enable-native-access=ALL-UNNAMED");

  private JavaCommand() {}

  /** Returns the command. {@code jvmOptions} override the defaults, including the collector. */
  public static List<String> createCommand(
      List<String> jvmOptions, String mainClass, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(
        jvmOptions.stream()
            .filter(SELECTS_COLLECTOR)
            .reduce(DEFAULT_COLLECTOR, (earlier, later) -> later));
    command.addAll(DEFAULT_OPTIONS);
    jvmOptions.stream().filter(SELECTS_COLLECTOR.negate()).forEach(command::add);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass));
    command.addAll(arguments);
    return command;
  }
}
