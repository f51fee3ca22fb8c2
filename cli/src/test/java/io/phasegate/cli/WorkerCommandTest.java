package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.Phasegate;
import io.phasegate.core.format.Format;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerCommandTest {
  @TempDir Path directory;

  interface Formats {
    Format<?> RATING = Ratings.NEW_FORMAT;
  }

  @Test
  void workerAloneConvertsAndRollsBackAndIsThenForgotten() throws Exception {
    Path jarFile = directory.resolve("build.jar");
    new JarOutputStream(Files.newOutputStream(jarFile), new Manifest()).close();
    try (TestCluster cluster = TestCluster.start(directory)) {
      Ratings.writeOldRows(cluster, "4");
      Thread worker =
          new Thread(
              () ->
                  cluster.runCommand(
                      "worker " + jarFile + " --formats-class " + Formats.class.getName()));
      worker.start();
      try {
        cluster.runSuccessfully("retire web");
        cluster.runSuccessfully("start rating --to 2");
        cluster.runSuccessfully("wait rating --until migrated");
        assertThat(cluster.runSuccessfully("status")).contains(computeBuildName(jarFile));
        cluster.runSuccessfully("rollback rating");
        cluster.runSuccessfully("wait rating --until rolled-back");
      } finally {
        worker.interrupt();
        worker.join();
      }

      assertThat(cluster.runSuccessfully("status")).doesNotContain("phasegate-worker");
      try (Phasegate old = cluster.connectClient("web", Ratings.OLD_FORMAT)) {
        assertThat(old.getTable(Ratings.OLD_FORMAT).get("key-4").getOrThrow())
            .contains(new Ratings.TextRating("4"));
      }
    }
  }

  @Test
  void buildNameChangesWithTheJarAndItsLibraries() throws IOException {
    Path jarFile = directory.resolve("build.jar");
    new JarOutputStream(Files.newOutputStream(jarFile), new Manifest()).close();
    String original = computeBuildName(jarFile);
    Path classDirectory = Files.createDirectory(directory.resolve("classes"));
    Files.writeString(classDirectory.resolve("rates.properties"), "NO=25");

    assertThat(computeBuildName(jarFile)).isEqualTo(original).startsWith("build.jar@");
    assertThat(computeBuildName(jarFile, classDirectory)).isNotEqualTo(original);
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
    new JarOutputStream(Files.newOutputStream(jarFile), manifest).close();
    assertThat(computeBuildName(jarFile)).isNotEqualTo(original);
  }

  private static String computeBuildName(Path jarFile, Path... libraries) throws IOException {
    try (BuildJar jar = new BuildJar(jarFile, Formats.class.getName(), List.of(libraries))) {
      return jar.computeBuildName();
    }
  }
}
