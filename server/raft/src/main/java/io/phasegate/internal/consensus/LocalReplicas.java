package io.phasegate.internal.consensus;

import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.consensus.protocol.GroupPlacement;
import io.phasegate.internal.runtime.Disk;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens and removes a node's replicas as their placements demand. Each assignment has its own
 * directory, so a group that returns to the node never sees its former files. Confined to one loop,
 * which it blocks, unless a method says otherwise.
 */
public final class LocalReplicas<T extends LocalReplicas.OpenReplica> {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalReplicas.class);

  /** A state machine may add an extension to the name of its directory. */
  private static final Pattern DIRECTORY_PATTERN =
      Pattern.compile("(?<groupId>\\d{1,9})(-(?<assignmentId>\\d{1,18}))?(\\..*)?");

  /** A disk that discards the blocks of many files at once delays the log's fsync. */
  private static final Duration DELETION_INTERVAL = Duration.ofMillis(50);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(3);

  /** A group of the host, with its state machine. */
  public interface OpenReplica {
    RaftGroup<?> group();

    /** Called once the host no longer uses the state machine. */
    void closeStorage();
  }

  /** Creates a state machine in {@code directory}, and adds its group to the host. */
  public interface ReplicaOpener<T> {
    T openReplica(int groupId, GroupPlacement placement, Path directory);
  }

  private record ReplicaDirectory(Path path, int groupId, long assignmentId) {}

  private final RaftHost host;
  private final String nodeId;
  private final Disk disk;
  private final Path parentDirectory;
  private final EventLoop loop;
  private final ReplicaOpener<T> opener;
  private final Map<Integer, T> replicas = new ConcurrentHashMap<>();
  private final Map<Integer, T> closingReplicas = new TreeMap<>();
  private final Map<Integer, GroupPlacement> placements = new TreeMap<>();
  private boolean deletionScheduled;

  public LocalReplicas(
      RaftHost host,
      String nodeId,
      Disk disk,
      Path parentDirectory,
      EventLoop loop,
      ReplicaOpener<T> opener) {
    this.host = host;
    this.nodeId = nodeId;
    this.disk = disk;
    this.parentDirectory = parentDirectory;
    this.loop = loop;
    this.opener = opener;
  }

  /** Returns the directory of the state machine of one assignment. */
  public static Path getDirectory(Path parentDirectory, int groupId, long assignmentId) {
    return parentDirectory.resolve(
        assignmentId == 0 ? Integer.toString(groupId) : groupId + "-" + assignmentId);
  }

  /** Returns a view of the open replicas by group ID. Thread-safe. */
  public Map<Integer, T> getReplicas() {
    return Collections.unmodifiableMap(replicas);
  }

  /** Thread-safe. */
  public @Nullable T findReplica(int groupId) {
    return replicas.get(groupId);
  }

  /**
   * Acts on {@code placement}, which the caller has stored durably. Its version is at least that of
   * the previous call.
   */
  public void applyPlacement(int groupId, GroupPlacement placement) {
    if (!placement.equals(placements.get(groupId))) {
      placements.put(groupId, placement);
      updateReplica(groupId);
      if (host.isStarted()) {
        scheduleDeletion();
      }
    }
  }

  /** Returns whether a removal is in progress. Any successor is opened when it ends. */
  public boolean hasClosingReplicas() {
    return !closingReplicas.isEmpty();
  }

  /** Starts to delete the directories of former assignments, one file at a time. */
  public void scheduleDeletion() {
    if (!deletionScheduled) {
      deletionScheduled = true;
      loop.schedule(DELETION_INTERVAL, this::deleteNextFile);
    }
  }

  /** Returns the size of the files of each group's current assignment. */
  public Map<Integer, Long> countBytesByGroupId() {
    Map<Integer, Long> byteCounts = new HashMap<>();
    listDirectories().stream()
        .filter(this::isCurrent)
        .forEach(
            directory ->
                byteCounts.merge(
                    directory.groupId(), disk.countBytes(directory.path()), Long::sum));
    return byteCounts;
  }

  /** Call after the loop and the host have been closed. */
  public void closeStorages() {
    replicas.values().forEach(OpenReplica::closeStorage);
    closingReplicas.values().forEach(OpenReplica::closeStorage);
  }

  private void updateReplica(int groupId) {
    GroupPlacement placement = getPlacement(groupId);
    Optional<Long> assignmentId = GroupPlacements.findAssignmentId(placement, nodeId);
    T replica = replicas.get(groupId);
    if (replica == null) {
      if (assignmentId.isPresent() && !closingReplicas.containsKey(groupId)) {
        openReplica(groupId, placement, assignmentId.get());
      }
    } else if (assignmentId.equals(Optional.of(replica.group().getProgress().assignmentId()))) {
      host.updatePlacement(groupId, placement);
    } else {
      removeReplica(groupId, replica, placement);
    }
  }

  private void openReplica(int groupId, GroupPlacement placement, long assignmentId) {
    if (host.getStoredAssignmentId(groupId) > assignmentId) {
      LOGGER.warn(
          "The log of group={} is newer than placementVersion={}; waiting for a later placement",
          groupId,
          placement.getVersion());
      return;
    }
    Path directory = getDirectory(parentDirectory, groupId, assignmentId);
    try {
      replicas.put(groupId, opener.openReplica(groupId, placement, directory));
    } catch (UncheckedIOException e) {
      if (!host.isStarted()) {
        throw e;
      }
      LOGGER.warn("Opening group={} failed and is retried: {}", groupId, e.toString());
      loop.schedule(RETRY_DELAY, () -> updateReplica(groupId));
    }
  }

  private void removeReplica(int groupId, T replica, GroupPlacement placement) {
    LOGGER.info(
        "Removing the replica of group={} for placementVersion={}",
        groupId,
        placement.getVersion());
    replicas.remove(groupId);
    closingReplicas.put(groupId, replica);
    host.removeGroup(groupId, placement)
        .thenRun(
            () ->
                loop.execute(
                    () -> {
                      closingReplicas.remove(groupId);
                      replica.closeStorage();
                      scheduleDeletion();
                      updateReplica(groupId);
                    }));
  }

  private void deleteNextFile() {
    deletionScheduled = false;
    try {
      listDirectories().stream()
          .filter(this::isObsolete)
          .map(ReplicaDirectory::path)
          .findFirst()
          .ifPresent(
              directory -> {
                List<String> names = disk.listNames(directory);
                disk.deleteRecursively(
                    names.size() > 1 ? directory.resolve(names.get(0)) : directory);
                scheduleDeletion();
              });
    } catch (UncheckedIOException e) {
      LOGGER.warn("Deletion in directory={} failed and is retried", parentDirectory, e);
      loop.schedule(RETRY_DELAY, this::scheduleDeletion);
    }
  }

  private List<ReplicaDirectory> listDirectories() {
    return disk.listNames(parentDirectory).stream()
        .map(DIRECTORY_PATTERN::matcher)
        .filter(Matcher::matches)
        .map(
            name ->
                new ReplicaDirectory(
                    parentDirectory.resolve(name.group()),
                    Integer.parseInt(name.group("groupId")),
                    Long.parseLong(Objects.requireNonNullElse(name.group("assignmentId"), "0"))))
        .toList();
  }

  private boolean isCurrent(ReplicaDirectory directory) {
    return GroupPlacements.findAssignmentId(getPlacement(directory.groupId()), nodeId)
        .equals(Optional.of(directory.assignmentId()));
  }

  /** Only a placement after the one that created a directory's assignment can have ended it. */
  private boolean isObsolete(ReplicaDirectory directory) {
    return getPlacement(directory.groupId()).getVersion() > directory.assignmentId()
        && !isCurrent(directory)
        && !closingReplicas.containsKey(directory.groupId());
  }

  private GroupPlacement getPlacement(int groupId) {
    return placements.getOrDefault(groupId, GroupPlacement.getDefaultInstance());
  }
}
