package io.phasegate.internal.coordinator.barrier;

import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.FencedStore;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.log.ZeroCount;
import io.phasegate.internal.coordinator.state.VersionRegistry;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.membership.ExternalServer;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.spi.BuildCompatibility;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.StagingCounts;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.VersionCounts;
import io.phasegate.protocol.VersionLayout;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Combines the shards' counts of zero into the proof that no record of a version remains, or none
 * without a staged copy.
 *
 * <p>A majority of cache replicas is not enough: one of them may count zero because it lacks an
 * entry, which then survives the contract on one replica and is a miss. So the proof also waits for
 * every other replica, unless it has lost its memory or its group has no entry of the format. A
 * rollback must not wait for a partition, so it treats a silent replica like an evicted one, which
 * takes the conversions from its peers when it returns.
 */
public final class ZeroCountCollector {
  /** Longer than two counts that time out, with the interval before them. */
  private static final Duration SILENT_SHARD_TIMEOUT = Duration.ofSeconds(13);

  private static final Duration LINK_CHECK_INTERVAL = Duration.ofSeconds(2);

  private record Shard(StoreKind store, int index) {}

  private record Key(String format, int version, boolean excludesStaged) {}

  private static final class Tally {
    final ShardSet zeroShards;
    final Set<Shard> awaitedShards = new HashSet<>();

    /** The cache groups in which a replica has counted a cache-only entry of any version. */
    final Set<Integer> occupiedGroups = new HashSet<>();

    /** By cache group: the highest copy epoch of a count of zero. */
    final Map<Integer, Long> copyEpochs = new HashMap<>();

    final ZeroCount.Builder count;
    long startNanos;
    boolean submitting;

    /** False while the tally only repeats that of all records, which proves more. */
    boolean needed;

    Tally(ShardSet zeroShards, ZeroCount count) {
      this.zeroShards = zeroShards;
      this.count = count.toBuilder();
    }
  }

  private final LeaderTerm term;
  private final VersionRegistry versions;
  private final Map<StoreKind, FencedStore> stores;
  private final Map<Key, Tally> tallies = new LinkedHashMap<>();
  private final Map<Shard, Long> lastAnswerNanos = new HashMap<>();

  public ZeroCountCollector(LeaderTerm term, Map<StoreKind, FencedStore> stores) {
    this.term = term;
    this.versions = term.getState().getVersions();
    this.stores = stores;
    term.schedule(LINK_CHECK_INTERVAL, this::checkAwaitedServers);
  }

  /** An external server counts by a scan, which can take longer than the timeout for silence. */
  private void checkAwaitedServers() {
    removeObsoleteTallies();
    for (Shard shard :
        tallies.values().stream()
            .flatMap(tally -> tally.awaitedShards.stream())
            .distinct()
            .toList()) {
      FencedStore store = Objects.requireNonNull(stores.get(shard.store()));
      if (shard.store() == StoreKind.CACHE && store.getNodeIds(shard.index()).isEmpty()) {
        store
            .checkLink(shard.index())
            .thenRunAsync(() -> lastAnswerNanos.put(shard, term.getNowNanos()), term);
      }
    }
    term.schedule(LINK_CHECK_INTERVAL, this::checkAwaitedServers);
  }

  public void recordCounts(String format, StoreKind store, int shard, VersionCounts counts) {
    lastAnswerNanos.put(new Shard(store, shard), term.getNowNanos());
    removeObsoleteTallies();
    List<Integer> liveVersions =
        term.getState()
            .getSteps()
            .getCommittedState()
            .getFormatsOrDefault(format, FormatState.getDefaultInstance())
            .getLiveVersionsList();
    for (int version : liveVersions) {
      ZeroCount count =
          ZeroCount.newBuilder()
              .setFormat(format)
              .setVersion(version)
              .setFenceEpoch(counts.getFenceEpoch())
              .build();
      Shard reporter = new Shard(store, shard);
      long recordCount = countBlockingRecords(counts, store, version, liveVersions);
      if (recordCount == 0) {
        recordZero(count, reporter, counts, /* needed= */ true);
      }
      StagingCounts staging = counts.getStaging();
      if (recordCount == 0
          || (staging.getTarget().getSourceVersion() == version
              && staging.getUnstagedRecordCount() == 0
              && staging.getFrozenRecordCount() == recordCount)) {
        recordZero(
            count.toBuilder().setExcludesStaged(true).build(),
            reporter,
            counts,
            /* needed= */ recordCount > 0);
      }
    }
  }

  private void recordZero(ZeroCount count, Shard shard, VersionCounts counts, boolean needed) {
    if (!versions.isNewProof(count)) {
      return;
    }
    Tally tally =
        tallies.computeIfAbsent(
            new Key(count.getFormat(), count.getVersion(), count.getExcludesStaged()),
            key -> startTally(count));
    tally.count.setFenceEpoch(Math.min(tally.count.getFenceEpoch(), count.getFenceEpoch()));
    tally.zeroShards.addShard(shard.store(), shard.index());
    if (shard.store() == StoreKind.CACHE) {
      awaitGroupAfterCopy(tally, getCacheGroup(shard), counts.getCopyEpoch());
    }
    tally.awaitedShards.remove(shard);
    tally.needed |= needed;
    if (shard.store() == StoreKind.CACHE
        && counts.getRecordCountsMap().values().stream().anyMatch(recordCount -> recordCount > 0)) {
      tally.occupiedGroups.add(getCacheGroup(shard));
    }
    if (tally.zeroShards.isQuorum()) {
      term.requestEvaluation();
    }
  }

