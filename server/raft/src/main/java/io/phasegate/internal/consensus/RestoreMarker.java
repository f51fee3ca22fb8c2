package io.phasegate.internal.consensus;

import io.phasegate.internal.runtime.Disk;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The file that marks a data directory as a copy, which may lack later writes. It stays until every
 * group has durably passed its {@link RestartRecovery}. Thread-safe.
 */
final class RestoreMarker {
  private final Disk disk;
  private final Path file;
  private final boolean presentAtStart;
  private final Set<Integer> pendingGroupIds = ConcurrentHashMap.newKeySet();
  private volatile boolean diskTrusted;

  RestoreMarker(Disk disk, Path dataDirectory) {
    this.disk = disk;
    this.file = HostResources.getRestoreMarkerFile(dataDirectory);
    this.presentAtStart = disk.exists(file);
  }

  /** Call for every group before the first {@link #resolveGroup}. */
  void addGroup(int groupId) {
    if (presentAtStart) {
      pendingGroupIds.add(groupId);
    }
  }

  boolean isPending(int groupId) {
    return pendingGroupIds.contains(groupId);
  }

  /** Call after the last {@link #addGroup}. May block. */
  void resolveIfNoGroups() {
    if (presentAtStart && pendingGroupIds.isEmpty()) {
      disk.deleteRecursively(file);
    }
  }

  /** May block. */
  void resolveGroup(int groupId) {
    if (pendingGroupIds.remove(groupId) && pendingGroupIds.isEmpty()) {
      disk.deleteRecursively(file);
    }
  }

  void recordTrustedDisk() {
    diskTrusted = true;
  }

  boolean isRestoredWithoutTrust() {
    return presentAtStart && !diskTrusted;
  }
}
