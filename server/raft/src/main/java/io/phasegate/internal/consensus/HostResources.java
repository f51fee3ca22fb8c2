package io.phasegate.internal.consensus;

import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.internal.consensus.log.SharedLog;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.runtime.Disk;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Semaphore;

/**
 * What the groups of one node share.
 *
 * @param backgroundPool runs flushes and snapshot I/O
 * @param attachmentPool writes and reads attachments
 * @param snapshotChannels connections of their own, so that chunks and attachments do not delay
 *     appends
 * @param downloadPermits limits the concurrent snapshot downloads
 * @param speculationBytes limits the results that {@link RaftGroup#readSpeculatively} holds
 * @param confirmedGroupIds the groups for which {@link RaftGroup#isStartConfirmed} holds
 * @param releaseOffsetNanos the result of {@link EntryPacer#computeOffsetNanos}
 */
record HostResources(
    Environment environment,
    String nodeId,
    Disk disk,
    Path dataDirectory,
    RaftOptions options,
    SharedLog sharedLog,
    Incarnations incarnations,
    PeerMonitor peerMonitor,
    DelayMonitor delayMonitor,
    DiskReserve diskReserve,
    LeadershipBalancer balancer,
    WorkerPool backgroundPool,
    WorkerPool attachmentPool,
    ChannelPool snapshotChannels,
    Semaphore downloadPermits,
    Semaphore speculationBytes,
    TransferLimiter transferLimiter,
    PendingBytes pendingBytes,
    CommandOverlap commandOverlap,
    RestoreMarker restoreMarker,
    Set<Integer> confirmedGroupIds,
    long releaseOffsetNanos) {
  private static final String DIRECTORY_NAME = "raft";

  static Path getRaftDirectory(Path dataDirectory) {
    return dataDirectory.resolve(DIRECTORY_NAME);
  }

  static Path getLogDirectory(Path dataDirectory) {
    return dataDirectory.resolve(DIRECTORY_NAME).resolve("log");
  }

  static Path getRestoreMarkerFile(Path dataDirectory) {
    return dataDirectory.resolve(DIRECTORY_NAME).resolve("restored");
  }

  /** Returns the directory of snapshots in transit, which no restart needs. */
  Path getTransferDirectory() {
    return dataDirectory.resolve(DIRECTORY_NAME).resolve("transfers");
  }

  Path getIncarnationFile() {
    return dataDirectory.resolve(DIRECTORY_NAME).resolve("incarnations");
  }

  Path getAuditFile() {
    return dataDirectory.resolve(DIRECTORY_NAME).resolve("audit.log");
  }
}
