package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.Phasegate;
import io.phasegate.core.format.Format;
import io.phasegate.internal.node.JavaCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(strings = {"linked/rates", "lib/nested/rates"})
  void buildNameChangesWithLinkedDirectoryAndManifestClassPath(String changedFile)
      throws IOException {
    Path jarFile = createJar("build.jar", ". absent.jar ${lib} lib/rates.jar");
    Files.createDirectories(directory.resolve("lib/nested"));
    createJar("lib/rates.jar", "nested/ ../build.jar");
    Path linked = Files.createDirectory(directory.resolve("linked"));
    Files.createSymbolicLink(linked.resolve("cycle"), linked);
    Path link = Files.createSymbolicLink(directory.resolve("current"), linked);
    String original = computeBuildName(jarFile, link);

    Files.writeString(directory.resolve("worker.log"), "started");
    assertThat(computeBuildName(jarFile, link)).isEqualTo(original);
    Files.writeString(directory.resolve(changedFile), "NO=25");
    assertThat(computeBuildName(jarFile, link)).isNotEqualTo(original);
  }

  private Path createJar(String name, String classPath) throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
    manifest.getMainAttributes().putValue("Class-Path", classPath);
    new JarOutputStream(Files.newOutputStream(directory.resolve(name)), manifest).close();
    return directory.resolve(name);
  }

  @Test
  void terminatedWorkerLeavesNoExtractedLibrary() throws Exception {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
    manifest.getMainAttributes().putValue("Spring-Boot-Classes", "BOOT-INF/classes/");
    manifest.getMainAttributes().putValue("Spring-Boot-Lib", "BOOT-INF/lib/");
    manifest.getMainAttributes().putValue("Start-Class", Formats.class.getName());
    Path jarFile = directory.resolve("boot.jar");
    try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(jarFile), manifest)) {
      jar.putNextEntry(new JarEntry("BOOT-INF/lib/rates.jar"));
      Files.copy(createJar("rates.jar", ""), jar);
    }
    Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
    String libraryPattern = "glob:**/phasegate-library-*";
    try (TestCluster cluster = TestCluster.start(directory)) {
      Process worker =
          new ProcessBuilder(
                  JavaCommand.createCommand(
                      List.of(
                          "-Xmx256m", "-XX:+UseSerialGC", "-Djava.io.tmpdir=" + temporaryDirectory),
                      PhasegateCommand.class.getName(),
                      List.of("worker", jarFile.toString(), "-c", cluster.clusterFile.toString())))
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("worker.log").toFile())
              .start();
      try {
        TestCluster.waitUntil(() -> cluster.runSuccessfully("members").contains("boot.jar@"));
        assertThat(temporaryDirectory).isDirectoryContaining(libraryPattern);
      } finally {
        worker.destroy();
        worker.waitFor();
      }
    }

    assertThat(temporaryDirectory).isDirectoryNotContaining(libraryPattern);
  }

  private static String computeBuildName(Path jarFile, Path... libraries) throws IOException {
    try (BuildJar jar = new BuildJar(jarFile, Formats.class.getName(), List.of(libraries))) {
      return jar.computeBuildName();
    }
  }
}
