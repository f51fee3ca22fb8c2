package io.phasegate.internal.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopyDetectorTest {
  @TempDir private Path directory;
  private final List<Runnable> retries = new ArrayList<>();

  @Test
  void repeatsWriteThatTheDiskRefusesAndKeepsTheOriginal() throws IOException {
    CopyDetector.markIfCopied(directory, retries::add);
    Path recordFile = directory.resolve("raft/origin/record");
    String earlierRecord = Files.readString(recordFile);
    // A directory in place of the temporary file fails the write, as a full disk does.
    Path obstacle = Files.createDirectory(recordFile.resolveSibling("record.tmp"));

    CopyDetector.markIfCopied(directory, retries::add);
    CopyDetector.markIfCopied(directory, retries::add);
    Files.delete(obstacle);
    retries.get(1).run();

    assertThat(directory.resolve("raft/restored")).doesNotExist();
    assertThat(Files.readString(recordFile)).isNotEqualTo(earlierRecord);
  }

  @Test
  void marksCopyThatKeepsAttributesButNotRestartedOriginal()
      throws IOException, InterruptedException {
    Path original = directory.resolve("original");
    Path backup = directory.resolve("backup");
    CopyDetector.markIfCopied(original, retries::add);
    copyFiles(original, backup);

    for (Path dataDirectory : List.of(original, original, backup)) {
      OwnerOnlyFiles.restrictTree(dataDirectory, Files.getOwner(dataDirectory));
      CopyDetector.markIfCopied(dataDirectory, retries::add);
    }

    assertThat(original.resolve("raft/restored")).doesNotExist();
    assertThat(backup.resolve("raft/restored")).exists();
  }

  @Test
  void marksBackupThatIsCopiedOverItsOriginal() throws IOException, InterruptedException {
    Path original = directory.resolve("original");
    Path backup = directory.resolve("backup");
    CopyDetector.markIfCopied(original, retries::add);
    copyFiles(original, backup);
    CopyDetector.markIfCopied(original, retries::add);
    copyFiles(backup, original);

    CopyDetector.markIfCopied(original, retries::add);

    assertThat(original.resolve("raft/restored")).exists();
  }

  /** A container's entry point does that, and release 0.2.0 before it refuses upgraded data. */
  @Test
  void keepsOriginalWhoseFilesHadTheirModeSetAgain() throws IOException, InterruptedException {
    Files.setLastModifiedTime(directory, FileTime.fromMillis(0));
    assumeTrue(
        ((FileTime) Files.getAttribute(directory, "creationTime")).toMillis() > 0,
        "the file system or Java reports no birth time");
    CopyDetector.markIfCopied(directory, retries::add);
    // Exceeds the resolution of the file system's clock.
    Thread.sleep(50);
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        Files.setPosixFilePermissions(path, Files.getPosixFilePermissions(path));
      }
    }

    CopyDetector.markIfCopied(directory, retries::add);

    assertThat(directory.resolve("raft/restored")).doesNotExist();
  }

  private static void copyFiles(Path source, Path target) throws IOException, InterruptedException {
    // Exceeds the resolution of the file system's clock.
    Thread.sleep(50);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Path copy = target.resolve(source.relativize(path));
        if (!Files.isDirectory(copy)) {
          Files.copy(
              path, copy, StandardCopyOption.COPY_ATTRIBUTES, StandardCopyOption.REPLACE_EXISTING);
        }
      }
    }
  }
}
