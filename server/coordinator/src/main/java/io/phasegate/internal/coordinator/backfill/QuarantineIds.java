package io.phasegate.internal.coordinator.backfill;

import com.google.protobuf.ByteString;
import io.phasegate.internal.protocol.QuarantinedRecord;
import java.util.UUID;

/**
 * Derives a quarantined record's ID from its address and revision. Operators keep IDs in files and
 * notes, so an ID must not name another record after a restore, or in another cluster.
 */
final class QuarantineIds {
  /**
   * Above every ID that release 0.2.0 has counted. An ID has 15 digits, and so is exact in JSON.
   */
  private static final long MIN_ID = 100_000_000_000_000L;

  private QuarantineIds() {}

  /** {@code listKey} names the conversion, check or job that has quarantined {@code record}. */
  static long computeId(long clusterId, String listKey, QuarantinedRecord record) {
    String identity =
        clusterId
            + "/"
            + listKey
            + "/"
            + record.getStoreValue()
            + "/"
            + record.getShard()
            + "/"
            + record.getRevision()
            + "/"
            + record.getVersion()
            + "/";
    UUID digest =
        UUID.nameUUIDFromBytes(
            ByteString.copyFromUtf8(identity).concat(record.getLocator()).toByteArray());
    return MIN_ID + Math.floorMod(digest.getLeastSignificantBits(), 9 * MIN_ID);
  }
}
