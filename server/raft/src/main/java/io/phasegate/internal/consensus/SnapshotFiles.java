package io.phasegate.internal.consensus;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.consensus.protocol.Chunk;
import io.phasegate.internal.consensus.protocol.ChunkRequest;
import io.phasegate.internal.consensus.protocol.SnapshotFile;
import io.phasegate.internal.consensus.protocol.SnapshotManifest;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.runtime.DiskFile;
import io.phasegate.protocol.ErrorCode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Divides the files of a snapshot directory into chunks. A file of no bytes has one chunk. */
public final class SnapshotFiles {
  public static final int CHUNK_BYTES = 1 << 20;

  private SnapshotFiles() {}

  /** Returns the path of {@code file}, or throws if its name could leave {@code directory}. */
  public static Path resolveFile(Path directory, SnapshotFile file) {
    if (!file.getName().matches("\\w[\\w.-]*")) {
      throw new IllegalArgumentException("snapshot has an invalid fileName=" + file.getName());
    }
    return directory.resolve(file.getName());
  }

  public static int getChunkLength(SnapshotFile file, long offset) {
    return (int) Math.min(CHUNK_BYTES, file.getSize() - offset);
  }

  static List<SnapshotFile> listFiles(Disk disk, Path directory) {
    List<SnapshotFile> files = new ArrayList<>();
    for (String name : disk.listNames(directory)) {
      try (DiskFile file = disk.openFile(directory.resolve(name))) {
        files.add(SnapshotFile.newBuilder().setName(name).setSize(file.getSize()).build());
      }
    }
    return files;
  }

  static Chunk readChunk(
      Disk disk, Path directory, SnapshotManifest manifest, ChunkRequest request) {
    if (request.getSnapshotId() != manifest.getSnapshotId()
        || Integer.compareUnsigned(request.getFileIndex(), manifest.getFilesCount()) >= 0) {
      throw createNotFoundException(request);
    }
    SnapshotFile file = manifest.getFiles(request.getFileIndex());
    if (Long.compareUnsigned(request.getOffset(), file.getSize()) > 0) {
      throw createNotFoundException(request);
    }
    try (DiskFile input = disk.openReadOnly(directory.resolve(file.getName()))) {
      ByteString data = input.read(request.getOffset(), getChunkLength(file, request.getOffset()));
      return Chunk.newBuilder().setData(data).setChecksum(Checksums.computeCrc32c(data)).build();
    }
  }

  static PhasegateException createNotFoundException(ChunkRequest request) {
    return new PhasegateException(
        ErrorCode.NOT_FOUND,
        "no chunk has snapshotId=%x, fileIndex=%d, offset=%d"
            .formatted(request.getSnapshotId(), request.getFileIndex(), request.getOffset()));
  }
}
