package io.phasegate.internal.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The file {@code NODE_ID.pid}, with a node's process ID and readiness. The process locks its first
 * byte, which excludes a second process from the node's data. It locks the rest once it has
 * replaced its predecessor's contents, which tells a reader that they are current.
 */
public final class PidFile implements AutoCloseable {
  public static final String READY = "ready";
  static final String STARTING = "starting";

  // A reader holds the lock for an instant, so one failed attempt proves no running node.
  private static final int LOCK_ATTEMPT_COUNT = 20;
  private static final Duration LOCK_RETRY_DELAY = Duration.ofMillis(50);

  private static final long CONTENTS_LOCK_BYTES = Long.MAX_VALUE - 1;

  private final FileChannel channel;

  /** The state is {@link #READY}, or the reason why the node is not ready. */
  public record Contents(long pid, String state) {}

  private PidFile(FileChannel channel) {
    this.channel = channel;
  }

  /** Locks the file for this process, or throws FAILED_PRECONDITION if the node is running. */
  public static PidFile acquire(ClusterConfig cluster, String nodeId)
      throws IOException, InterruptedException {
    Files.createDirectories(cluster.dataDirectory());
    Path path = getPath(cluster, nodeId);
    FileChannel channel =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    for (int attempt = 0; attempt < LOCK_ATTEMPT_COUNT; attempt++) {
      if (channel.tryLock(0, 1, /* shared= */ false) != null) {
        PidFile file = new PidFile(channel);
        file.writeState(STARTING);
        channel.lock(1, CONTENTS_LOCK_BYTES, /* shared= */ false);
        return file;
      }
      Thread.sleep(LOCK_RETRY_DELAY.toMillis());
    }
    channel.close();
    throw new PhasegateException(
        ErrorCode.FAILED_PRECONDITION,
        "nodeId=" + nodeId + " is already running: another process has locked " + path);
  }

  /** Returns the contents, or empty if the node is not running. */
  static Optional<Contents> readContents(ClusterConfig cluster, String nodeId) throws IOException {
    Path path = getPath(cluster, nodeId);
    try (FileChannel channel = FileChannel.open(path)) {
      if (channel.tryLock(1, CONTENTS_LOCK_BYTES, /* shared= */ true) != null) {
        return Optional.empty();
      }
      List<String> lines = Files.readAllLines(path);
      return lines.size() < 2
          ? Optional.empty()
          : Optional.of(new Contents(Long.parseLong(lines.get(0)), lines.get(1)));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  static Path getPath(ClusterConfig cluster, String nodeId) {
    return cluster.dataDirectory().resolve(nodeId + ".pid");
  }

  public void writeState(String state) {
    try {
      channel.truncate(
          channel.write(UTF_8.encode(ProcessHandle.current().pid() + "\n" + state + "\n"), 0));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
