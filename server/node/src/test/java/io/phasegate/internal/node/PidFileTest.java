package io.phasegate.internal.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.rpc.config.ClusterFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PidFileTest {
  @TempDir private Path directory;

  @Test
  void readerIgnoresThePredecessorsStateWhileANodeStarts() throws IOException {
    ClusterConfig cluster =
        ClusterFile.load(
            Files.writeString(
                directory.resolve("cluster.yaml"),
                "coordinator: {nodes: [{id: only, address: \"127.0.0.1:1\"}]}"));
    Files.createDirectories(cluster.dataDirectory());
    Path file = Files.writeString(PidFile.getPath(cluster, "only"), "123\nready\n");

    try (FileChannel starting = FileChannel.open(file, StandardOpenOption.WRITE)) {
      starting.lock(0, 1, /* shared= */ false);

      assertThat(PidFile.readContents(cluster, "only")).isEmpty();
    }
  }
}
