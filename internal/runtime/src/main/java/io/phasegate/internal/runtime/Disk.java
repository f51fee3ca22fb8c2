package io.phasegate.internal.runtime;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;

/**
 * The file system of one machine, which the simulator replaces. Thread-safe. Methods block, and
 * throw {@link java.io.UncheckedIOException} on failure. A change to a directory is durable when
 * its method returns; file contents are durable after {@link DiskFile#sync()}.
 */
public interface Disk {
  /** Opens {@code file} for reading and writing, and creates it and its parents if absent. */
  DiskFile openFile(Path file);

  /** Opens {@code file}, which must exist, and needs no permission to write it. */
  default DiskFile openReadOnly(Path file) {
    return openFile(file);
  }

  /** Creates {@code directory} and its parents if absent. */
  void createDirectories(Path directory);

  boolean exists(Path path);

  /** Returns the sorted names in {@code directory}, or none if it does not exist. */
  List<String> listNames(Path directory);

  /** Atomically renames a file, and replaces any file at {@code target}. */
  void renameFile(Path source, Path target);

  /** Deletes a file or a directory tree, if it exists. */
  void deleteRecursively(Path path);

  /** Gives the file {@code source}, which no longer changes, the second name {@code target}. */
  void linkFile(Path source, Path target);

  /** Returns the total size of the files directly in {@code directory}, which may be changing. */
  long countBytes(Path directory);

  /** Returns the size of the file system of the existing {@code directory}. */
  long getTotalBytes(Path directory);

  /** Returns the free space that this process may use in the existing {@code directory}. */
  long getUsableBytes(Path directory);

  /**
   * Makes {@code file}, which is never read, occupy at least {@code minBytes}. Returns its size.
   */
  long extendFile(Path file, long minBytes);

  /** Returns the contents of {@code file}, which must exist. */
  default ByteString readFile(Path file) {
    try (DiskFile input = openReadOnly(file)) {
      return input.read(0, Math.toIntExact(input.getSize()));
    }
  }

  /** Durably replaces {@code file}. After a crash it has either its old or its new contents. */
  default void replaceFile(Path file, ByteString contents) {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try (DiskFile output = openFile(temporaryFile)) {
      output.truncate(0);
      output.write(0, contents.asReadOnlyByteBuffer());
      output.sync();
    }
    renameFile(temporaryFile, file);
  }
}
