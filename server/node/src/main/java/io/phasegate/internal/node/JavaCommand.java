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

  private static final List<String> DEFAULT_OPTIONS = readDefaultOptions();

  private JavaCommand() {}

  /** Returns the command. {@code jvmOptions} override the defaults, including the collector. */
  public static List<String> createCommand(
      List<String> jvmOptions, String mainClass, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    List<String> options = Stream.concat(DEFAULT_OPTIONS.stream(), jvmOptions.stream()).toList();
    options.stream()
        .filter(SELECTS_COLLECTOR)
        .reduce((earlier, later) -> later)
        .ifPresent(command::add);
    options.stream().filter(SELECTS_COLLECTOR.negate()).forEach(command::add);
    command.add("--enable-native-access=ALL-UNNAMED");
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass));
    command.addAll(arguments);
    return command;
  }

  private static List<String> readDefaultOptions() {
    try (InputStream resource =
        requireNonNull(JavaCommand.class.getResourceAsStream("jvm.options"))) {
      return new String(resource.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
