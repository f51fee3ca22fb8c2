package io.phasegate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import com.google.protobuf.TextFormat;
import io.phasegate.client.Phasegate;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.protocol.ClusterVersionRange;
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

  @Test
  void readsClusterVersionsOfTheJarsOwnLibrary(@TempDir Path directory) throws IOException {
    Path jarFile = directory.resolve("build.jar");
    try (JarOutputStream jar =
        new JarOutputStream(Files.newOutputStream(jarFile), new Manifest())) {
      jar.putNextEntry(new JarEntry(ClusterVersions.RESOURCE_NAME));
      jar.write("min_version: 7 max_version: 9".getBytes(UTF_8));
    }

    try (BuildJar jar = new BuildJar(jarFile, Formats.class.getName(), List.of())) {
      assertThat(jar.readClusterVersions()).isEqualTo(ClusterVersions.createRange(7, 9));
    }
  }

  @Test
  void refusesLibraryThatPredatesClusterVersions(@TempDir Path directory) throws IOException {
    Path jarFile = directory.resolve("build.jar");
    try (JarOutputStream jar =
        new JarOutputStream(Files.newOutputStream(jarFile), new Manifest())) {
      jar.putNextEntry(new JarEntry(Phasegate.class.getName().replace('.', '/') + ".class"));
    }

    try (BuildJar jar = new BuildJar(jarFile, Formats.class.getName(), List.of())) {
      assertThatThrownBy(jar::readClusterVersions).hasMessageContaining("such as release 0.3.0");
    }
  }

  @Test
  void libraryStatesItsSupportedClusterVersions() throws IOException {
    String text =
        contentOf(getClass().getClassLoader().getResource(ClusterVersions.RESOURCE_NAME), UTF_8);

    assertThat(TextFormat.parse(text, ClusterVersionRange.class))
        .as(ClusterVersions.RESOURCE_NAME)
        .isEqualTo(ClusterVersions.SUPPORTED);
  }

  private static URL findResource() {
    return Thread.currentThread().getContextClassLoader().getResource(RESOURCE_NAME);
  }
}
