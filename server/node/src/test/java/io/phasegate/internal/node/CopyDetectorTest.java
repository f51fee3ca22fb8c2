package io.phasegate.internal.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class CopyDetectorTest {
  @TempDir private Path directory;

  @Test
  void marksCopyThatKeepsAttributesButNotRestartedOriginal()
      throws IOException, InterruptedException {
    Path original = directory.resolve("original");
    Path backup = directory.resolve("backup");
    CopyDetector.markIfCopied(original);
    // Exceeds the resolution of the file system's clock.
    Thread.sleep(50);
    try (Stream<Path> paths = Files.walk(original)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, backup.resolve(original.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }

    for (Path dataDirectory : List.of(original, original, backup)) {
      OwnerOnlyFiles.restrictTree(dataDirectory, Files.getOwner(dataDirectory));
      CopyDetector.markIfCopied(dataDirectory);
    }

    assertThat(original.resolve("raft/restored")).doesNotExist();
    assertThat(backup.resolve("raft/restored")).exists();
  }

  /** Release 0.2.0 sets the mode of every file before it refuses upgraded data. */
  @Test
  @ExpectedToFail(
      value = "chmod changes the status change time, as a copy does",
      withExceptions = AssertionError.class)
  void keepsOriginalWhoseFilesHadTheirModeSetAgain() throws IOException, InterruptedException {
    CopyDetector.markIfCopied(directory);
    // Exceeds the resolution of the file system's clock.
    Thread.sleep(50);
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        Files.setPosixFilePermissions(path, Files.getPosixFilePermissions(path));
      }
    }

    CopyDetector.markIfCopied(directory);

    assertThat(directory.resolve("raft/restored")).doesNotExist();
  }
}
