package io.phasegate.coordinator.barrier;

import io.phasegate.coordinator.log.LogCommand;
import io.phasegate.coordinator.log.ZeroCount;
import io.phasegate.coordinator.state.VersionRegistry;
import io.phasegate.coordinator.term.LeaderTerm;
import io.phasegate.core.store.FencedStore;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.VersionCounts;
import java.util.LinkedHashMap;
import java.util.Map;

/** Combines the shards' counts of zero into the proof that no record of a version remains. */
public final class ZeroCountCollector {
  private record Key(String format, int version) {}

  private static final class Tally {
    final ShardSet zeroShards;
    final ZeroCount.Builder count;
    boolean submitting;

    Tally(ShardSet zeroShards, ZeroCount count) {
      this.zeroShards = zeroShards;
      this.count = count.toBuilder();
    }
  }

  private final LeaderTerm term;
  private final VersionRegistry versions;
  private final Map<StoreKind, FencedStore> stores;
  private final Map<Key, Tally> tallies = new LinkedHashMap<>();

  public ZeroCountCollector(LeaderTerm term, Map<StoreKind, FencedStore> stores) {
    this.term = term;
    this.versions = term.getState().getVersions();
    this.stores = stores;
  }

  public void recordCounts(String format, StoreKind store, int shard, VersionCounts counts) {
    removeObsoleteTallies();
    for (int version : term.getState().getSteps().getFormatState(format).getLiveVersionsList()) {
      ZeroCount count =
          ZeroCount.newBuilder()
              .setFormat(format)
              .setVersion(version)
              .setFenceEpoch(counts.getFenceEpoch())
              .build();
      if (counts.getRecordCountsOrDefault(version, 0) == 0 && versions.isNewProof(count)) {
        Tally tally =
            tallies.computeIfAbsent(
                new Key(format, version), key -> new Tally(new ShardSet(stores), count));
        tally.count.setFenceEpoch(Math.min(tally.count.getFenceEpoch(), counts.getFenceEpoch()));
        tally.zeroShards.addShard(store, shard);
        if (tally.zeroShards.isQuorum()) {
          term.requestEvaluation();
        }
      }
    }
  }

  /** Appends each complete proof to the log, where it is checked again. */
  public void submitProofs() {
    removeObsoleteTallies();
    for (Tally tally : tallies.values()) {
      if (tally.zeroShards.isQuorum() && !tally.submitting) {
        tally.submitting = true;
        term.appendCommand(LogCommand.newBuilder().setZeroCount(tally.count))
            .whenComplete((result, error) -> tally.submitting = false);
      }
    }
  }

  private void removeObsoleteTallies() {
    tallies.values().removeIf(tally -> !versions.isNewProof(tally.count.build()));
  }
}
