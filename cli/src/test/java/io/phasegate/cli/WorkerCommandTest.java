package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.Phasegate;
import io.phasegate.core.format.Format;
import java.nio.file.Files;
import java.nio.file.Path;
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
}
