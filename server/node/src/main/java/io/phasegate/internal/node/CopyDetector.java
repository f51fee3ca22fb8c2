package io.phasegate.internal.node;

import com.google.protobuf.ByteString;
import io.phasegate.internal.consensus.RaftHost;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a node's data directory from a copy of it, such as a restored backup. No program can give a
 * copied file the status change time of its original. So each start creates a file, and records
 * that time for the next start. A snapshot of a whole volume keeps it, and so is not detected. A
 * change of the owner or mode changes that time too, so the file contains its own birth time, if
 * the file system and Java report one.
 */
final class CopyDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyDetector.class);
  private static final String RECORD_FILE_NAME = "record";

  private CopyDetector() {}

  /** Returns whether only releases up to 0.2.0 have started a node on {@code dataDirectory}. */
  static boolean predatesDetection(Path dataDirectory) {
    return Files.exists(dataDirectory.resolve("raft/transfers"))
        && !Files.exists(dataDirectory.resolve("raft/origin"));
  }

  /**
   * Marks {@code dataDirectory} as restored if it was copied since the previous call.
   *
   * @param retryExecutor later repeats the write for the next call, if the disk refuses it
   */
  static void markIfCopied(Path dataDirectory, Executor retryExecutor) {
    Disk disk = new SystemDisk();
    Path directory = dataDirectory.resolve("raft").resolve("origin");
    if (isCopied(dataDirectory)) {
      LOGGER.warn("dataDirectory={} is a copy, and counts as restored", dataDirectory);
      RaftHost.markRestored(disk, dataDirectory);
    }
    // A new name, because a restore may skip a file that looks unchanged.
    replaceStamp(disk, directory, UUID.randomUUID().toString(), retryExecutor);
  }

  /** Returns whether {@link #markIfCopied} would mark {@code dataDirectory}, and writes nothing. */
  static boolean isCopied(Path dataDirectory) {
    Disk disk = new SystemDisk();
    Path directory = dataDirectory.resolve("raft/origin");
    Path recordFile = directory.resolve(RECORD_FILE_NAME);
    try {
      return disk.exists(recordFile)
          && !hasOriginalStamp(disk, directory, disk.readFile(recordFile).toStringUtf8());
    } catch (IOException e) {
      throw new UncheckedIOException("I/O in directory=" + directory + " failed: " + e, e);
    }
  }

  /** After a failure, the previous stamp stays valid. */
  private static void replaceStamp(Disk disk, Path directory, String name, Executor retryExecutor) {
    Path stampFile = directory.resolve(name);
    Path recordFile = directory.resolve(RECORD_FILE_NAME);
    try {
      disk.createDirectories(directory);
      OwnerOnlyFiles.createFile(stampFile);
      writeBirthTime(stampFile);
      try (DiskFile file = disk.openFile(stampFile)) {
        file.sync();
      }
      disk.replaceFile(recordFile, ByteString.copyFromUtf8(describeStamp(stampFile)));
      disk.listNames(directory).stream()
          .map(directory::resolve)
          .filter(file -> !file.equals(stampFile) && !file.equals(recordFile))
          .forEach(disk::deleteRecursively);
    } catch (IOException | UncheckedIOException e) {
      LOGGER.warn("Writing to directory={} failed and is retried: {}", directory, e.toString());
      retryExecutor.execute(() -> replaceStamp(disk, directory, name, retryExecutor));
    }
  }

  private static boolean hasOriginalStamp(Disk disk, Path directory, String record)
      throws IOException {
    for (String name : disk.listNames(directory)) {
      Path file = directory.resolve(name);
      if (record.startsWith(name + " ")) {
        long birthMillis = readBirthMillis(file);
        return record.equals(describeStamp(file))
            || (birthMillis > 0
                && disk.readFile(file).toStringUtf8().equals(Long.toString(birthMillis)));
      }
    }
    return false;
  }

  /** Without a birth time, Java reports the modification time, which a copy keeps. So that is 0. */
  private static void writeBirthTime(Path file) throws IOException {
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    Files.writeString(file, Long.toString(readBirthMillis(file)));
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
  }

  private static long readBirthMillis(Path file) throws IOException {
    return ((FileTime) Files.getAttribute(file, "creationTime")).toMillis();
  }

  private static String describeStamp(Path file) throws IOException {
    // Java versions differ in their precision.
    return file.getFileName()
        + " "
        + ((FileTime) Files.getAttribute(file, "unix:ctime")).toMillis();
  }
}
