package io.phasegate.internal.node;

import static java.util.Objects.requireNonNull;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.internal.consensus.SystemDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.Set;
import java.util.stream.Stream;

/** Denies other users the files that hold records or logs. */
public final class OwnerOnlyFiles {
  private static final Set<PosixFilePermission> FILE_MODE =
      PosixFilePermissions.fromString("rw-------");
  private static final Set<PosixFilePermission> DIRECTORY_MODE =
      PosixFilePermissions.fromString("rwx------");

  private OwnerOnlyFiles() {}

  /** Creates {@code file} with mode 0600, unless it exists. */
  public static void createFile(Path file) throws IOException {
    if (Files.notExists(file)) {
      Files.createFile(file, PosixFilePermissions.asFileAttribute(FILE_MODE));
    }
  }

  /** Durably creates {@code directory} with mode 0700, unless it exists. */
  public static void createDirectory(Path directory) throws IOException {
    if (Files.isDirectory(directory)) {
      return;
    }
    try {
      new SystemDisk().createDirectories(directory);
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
    Files.setPosixFilePermissions(directory, DIRECTORY_MODE);
  }

  /** Restricts the existing data and log of a node whose {@link PidFile} this process holds. */
  public static void restrictNodeFiles(ClusterConfig cluster, String nodeId) throws IOException {
    UserPrincipal owner = Files.getOwner(PidFile.getPath(cluster, nodeId));
    restrictTree(cluster.dataDirectory().resolve(nodeId), owner);
    restrictTree(LocalNodes.getLogFile(cluster, nodeId), owner);
  }

  /**
   * Sets the mode of {@code path} and its descendants to 0600, or 0700 for a directory. Paths of a
   * user other than {@code owner}, such as a volume's mount point and its lost+found, keep their
   * mode.
   */
  static void restrictTree(Path path, UserPrincipal owner) throws IOException {
    if (!Files.isReadable(path)) {
      return;
    }
    boolean isDirectory = Files.isDirectory(path);
    Set<PosixFilePermission> mode = isDirectory ? DIRECTORY_MODE : FILE_MODE;
    // Setting even the same mode changes the time that CopyDetector compares.
    if (Files.getOwner(path).equals(owner) && !Files.getPosixFilePermissions(path).equals(mode)) {
      Files.setPosixFilePermissions(path, mode);
    }
    if (isDirectory) {
      try (Stream<Path> children = Files.list(path)) {
        for (Path child : children.toList()) {
          restrictTree(child, owner);
        }
      }
    }
  }
}
