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
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a node's data directory from a copy of it, such as a restored backup. No program can give a
 * copied file the status change time of its original. So each start creates a file, and records
 * that time for the next start. A snapshot of a whole volume keeps it, and so is not detected.
 */
final class CopyDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyDetector.class);
  private static final String RECORD_FILE_NAME = "record";

  private CopyDetector() {}

  /** Marks {@code dataDirectory} as restored if it was copied since the previous call. */
  static void markIfCopied(Path dataDirectory) {
    Disk disk = new SystemDisk();
    Path directory = dataDirectory.resolve("raft").resolve("origin");
    Path recordFile = directory.resolve(RECORD_FILE_NAME);
    try {
      if (disk.exists(recordFile)
          && !listStamps(disk, directory).contains(disk.readFile(recordFile).toStringUtf8())) {
        LOGGER.warn("dataDirectory={} is a copy, and counts as restored", dataDirectory);
        RaftHost.markRestored(disk, dataDirectory);
      }
      // A new name, because a restore may skip a file that looks unchanged.
      Path stampFile = directory.resolve(UUID.randomUUID().toString());
      disk.createDirectories(directory);
      OwnerOnlyFiles.createFile(stampFile);
      try (DiskFile file = disk.openFile(stampFile)) {
        file.sync();
      }
      disk.replaceFile(recordFile, ByteString.copyFromUtf8(describeStamp(stampFile)));
      disk.listNames(directory).stream()
          .map(directory::resolve)
          .filter(file -> !file.equals(stampFile) && !file.equals(recordFile))
          .forEach(disk::deleteRecursively);
    } catch (IOException e) {
      throw new UncheckedIOException("I/O in directory=" + directory + " failed: " + e, e);
    }
  }

  private static List<String> listStamps(Disk disk, Path directory) throws IOException {
    List<String> stamps = new ArrayList<>();
    for (String name : disk.listNames(directory)) {
      stamps.add(describeStamp(directory.resolve(name)));
    }
    return stamps;
  }

  private static String describeStamp(Path file) throws IOException {
    // Java versions differ in their precision.
    return file.getFileName()
        + " "
        + ((FileTime) Files.getAttribute(file, "unix:ctime")).toMillis();
  }
}
