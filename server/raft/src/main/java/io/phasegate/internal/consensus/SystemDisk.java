package io.phasegate.internal.consensus;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.runtime.DiskFile;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** The operating system's file system. */
public final class SystemDisk implements Disk {
  /** A larger unsynced write would delay the syncs of the log. */
  private static final int EXTENSION_BLOCK_BYTES = 128 << 10;

  @Override
  public DiskFile openFile(Path file) {
    return callUnchecked(
        file,
        () -> {
          if (!Files.exists(file)) {
            createDirectories(getParent(file));
            FileChannel.open(file, CREATE, WRITE).close();
            syncParent(file);
          }
          return new ChannelFile(file, FileChannel.open(file, READ, WRITE));
        });
  }

  @Override
  public DiskFile openReadOnly(Path file) {
    return callUnchecked(file, () -> new ChannelFile(file, FileChannel.open(file, READ)));
  }

  @Override
  public void createDirectories(Path directory) {
    if (Files.isDirectory(directory)) {
      return;
    }
    createDirectories(getParent(directory));
    runUnchecked(
        directory,
        () -> {
          Files.createDirectories(directory);
          syncParent(directory);
        });
  }

  @Override
  public boolean exists(Path path) {
    return Files.exists(path);
  }

  @Override
  public List<String> listNames(Path directory) {
    if (!Files.exists(directory)) {
      return List.of();
    }
    return callUnchecked(
        directory,
        () -> {
          try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(path -> path.getFileName().toString()).sorted().toList();
          }
        });
  }

  @Override
  public void renameFile(Path source, Path target) {
    runUnchecked(
        source,
        () -> {
          Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
          syncParent(target);
        });
  }

  @Override
  public void deleteRecursively(Path path) {
    if (!Files.exists(path)) {
      return;
    }
    runUnchecked(
        path,
        () -> {
          try (Stream<Path> paths = Files.walk(path)) {
            for (Path descendant : paths.sorted(Comparator.reverseOrder()).toList()) {
              Files.delete(descendant);
            }
          }
          syncParent(path);
        });
  }

  @Override
  public void linkFile(Path source, Path target) {
    runUnchecked(
        source,
        () -> {
          Files.createLink(target, source);
          syncParent(target);
        });
  }

  @Override
  public long countBytes(Path directory) {
    // Unlike those of Files, these methods do not fail for a file that was just deleted.
    File[] files = directory.toFile().listFiles();
    return files == null ? 0 : Stream.of(files).mapToLong(File::length).sum();
  }

  @Override
  public long getTotalBytes(Path directory) {
    return directory.toFile().getTotalSpace();
  }

  @Override
  public long extendFile(Path file, long minBytes) {
    try (DiskFile output = openFile(file)) {
      // A file system that compresses would store zeros in no space.
      byte[] block = new byte[EXTENSION_BLOCK_BYTES];
      new Random(output.getSize()).nextBytes(block);
      while (output.getSize() < minBytes) {
        output.write(output.getSize(), ByteBuffer.wrap(block));
        output.sync();
      }
      return output.getSize();
    }
  }

  @Override
  public long getUsableBytes(Path directory) {
    return directory.toFile().getUsableSpace();
  }

  private static Path getParent(Path path) {
    return path.toAbsolutePath().resolveSibling("");
  }

  private static void syncParent(Path path) throws IOException {
    try (FileChannel directory = FileChannel.open(getParent(path), READ)) {
      directory.force(true);
    }
  }

  private static <T> T callUnchecked(Path path, IoSupplier<T> operation) {
    try {
      return operation.get();
    } catch (IOException e) {
      throw new UncheckedIOException("I/O on path=" + path + " failed: " + e, e);
    }
  }

  private static void runUnchecked(Path path, IoRunnable operation) {
    callUnchecked(
        path,
        () -> {
          operation.run();
          return path;
        });
  }

  private interface IoSupplier<T> {
    T get() throws IOException;
  }

  private interface IoRunnable {
    void run() throws IOException;
  }

  private record ChannelFile(Path path, FileChannel channel) implements DiskFile {
    @Override
    public long getSize() {
      return callUnchecked(path, channel::size);
    }

    @Override
    public ByteString read(long offset, int length) {
      ByteBuffer buffer = ByteBuffer.allocate(length);
      int readCount = 0;
      while (readCount >= 0 && buffer.hasRemaining()) {
        readCount = callUnchecked(path, () -> channel.read(buffer, offset + buffer.position()));
      }
      return UnsafeByteOperations.unsafeWrap(buffer.array(), 0, buffer.position());
    }

    @Override
    public void write(long offset, ByteBuffer source) {
      long baseOffset = offset - source.position();
      while (source.hasRemaining()) {
        runUnchecked(path, () -> channel.write(source, baseOffset + source.position()));
      }
    }

    @Override
    public void truncate(long size) {
      runUnchecked(path, () -> channel.truncate(size));
    }

    @Override
    public void sync() {
      runUnchecked(path, () -> channel.force(false));
    }

    @Override
    public void close() {
      runUnchecked(path, channel::close);
    }
  }
}
