package io.phasegate.internal.store.cache;

import io.phasegate.internal.store.cache.StoredEntry.Flag;
import io.phasegate.protocol.Residual;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.VersionCounts;
import java.util.HashMap;
import java.util.Map;

/** The exact number of entries of one format in one segment, by version. */
final class EntryCounts {

  private final Map<Integer, Counters> countersByVersion = new HashMap<>();

  /** Adds {@code delta}, which is 1 or -1, to every count that includes {@code entry}. */
  void updateCounts(StoredEntry entry, int delta) {
    Counters counters = getCounters(entry.getVersion());
    if (entry.hasFlag(Flag.TABLE_BACKED)) {
      counters.tableBackedCount += delta;
    } else {
      counters.cacheOnlyCount += delta;
    }
    for (Residual residual : entry.getResiduals()) {
      getCounters(residual.getVersion()).residualCount += delta;
    }
  }

  /** Returns the {@link EntryLog#getVersionBit} of every entry that {@code request} selects. */
  long getSelectedVersionBits(int formatId, ScanRequest request) {
    long versionBits = 0;
    for (Map.Entry<Integer, Counters> version : countersByVersion.entrySet()) {
      Counters counters = version.getValue();
      if (version.getKey() != request.getTargetVersion()
          && counters.cacheOnlyCount + counters.tableBackedCount > 0) {
        versionBits |= EntryLog.getVersionBit(formatId, version.getKey());
      }
      if (version.getKey() < request.getMinResidualVersion() && counters.residualCount > 0) {
        versionBits |= EntryLog.getVersionBit(formatId, request.getTargetVersion());
      }
    }
    return versionBits;
  }

  void addTo(VersionCounts.Builder totals) {
    countersByVersion.forEach(
        (version, counters) -> {
          if (counters.cacheOnlyCount > 0) {
            totals.putRecordCounts(
                version, totals.getRecordCountsOrDefault(version, 0) + counters.cacheOnlyCount);
          }
          if (counters.tableBackedCount > 0) {
            totals.putRecomputableCounts(
                version,
                totals.getRecomputableCountsOrDefault(version, 0) + counters.tableBackedCount);
          }
          if (counters.residualCount > 0) {
            totals.putResidualCounts(
                version, totals.getResidualCountsOrDefault(version, 0) + counters.residualCount);
          }
        });
  }

  private Counters getCounters(int version) {
    return countersByVersion.computeIfAbsent(version, unused -> new Counters());
  }

  private static final class Counters {
    long cacheOnlyCount;
    long tableBackedCount;
    long residualCount;
  }
}
