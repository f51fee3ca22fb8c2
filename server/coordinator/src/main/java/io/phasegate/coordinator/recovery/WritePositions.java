package io.phasegate.coordinator.recovery;

import io.phasegate.protocol.WritePosition;

/** Tells a shard whose replicas were all restored from one that was restarted. */
final class WritePositions {
  private WritePositions() {}

  /**
   * Returns whether a shard lacks writes that it had at {@code earlier}. A busy shard soon passes
   * that sequence again, but its new writer has then started below it.
   */
  static boolean hasLostWrites(WritePosition earlier, WritePosition current) {
    boolean hasOtherWriter =
        earlier.getWriterId() != 0 && earlier.getWriterId() != current.getWriterId();
    return (hasOtherWriter ? current.getWriterStartSequence() : current.getSequence())
        < earlier.getSequence();
  }
}
