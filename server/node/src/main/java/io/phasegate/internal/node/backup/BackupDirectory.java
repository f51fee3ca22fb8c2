package io.phasegate.internal.node.backup;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.consensus.ChecksummedFile;
import io.phasegate.internal.consensus.Checksums;
import io.phasegate.internal.consensus.SnapshotFiles;
import io.phasegate.internal.consensus.protocol.BackupManifest;
import io.phasegate.internal.consensus.protocol.GroupBackup;
import io.phasegate.internal.consensus.protocol.SnapshotFile;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.runtime.DiskFile;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.protocol.ErrorCode;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * The files of one backup: a subdirectory for each group, and the manifest, which is written last.
 * Methods block.
 */
public record BackupDirectory(Disk disk, Path path) {
  private static final String MANIFEST_FILE_NAME = "manifest";
  private static final int FORMAT_VERSION = 1;

  /** Returns the size of the files of {@code backup}. */
  public static long countBytes(GroupBackup backup) {
    return backup.getExport().getSnapshot().getFilesList().stream()
        .mapToLong(SnapshotFile::getSize)
        .sum();
  }

  /** Returns whether {@code directory} is absent, empty, or the root of a new file system. */
  static boolean isEmpty(Disk disk, Path directory) {
    return disk.listNames(directory).stream().allMatch("lost+found"::equals);
  }

  Path getPath(ReplicaGroup group) {
    return path.resolve(group.getName());
  }

  /** Throws unless the directory is empty, and makes another backup into it throw. */
  void claimEmptyDirectory() {
    if (!isEmpty(disk, path)) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION, "directory=" + path + " is not empty; name a new one");
    }
    disk.createDirectories(getPath(ReplicaGroup.COORDINATOR));
  }

  void deleteGroups(List<ReplicaGroup> groups) {
    groups.stream()
        .map(group -> path.resolve(Path.of(group.getName()).getName(0)))
        .distinct()
        .forEach(disk::deleteRecursively);
  }

  BackupManifest writeManifest(BackupManifest.Builder contents) {
    BackupManifest manifest = contents.setFormatVersion(FORMAT_VERSION).build();
    getManifestFile().replaceContents(manifest.toByteString());
    return manifest;
  }

  /** Throws INVALID_ARGUMENT if the manifest is missing or damaged. */
  BackupManifest readManifest() {
    ChecksummedFile file = getManifestFile();
    if (!disk.exists(file.path())) {
      throw createRefusal(file.path(), "is missing, so the backup did not finish or is elsewhere");
    }
    BackupManifest manifest =
        Messages.parseMessage(
            BackupManifest.parser(),
            file.readContents()
                .orElseThrow(() -> createRefusal(file.path(), "fails its checksum")));
    if (manifest.getFormatVersion() != FORMAT_VERSION) {
      throw createRefusal(file.path(), "has unknown formatVersion=" + manifest.getFormatVersion());
    }
    return manifest;
  }

  /**
   * Passes the verified chunks of one file of {@code backup} to {@code chunkConsumer}, in order.
   * Throws INVALID_ARGUMENT if the file is missing or damaged.
   */
  void readFile(
      ReplicaGroup group, GroupBackup backup, int fileIndex, Consumer<ByteString> chunkConsumer) {
    SnapshotFile expected = backup.getExport().getSnapshot().getFiles(fileIndex);
    Path file = SnapshotFiles.resolveFile(getPath(group), expected);
    if (!disk.exists(file)) {
      throw createRefusal(file, "is missing");
    }
    try (DiskFile input = disk.openReadOnly(file)) {
      if (input.getSize() != expected.getSize()) {
        throw createRefusal(
            file, "has size=%d instead of %d".formatted(input.getSize(), expected.getSize()));
      }
      long offset = 0;
      for (int checksum : backup.getFiles(fileIndex).getChunkChecksumsList()) {
        ByteString chunk = input.read(offset, SnapshotFiles.getChunkLength(expected, offset));
        if (Checksums.computeCrc32c(chunk) != checksum) {
          throw createRefusal(file, "fails its checksum after offset=" + offset);
        }
        chunkConsumer.accept(chunk);
        offset += SnapshotFiles.CHUNK_BYTES;
      }
    }
  }

  private ChecksummedFile getManifestFile() {
    return new ChecksummedFile(disk, path.resolve(MANIFEST_FILE_NAME));
  }

  private static PhasegateException createRefusal(Path file, String reason) {
    return new PhasegateException(
        ErrorCode.INVALID_ARGUMENT,
        "the backup is incomplete or damaged: file=" + file + " " + reason);
  }
}
