package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import java.io.IOException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BuildJarTest {
  private static final String RESOURCE_NAME = "resource-of-the-build";

  interface Formats {
    Format<?> FORMAT =
        Format.define(findResource() == null ? "absent" : "present", 1, JsonCodec.of(String.class));
  }

  @Test
  void runsTheBuildWithItsContextClassLoader(@TempDir Path directory) throws IOException {
    Path jarFile = directory.resolve("build.jar");
    try (JarOutputStream jar =
        new JarOutputStream(Files.newOutputStream(jarFile), new Manifest())) {
      jar.putNextEntry(new JarEntry(RESOURCE_NAME));
    }

    try (BuildJar jar = new BuildJar(jarFile, Formats.class.getName(), List.of())) {
      assertThat(jar.loadFormats()).containsOnlyKeys("present");
      assertThat(
              CompletableFuture.supplyAsync(
                      BuildJarTest::findResource, task -> new Thread(task).start())
                  .join())
          .isNotNull();
    }

    assertThat(findResource()).isNull();
  }

  private static URL findResource() {
    return Thread.currentThread().getContextClassLoader().getResource(RESOURCE_NAME);
  }
}
