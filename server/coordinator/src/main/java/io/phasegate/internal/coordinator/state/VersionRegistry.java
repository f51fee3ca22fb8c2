package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.coordinator.log.VersionRecord;
import io.phasegate.internal.coordinator.log.ZeroCount;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.ReleasedChange;
import io.phasegate.protocol.VersionLayout;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The layout of each version, and whether records of it can exist. */
public final class VersionRegistry {
  private record Key(String format, int version) {}

  private final Map<Key, VersionRecord> records =
      new TreeMap<>(Comparator.comparing(Key::format).thenComparingInt(Key::version));

  VersionRegistry(List<VersionRecord> snapshot) {
    snapshot.forEach(record -> putRecord(record.toBuilder()));
  }

  Optional<VersionRecord> findRecord(String format, int version) {
    return Optional.ofNullable(records.get(new Key(format, version)));
  }

  /** Returns the record of a live version. */
  VersionRecord getRecord(String format, int version) {
    return findRecord(format, version).orElseThrow();
  }

  /**
   * Binds a version number to {@code layout} permanently, unless it has a layout. A build stores
   * residuals of a version before that version is live, and no other layout could merge them. A
   * layout from release 0.1 takes the extended fingerprint of the first build that has one, and one
   * from release 0.2 the refined fingerprint.
   */
  void reserveVersion(String format, VersionLayout layout) {
    VersionRecord.Builder record =
        findRecord(format, layout.getVersion())
            .map(VersionRecord::toBuilder)
            .orElseGet(() -> VersionRecord.newBuilder().setFormat(format));
    int predecessorVersion =
        Math.max(
            record.getLayout().getPredecessorVersion(), layout.getConverter().getSourceVersion());
    if (!record.hasLayout()
        || (record.getLayout().getExtendedFingerprint() == 0
            && layout.getExtendedFingerprint() != 0)) {
      VersionLayout.Builder adopted = layout.toBuilder().clearReleasedChange();
      if (record.getLayout().hasReleasedChange()) {
        adopted.setReleasedChange(record.getLayout().getReleasedChange());
      }
      record.setLayout(adopted);
    } else if (record.getLayout().getRefinedFingerprint() == 0) {
      record.setLayout(
          record.getLayout().toBuilder()
              .setRefinedFingerprint(layout.getRefinedFingerprint())
              .putAllRefinements(layout.getRefinementsMap()));
    }
    putRecord(
        record.setLayout(
            record.getLayout().toBuilder()
                .clearConverter()
                .setPredecessorVersion(predecessorVersion)));
  }

  void setReleasedChange(String format, int version, ReleasedChange change) {
    VersionRecord.Builder record = getRecord(format, version).toBuilder();
    record.getLayoutBuilder().setReleasedChange(change);
    putRecord(record);
  }

  /** Counts an admission of each version of {@code build} that has a record. */
  void countAdmission(ServiceBuild build) {
    for (FormatCapability capability : build.getCapabilitiesList()) {
      for (VersionLayout layout : capability.getVersionsList()) {
        findRecord(capability.getFormat(), layout.getVersion())
            .ifPresent(
                record ->
                    putRecord(
                        record.toBuilder().setAdmissionCount(record.getAdmissionCount() + 1)));
      }
    }
  }

  public long getAdmissionCount(String format, int version) {
    return findRecord(format, version).map(VersionRecord::getAdmissionCount).orElse(0L);
  }

  /** Records that {@code epoch} made a version live. */
  void addVersion(String format, VersionLayout layout, long epoch) {
    reserveVersion(format, layout);
    putRecord(
        getRecord(format, layout.getVersion()).toBuilder()
            .clearDrained()
            .setUnwrittenSinceEpoch(epoch));
  }

  /** Records that {@code epoch} changed the write version of {@code previous}. */
  void switchVersion(String format, FormatState previous, int version, long epoch) {
    int previousVersion = previous.getWriteVersion();
    if (version != previousVersion) {
      // Shards discard a staged copy that is not in the write version.
      for (int liveVersion : previous.getLiveVersionsList()) {
        putRecord(
            getRecord(format, liveVersion).toBuilder().clearStaged().setLastSwitchEpoch(epoch));
      }
    }
    putRecord(getRecord(format, previousVersion).toBuilder().setUnwrittenSinceEpoch(epoch));
    putRecord(getRecord(format, version).toBuilder().clearUnwrittenSinceEpoch().clearDrained());
  }

  /**
   * Returns whether {@code count} newly proves that no record of its version remains. It does not
   * if the version was the write version in any epoch from the count's fence on, because a shard
   * accepts that epoch's writes after it has counted. A count that excludes staged records proves
   * that all are staged, and only if the write version is still that of its fence.
   */
  public boolean isNewProof(ZeroCount count) {
    return findRecord(count.getFormat(), count.getVersion())
        .filter(record -> !record.getDrained() && record.getUnwrittenSinceEpoch() != 0)
        .filter(record -> record.getUnwrittenSinceEpoch() <= count.getFenceEpoch())
        .filter(
            record ->
                !count.getExcludesStaged()
                    || (!record.getStaged()
                        && record.getLastSwitchEpoch() <= count.getFenceEpoch()))
        .isPresent();
  }

  /** Discards what is known about records, so that only a count from {@code epoch} on is proof. */
  void discardZeroCounts(String format, FormatState state, long epoch) {
    for (int version : state.getLiveVersionsList()) {
      putRecord(
          getRecord(format, version).toBuilder()
              .clearDrained()
              .clearStaged()
              .setUnwrittenSinceEpoch(version == state.getWriteVersion() ? 0 : epoch));
    }
  }

  void recordZeroCount(ZeroCount count) {
    if (isNewProof(count)) {
      VersionRecord.Builder record = getRecord(count.getFormat(), count.getVersion()).toBuilder();
      putRecord(count.getExcludesStaged() ? record.setStaged(true) : record.setDrained(true));
    }
  }

  Collection<VersionRecord> getRecords() {
    return records.values();
  }

  private void putRecord(VersionRecord.Builder record) {
    records.put(new Key(record.getFormat(), record.getLayout().getVersion()), record.build());
  }
}
