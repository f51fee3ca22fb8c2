package io.phasegate.internal.consensus.log;

import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.consensus.protocol.GroupState;
import io.phasegate.internal.consensus.protocol.LogRecord;
import io.phasegate.internal.runtime.Disk;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/** A sequence of segment files that holds the logs of all groups of a node. */
public final class SharedLog implements AutoCloseable {
  private final SegmentFiles files;
  private final LogWriter writer;
  private final Map<Integer, LogIndex> indexes = new TreeMap<>();
  private final Set<Integer> openGroupIds = new HashSet<>();
  private boolean intact;
  private int firstSegment;

  /** Creates a log whose groups start empty with nothing lost. Keeps an existing log unchanged. */
  public static void bootstrapLog(Disk disk, Path directory) {
    try (SegmentFiles files = new SegmentFiles(disk, directory)) {
      if (files.listSegments().isEmpty()) {
        files.replaceSuffix(1, 0, LogRecord.newBuilder().setBootstrapped(true).build());
      }
    }
  }

  /** Reads the log in {@code directory}, which may be absent, torn or corrupt. */
  public SharedLog(Environment environment, Disk disk, Path directory, int segmentBytes) {
    files = new SegmentFiles(disk, directory);
    LogScanner.Extent extent;
    try {
      extent = new LogScanner(files, this::replayRecord).scanLog();
    } catch (RuntimeException e) {
      files.close();
      throw e;
    }
    firstSegment = extent.firstSegment();
    writer = new LogWriter(files, extent, segmentBytes, environment);
  }

  /**
   * Returns the log of {@code groupId}, which must not be open. The log of an earlier assignment is
   * discarded. Thread-safe.
   */
  public synchronized GroupLog openGroup(int groupId, long assignmentId, Executor loop) {
    if (getAssignmentId(groupId) > assignmentId) {
      throw new IllegalArgumentException(
          "assignmentId=%d of group=%d is below storedAssignmentId=%d"
              .formatted(assignmentId, groupId, getAssignmentId(groupId)));
    }
    openGroupIds.add(groupId);
    LogIndex index = getIndex(groupId);
    GroupLog log = new GroupLog(groupId, index, writer, files, loop);
    if (log.getState().getAssignmentId() < assignmentId) {
      log.resetLog(GroupState.newBuilder().setAssignmentId(assignmentId).setDataLost(true));
    } else if (index.hasGap()) {
      log.resetLog(log.getState().toBuilder().setDataLost(true));
    }
    return log;
  }

  public synchronized int countOpenGroups() {
    return openGroupIds.size();
  }

  /** Returns the assignment of the stored log of a group that is not open, or 0. Thread-safe. */
  public synchronized long getAssignmentId(int groupId) {
    return indexes.containsKey(groupId) ? getIndex(groupId).getState().getAssignmentId() : 0;
  }

  /** Call once the group's log is no longer used. Thread-safe. */
  public synchronized void closeGroup(int groupId) {
    openGroupIds.remove(groupId);
  }

  /** Returns the oldest segment. Confined to the thread that deletes segments. */
  public int getFirstSegment() {
    return firstSegment;
  }

  /** Returns the segment that is being written. Thread-safe. */
  public int getLastSegment() {
    return writer.getLastSegment();
  }

  /** Deletes the oldest segment, which every open group must have released. */
  public void deleteFirstSegment() {
    forgetClosedGroups();
    files.recycleSegment(firstSegment);
    firstSegment++;
  }

  /** Returns why the log cannot be written at present. Thread-safe. */
  public Optional<String> findFailure() {
    return writer.findFailure();
  }

  /**
   * Returns how long a write took to become durable since the previous call, or 0 without one.
   * Thread-safe.
   */
  public long takeSyncNanos() {
    return writer.takeSyncNanos();
  }

  @Override
  public void close() {
    writer.close();
    files.close();
  }

  /** Their records may be in the deleted segment, so such a group reopens as one that lost data. */
  private synchronized void forgetClosedGroups() {
    indexes.keySet().retainAll(openGroupIds);
    intact = false;
  }

  private LogIndex getIndex(int groupId) {
    return indexes.computeIfAbsent(
        groupId, id -> new LogIndex(GroupState.newBuilder().setDataLost(!intact).build()));
  }

  private void replayRecord(LogRecord record, RecordLocation location) {
    switch (record.getBodyCase()) {
      case ENTRY, STATE -> getIndex(record.getGroupId()).addRecord(record, location);
      case BOOTSTRAPPED -> intact = true;
      case DAMAGED -> {
        intact = false;
        indexes.values().forEach(LogIndex::markDataLost);
      }
      default -> {}
    }
  }
}
