package io.phasegate.internal.store.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ChunkPoolTest {
  static final class Allocator {
    public static void main(String[] arguments) {
      try {
        new ChunkPool(8 << 20).allocateChunk(2 << 20);
      } catch (OutOfMemoryError e) {
        System.out.println("continued");
      }
    }
  }

  @Test
  void failedAllocationEndsTheProcess() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:MaxDirectMemorySize=1m",
                "-cp",
                System.getProperty("java.class.path"),
                Allocator.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("raise -XX:MaxDirectMemorySize")
        .doesNotContain("continued");
    assertThat(process.waitFor()).isEqualTo(3);
  }
}
