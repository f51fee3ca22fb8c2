package io.phasegate.internal.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Builds the command line of a child JVM with this JVM's runtime and class path. */
public final class JavaCommand {
  private static final Predicate<String> SELECTS_COLLECTOR =
      Pattern.compile("-XX:\\+Use\\w+GC").asMatchPredicate();

  /** The options that bin/phasegate gives {@code phasegate node}. */
  public static final List<String> NODE_OPTIONS = readOptions("jvm.options");

  /** The options that bin/phasegate gives {@code phasegate worker}. */
  public static final List<String> WORKER_OPTIONS = readOptions("worker-jvm.options");

  private JavaCommand() {}

  /** Returns the command. {@code jvmOptions} override the defaults, including the collector. */
  public static List<String> createCommand(
      List<String> jvmOptions, String mainClass, List<String> arguments) {
    return createCommand(
        NODE_OPTIONS, jvmOptions, System.getProperty("java.class.path"), mainClass, arguments);
  }

  /** Returns the command of a JVM with other defaults, or another class path. */
  public static List<String> createCommand(
      List<String> defaultOptions,
      List<String> jvmOptions,
      String classPath,
      String mainClass,
      List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    List<String> options = Stream.concat(defaultOptions.stream(), jvmOptions.stream()).toList();
    options.stream()
        .filter(SELECTS_COLLECTOR)
        .reduce((earlier, later) -> later)
        .ifPresent(command::add);
    options.stream().filter(SELECTS_COLLECTOR.negate()).forEach(command::add);
    command.add("--enable-native-access=ALL-UNNAMED");
    command.addAll(List.of("-cp", classPath, mainClass));
    command.addAll(arguments);
    return command;
  }

  private static List<String> readOptions(String resourceName) {
    try (InputStream resource =
        requireNonNull(JavaCommand.class.getResourceAsStream(resourceName))) {
      return new String(resource.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
