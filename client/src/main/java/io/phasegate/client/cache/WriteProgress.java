package io.phasegate.client.cache;

import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.WriteOrder;
import org.jspecify.annotations.Nullable;

/**
 * What the attempts of one {@code set} or {@code delete} share. A reader may have seen the write on
 * one replica, so an attempt that started afresh would put it above the writes that followed it.
 * The attempts never overlap.
 */
final class WriteProgress {
  /**
   * A write whose outcome is unknown.
   *
   * @param previous the entry that it merged
   * @param mergeBelowVersion that of its reservation
   */
  record SentWrite(WriteOrder order, @Nullable Envelope previous, int mergeBelowVersion) {}

  /** Above the order of every write that a replica had stored when this one began. */
  @Nullable WriteOrder minOrder;

  boolean writeSent;
  @Nullable SentWrite undecidedWrite;
}