  /** A replica that counted zero may since have restarted, and copied an unconverted entry. */
  private void awaitGroupAfterCopy(Tally tally, int group, long copyEpoch) {
    if (copyEpoch > tally.copyEpochs.getOrDefault(group, 0L)) {
      tally.copyEpochs.put(group, copyEpoch);
      IntStream.range(0, Objects.requireNonNull(stores.get(StoreKind.CACHE)).getShardCount())
          .mapToObj(index -> new Shard(StoreKind.CACHE, index))
          .filter(shard -> getCacheGroup(shard) == group)
          .forEach(tally.awaitedShards::add);
    }
  }

  /**
   * A message that was exempt can have a version that a change skipped. It counts towards the live
   * version below it, whose contract ends the need for its codec.
   */
  private static long countBlockingRecords(
      VersionCounts counts, StoreKind store, int version, List<Integer> liveVersions) {
    int nextVersion =
        store == StoreKind.CACHE
            ? version + 1
            : liveVersions.stream().filter(live -> live > version).findFirst().orElse(version + 1);
    return counts.getRecordCountsMap().entrySet().stream()
        .filter(count -> count.getKey() >= version && count.getKey() < nextVersion)
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /** Appends each complete proof to the log, where it is checked again. */
  public void submitProofs() {
    removeObsoleteTallies();
    for (Tally tally : tallies.values()) {
      if (tally.needed
          && tally.zeroShards.isQuorum()
          && !tally.submitting
          && !isAwaitingShard(tally)) {
        tally.submitting = true;
        submitProof(tally.count.build()).whenComplete((result, error) -> tally.submitting = false);
      }
    }
  }

  /**
   * The proof for a rolled-back version admits other converters. No count includes the table-backed
   * entries, and only the pinned converters can convert those back, so they are dropped first.
   */
  private CompletableFuture<AdminResult> submitProof(ZeroCount count) {
    LogCommand.Builder proof = LogCommand.newBuilder().setZeroCount(count);
    return mayHaveRolledBackEntries(count)
        ? term.appendCommand(LogCommand.newBuilder().setAlteredTableFormat(count.getFormat()))
            .thenCompose(unused -> term.appendCommand(proof))
        : term.appendCommand(proof);
  }

  private boolean mayHaveRolledBackEntries(ZeroCount count) {
    FleetState state = term.getState().getSteps().getCommittedState();
    FormatState format = state.getFormatsOrThrow(count.getFormat());
    return count.getVersion() > format.getWriteVersion()
        && BuildCompatibility.findRegisteredVersion(format, count.getVersion())
            .filter(VersionLayout::hasConverter)
            .isPresent()
        && state.getCacheBindingsList().stream()
            .anyMatch(binding -> binding.getTableFormat().equals(count.getFormat()));
  }

  private Tally startTally(ZeroCount count) {
    Tally tally = new Tally(new ShardSet(stores), count);
    tally.startNanos = term.getNowNanos();
    stores.forEach(
        (kind, store) ->
            IntStream.range(0, store.getShardCount())
                .forEach(index -> tally.awaitedShards.add(new Shard(kind, index))));
    return tally;
  }

  private boolean isAwaitingShard(Tally tally) {
    long silenceStartNanos = term.getNowNanos() - SILENT_SHARD_TIMEOUT.toNanos();
    Set<String> excludedNodeIds = term.getReplacedMembers().findExcludedNodeIds();
    boolean isRollback =
        tally.count.getVersion()
            > term.getState()
                .getSteps()
                .getCommittedState()
                .getFormatsOrDefault(tally.count.getFormat(), FormatState.getDefaultInstance())
                .getWriteVersion();
    for (Shard shard : tally.awaitedShards) {
      List<String> nodeIds =
          Objects.requireNonNull(stores.get(shard.store())).getNodeIds(shard.index());
      boolean isSilent =
          tally.startNanos - silenceStartNanos <= 0
              && lastAnswerNanos.getOrDefault(shard, tally.startNanos) - silenceStartNanos <= 0;
      if (!isSilent && Collections.disjoint(excludedNodeIds, nodeIds)) {
        return true;
      }
      if (shard.store() == StoreKind.CACHE
          && !(isRollback && isSilent)
          && tally.occupiedGroups.contains(getCacheGroup(shard))) {
        String id =
            nodeIds.isEmpty()
                ? ExternalServer.createId(StoreKind.CACHE, shard.index())
                : nodeIds.get(0);
        if (!excludedNodeIds.contains(id)
            || term.getState().getMembers().getPausedNodeIds().contains(id)) {
          return true;
        }
      }
    }
    return false;
  }

  private int getCacheGroup(Shard shard) {
    return stores.get(StoreKind.CACHE) instanceof CacheStore cache
        ? shard.index() / cache.getReplicaCount()
        : 0;
  }

  private void removeObsoleteTallies() {
    tallies.values().removeIf(tally -> !versions.isNewProof(tally.count.build()));
  }
}
