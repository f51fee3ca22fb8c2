package io.phasegate.internal.consensus;

import com.google.protobuf.ByteString;
import io.phasegate.internal.runtime.Disk;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A small file whose contents, which are not empty, follow their CRC-32C. */
public record ChecksummedFile(Disk disk, Path path) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChecksummedFile.class);

  /** Returns empty if the file is absent or corrupt. */
  public Optional<ByteString> readContents() {
    if (!disk.exists(path)) {
      return Optional.empty();
    }
    ByteString stored = disk.readFile(path);
    ByteString contents = stored.substring(Math.min(Integer.BYTES, stored.size()));
    // A file of only zeros would have the checksum of empty contents.
    if (contents.isEmpty() || !stored.startsWith(computeChecksum(contents))) {
      LOGGER.warn("Ignoring file={} because its checksum does not match", path);
      return Optional.empty();
    }
    return Optional.of(contents);
  }

  /** See {@link Disk#replaceFile}. */
  public void replaceContents(ByteString contents) {
    disk.replaceFile(path, computeChecksum(contents).concat(contents));
  }

  private static ByteString computeChecksum(ByteString contents) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(Integer.BYTES).putInt(Checksums.computeCrc32c(contents)).flip());
  }
}
