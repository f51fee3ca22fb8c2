package io.phasegate.simulator;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.core.runtime.Disk;
import io.phasegate.core.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** An in-memory disk that can lose unsynced writes, fill up, be corrupted and be imaged. */
public final class SimulatedDisk implements Disk {
  private final NavigableMap<Path, MemoryFile> files = new TreeMap<>();
  private final Set<Path> directories = new TreeSet<>();
  private boolean full;
  private boolean syncFailing;

  /** Returns an independent disk with the durable contents of this one. */
  public SimulatedDisk createImage() {
    SimulatedDisk image = new SimulatedDisk();
    image.directories.addAll(directories);
    files.forEach(
        (path, file) -> image.files.put(path, image.new MemoryFile(file.durableContents)));
    return image;
  }

  /** Loses the unsynced writes, except for a random prefix of the bytes appended to each file. */
  public void losePower(SplittableRandom random) {
    for (MemoryFile file : files.values()) {
      int durableSize = file.durableContents.size();
      if (file.contents.size() > durableSize) {
        int survivingSize = random.nextInt(durableSize, file.contents.size() + 1);
        file.durableContents =
            file.durableContents.concat(file.contents.substring(durableSize, survivingSize));
      }
      file.contents = file.durableContents;
    }
  }

  /** While {@code full}, a write that extends a file stores half of its bytes and fails. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** While {@code syncFailing}, writes succeed but cannot be made durable. */
  public void setSyncFailing(boolean syncFailing) {
    this.syncFailing = syncFailing;
  }

  /** Flips one bit of a random file that is not empty, if there is one. */
  public void corruptRandomFile(SplittableRandom random) {
    List<MemoryFile> candidates =
        files.values().stream().filter(file -> !file.contents.isEmpty()).toList();
    if (!candidates.isEmpty()) {
      MemoryFile file = candidates.get(random.nextInt(candidates.size()));
      byte[] bytes = file.contents.toByteArray();
      bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      file.contents = ByteString.copyFrom(bytes);
      file.durableContents = file.contents;
    }
  }

  @Override
  public DiskFile openFile(Path file) {
    createDirectories(file.resolveSibling(""));
    return files.computeIfAbsent(file, path -> new MemoryFile(ByteString.EMPTY));
  }

  @Override
  public void createDirectories(Path directory) {
    Path path = directory;
    while (path != null && directories.add(path)) {
      path = path.getParent();
    }
  }

  @Override
  public boolean exists(Path path) {
    return files.containsKey(path) || directories.contains(path);
  }

  @Override
  public List<String> listNames(Path directory) {
    return Stream.concat(files.keySet().stream(), directories.stream())
        .filter(path -> directory.equals(path.getParent()))
        .map(path -> path.getFileName().toString())
        .sorted()
        .toList();
  }

  @Override
  public void renameFile(Path source, Path target) {
    MemoryFile file = files.remove(source);
    if (file == null) {
      throw createIoException("file=" + source + " does not exist");
    }
    files.put(target, file);
  }

  @Override
  public void deleteRecursively(Path path) {
    files.keySet().removeIf(file -> file.startsWith(path));
    directories.removeIf(directory -> directory.startsWith(path));
  }

  private static UncheckedIOException createIoException(String message) {
    return new UncheckedIOException(message, new IOException(message));
  }

  private final class MemoryFile implements DiskFile {
    ByteString contents;
    ByteString durableContents;

    MemoryFile(ByteString contents) {
      this.contents = contents;
      this.durableContents = contents;
    }

    @Override
    public long getSize() {
      return contents.size();
    }

    @Override
    public ByteString read(long offset, int length) {
      return UnsafeByteOperations.unsafeWrap(
          contents.substring(clampOffset(offset), clampOffset(offset + length)).toByteArray());
    }

    @Override
    public void write(long offset, ByteBuffer source) {
      boolean failing = full && offset + source.remaining() > contents.size();
      ByteString data =
          ByteString.copyFrom(source, failing ? source.remaining() / 2 : source.remaining());
      ByteString hole =
          ByteString.copyFrom(new byte[Math.toIntExact(offset - clampOffset(offset))]);
      ByteString suffix = contents.substring(clampOffset(offset + data.size()));
      contents =
          contents.substring(0, clampOffset(offset)).concat(hole).concat(data).concat(suffix);
      if (failing) {
        throw createIoException("No space left on device");
      }
    }

    @Override
    public void truncate(long size) {
      contents = contents.substring(0, clampOffset(size));
    }

    @Override
    public void sync() {
      if (syncFailing) {
        throw createIoException("Input/output error");
      }
      durableContents = contents;
    }

    @Override
    public void close() {}

    private int clampOffset(long offset) {
      return (int) Math.min(offset, contents.size());
    }
  }
}
