package io.phasegate.internal.spi;

/**
 * The {@code writer_id} and {@code sequence} of an outbox entry. The entries of one commit have one
 * writer and consecutive sequences.
 */
public record OutboxPosition(long writerId, long sequence) {
  /** Of a commit that leaves nothing to relay: it has no messages, or has enqueued them itself. */
  public static final OutboxPosition NONE = new OutboxPosition(0, 0);

  public boolean needsRelay() {
    return sequence != 0;
  }

  /** Returns the position of the entry with {@code index} in the commit that begins here. */
  public OutboxPosition plus(int index) {
    return new OutboxPosition(writerId, sequence + index);
  }
}
