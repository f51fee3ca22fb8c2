package io.phasegate.internal.redis;

import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.protocol.CopiedEntry;
import io.phasegate.protocol.FormatState;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Decides from the replies of all peers which entry a started server may store. */
final class CopyRules {
  private CopyRules() {}

  /**
   * Returns the entry with the highest order, if it is a tombstone or has a live version of {@code
   * format}.
   */
  static Optional<CopiedEntry> findCurrentEntry(List<CopiedEntry> replies, FormatState format) {
    // An absent entry wins a tie, because it may have been a delete.
    return replies.stream()
        .max(
            Comparator.comparing(CopiedEntry::getOrder, WriteOrders::compareOrders)
                .thenComparingLong(
                    entry -> entry.getRevision() != 0 ? entry.getRevision() : Long.MAX_VALUE)
                .thenComparing(
                    entry -> entry.getEnvelope().getVersion() == format.getWriteVersion()))
        .filter(
            latest ->
                latest.getRevision() != 0
                    && (!latest.hasEnvelope()
                        || format.getLiveVersionsList().contains(latest.getEnvelope().getVersion()))
                    && isOrdered(latest, replies));
  }

  /** An entry of release 0.1.0 has no order, so it is current only if every peer holds it. */
  private static boolean isOrdered(CopiedEntry latest, List<CopiedEntry> replies) {
    return latest.getOrder().getSequence() != 0
        || replies.stream().allMatch(entry -> entry.getRevision() == latest.getRevision());
  }
}
