package io.phasegate.internal.spi;

import io.phasegate.protocol.RemovalEvidence;
import io.phasegate.protocol.RemovalPosition;
import io.phasegate.protocol.WriteOrder;
import java.util.List;

/**
 * Decides whether a cache replica that lacks an entry may have applied a later write of its key.
 * The replica's bound for an absent key covers other keys too, and so cannot tell. But it sends
 * each removal to its peers, which drop what it replaces. An entry that has outlived them is not
 * replaced.
 */
public final class RemovalRules {
  /** What a replica without an entry knows about a peer's entry. */
  public enum Verdict {
    /** It has applied no later write of the key. */
    NOT_REPLACED,
    /** It may have evicted the entry or a later one, or lost it in a restart. */
    LOST,
    /** The peer will not receive a removal that may replace the entry. */
    SKIPPED,
    /** The peer has yet to receive such a removal. */
    PENDING
  }

  private RemovalRules() {}

  /**
   * {@code holderPositions} are those of the peer, from before it reported an entry of {@code
   * order}.
   */
  public static Verdict judgeEntry(
      WriteOrder order, List<RemovalPosition> holderPositions, RemovalEvidence evidence) {
    if (WriteOrders.compareOrders(evidence.getLostOrder(), order) >= 0) {
      return Verdict.LOST;
    }
    if (evidence.getSequence() == 0) {
      return Verdict.NOT_REPLACED;
    }
    for (RemovalEvidence.Stream stream : evidence.getStreamsList()) {
      for (RemovalPosition position : holderPositions) {
        if (position.getStreamId() == stream.getStreamId()
            && position.getSequence() >= evidence.getSequence()) {
          return WriteOrders.compareOrders(stream.getSkippedOrder(), order) >= 0
              ? Verdict.SKIPPED
              : Verdict.NOT_REPLACED;
        }
      }
    }
    return Verdict.PENDING;
  }
}
