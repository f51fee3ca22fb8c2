package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;

/** Compiles the types that a test has generated. */
final class GeneratedSources {
  private GeneratedSources() {}

  static URLClassLoader compileSource(Path directory, CharSequence source) throws IOException {
    Path file = Files.writeString(directory.resolve("Types.java"), source);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", file.toString()))
        .isZero();
    return new URLClassLoader(new URL[] {directory.toUri().toURL()});
  }
}
