package io.phasegate.harness.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.phasegate.harness.spec.KeySlice;
import java.util.List;
import java.util.Map;

/**
 * One line of an event log. Each host logs its own processes and CPU time, and all stages, faults
 * and phases. Only the host that issues a command logs it.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Event {
  /** Returns the time on the {@link HarnessClock}. */
  long timeMicros();

  /** The part of a run. Latency and hit ratio in CHANGE are compared with BASELINE. */
  enum Stage {
    SETUP,
    BASELINE,
    /** The old build replaces itself. This is the baseline of the phases before the switch. */
    REDEPLOYMENT,
    CHANGE,
    /** The load exceeds what the cluster sustains, so an OVERLOADED error is no violation. */
    OVERLOAD,
    VERIFICATION
  }

  /** The kind of an injected fault. */
  enum FaultKind {
    KILL,
    PAUSE,
    PARTITION,
    /** An operator's eviction of a running process. */
    EVICTION,
    CLOCK_JUMP,
    SLOWDOWN,
    DISK
  }

  /** An operator command that moves a change. */
  enum CommandKind {
    START,
    /** Releases the hold before expand or before backfill. */
    PROMOTE,
    CONTRACT,
    ROLLBACK
  }

  /** Begins a stage, which lasts until the next one. */
  record StageStarted(long timeMicros, Stage stage) implements Event {}

  /**
   * Logged before the fault is injected.
   *
   * @param faultId the same on every host
   * @param targets the node IDs and application process names that are hit. A partition lists only
   *     the application processes that lose a store's quorum.
   * @param quorumLost whether some shard has no serving quorum, so that no process is healthy
   * @param cacheAffected whether a cache replica can lose entries or miss writes
   */
  record FaultStarted(
      long timeMicros,
      int faultId,
      FaultKind kind,
      List<String> targets,
      boolean quorumLost,
      boolean cacheAffected)
      implements Event {}

  /** Logged once the fault is fully in effect. P6 and P7 count from here. */
  record FaultInjected(long timeMicros, int faultId) implements Event {}

  /** Logged when a slowdown begins. {@code fault} names the node and the resource. */
  record NodeSlowed(long timeMicros, String fault, long durationMicros) implements Event {}

  /** Logged when each group of a killed node has all its replicas again, on other nodes. */
  record NodeRepaired(long timeMicros, String nodeId, long repairDelayMicros, long copiedBytes)
      implements Event {}

  /** Logged after the step. The processes of the previous build can no longer write. */
  record UpgradeFinalized(long timeMicros, List<String> outdatedProcesses) implements Event {}

  /** The cache is too small for the data, but must keep an entry for {@code retentionMicros}. */
  record EvictionExpected(long timeMicros, long retentionMicros) implements Event {}

  /** Logged before a heal. The partition ends between this event and its {@link FaultEnded}. */
  record HealStarted(long timeMicros, int faultId) implements Event {}

  /** Logged after a heal, before SIGCONT, and after a killed node has restarted. */
  record FaultEnded(long timeMicros, int faultId) implements Event {}

  /**
   * Logged before the command is sent, once per format.
   *
   * @param version the new version of the change, also for a rollback
   */
  record CommandIssued(long timeMicros, CommandKind kind, String format, int version)
      implements Event {}

  /** Logged before an {@code apply} that can start the change to {@code version}. */
  record RevertWindowRequested(long timeMicros, String format, int version, long durationMicros)
      implements Event {}

  /**
   * Logged after a status response that differs from the previous one for {@code format}.
   *
   * @param phase the name that status shows, such as EXPANDED, MIGRATING, MIGRATED or STABLE
   * @param completedEpoch the epoch of the last complete step
   */
  record PhaseObserved(long timeMicros, String format, String phase, long completedEpoch)
      implements Event {}

  /** Logged when a paired window's baseline begins or ends. No backfill runs in between. */
  record BackfillToggled(long timeMicros, boolean stopped) implements Event {}

  /**
   * The cumulative CPU time of the host's processes, including those that have exited.
   *
   * @param stealSeconds the cumulative time that the hypervisor has withheld from the whole machine
   */
  record CpuSampled(long timeMicros, Map<String, Double> cpuSecondsByGroup, double stealSeconds)
      implements Event {}

  /**
   * Logged by an application process when it starts.
   *
   * @param datasets history entries refer to a dataset by its index in this list
   * @param capabilities format to the versions that the build has codecs for
   */
  record ProcessStarted(
      long timeMicros,
      String process,
      String service,
      String build,
      List<DatasetInfo> datasets,
      Map<String, List<Integer>> capabilities)
      implements Event {}

  /** Logged by an application process when the first of its sessions adopts {@code epoch}. */
  record StateReceived(long timeMicros, long epoch, Map<String, Versions> formats)
      implements Event {}

  /**
   * The records of {@code dataset} that one shard holds after the traffic has stopped.
   *
   * @param digests by slice index
   * @param enqueuedKeyDeltas the ascending keys of the messages that are not from the bulk load,
   *     each as the difference from its predecessor
   */
  record ShardScanned(
      long timeMicros,
      String dataset,
      List<RangeDigests.Digest> digests,
      List<Long> enqueuedKeyDeltas)
      implements Event {}

  /**
   * The records of {@code slice} that all shards together must hold.
   *
   * @param optionalKeys the messages whose enqueue has an unknown outcome; {@code digest} omits
   *     them
   */
  record RangeExpected(
      long timeMicros,
      String dataset,
      boolean hasMessages,
      KeySlice slice,
      RangeDigests.Digest digest,
      List<Long> optionalKeys)
      implements Event {}

  /** A dataset and the format of its records. */
  record DatasetInfo(String name, String format) {}

  /** The state of one format. */
  record Versions(List<Integer> liveVersions, int writeVersion) {}
}
