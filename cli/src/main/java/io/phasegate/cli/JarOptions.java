package io.phasegate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that loads an application's jar. Use it as a {@code @Mixin}. */
final class JarOptions {
  @Option(
      names = "--formats-class",
      paramLabel = "CLASS,...",
      description = {
        "The classes whose static fields hold the formats.",
        "Default: the jar's Phasegate-Formats, Start-Class or Main-Class attribute."
      })
  private @Nullable String className;

  @Option(
      names = "--class-path",
      paramLabel = "PATH",
      split = "${sys:path.separator}",
      description = "The libraries that the formats need.")
  private List<Path> libraries = new ArrayList<>();

  BuildJar openJar(Path jarFile) throws IOException {
    return new BuildJar(jarFile, className, libraries);
  }
}
