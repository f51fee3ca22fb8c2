package io.phasegate.internal.spi;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.WriteOrder;

/** Creates and compares the orders of cache-only writes. */
public final class WriteOrders {
  private static final long SEQUENCE_ALIGNMENT = 256;

  private WriteOrders() {}

  public static WriteOrder createOrder(long generation, long startNumber, long sequence) {
    return WriteOrder.newBuilder()
        .setGeneration(generation)
        .setStartNumber(startNumber)
        .setSequence(sequence)
        .build();
  }

  /** Compares as a {@link java.util.Comparator} does. */
  public static int compareOrders(WriteOrder first, WriteOrder second) {
    if (first.getGeneration() != second.getGeneration()) {
      return Long.compare(first.getGeneration(), second.getGeneration());
    }
    return first.getStartNumber() != second.getStartNumber()
        ? Long.compare(first.getStartNumber(), second.getStartNumber())
        : Long.compare(first.getSequence(), second.getSequence());
  }

  public static WriteOrder getHigherOrder(WriteOrder first, WriteOrder second) {
    return compareOrders(first, second) >= 0 ? first : second;
  }

  /** Throws INVALID_ARGUMENT if {@code order} is so high that a later one could overflow. */
  public static void checkOrder(WriteOrder order) {
    long bits = order.getGeneration() | order.getStartNumber() | order.getSequence();
    if (bits >>> 62 != 0) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "each field of order=" + order + " must be below 2^62");
    }
  }

  /**
   * Returns the lowest sequence that a reservation above {@code order} gets. It is rounded up, so
   * that replicas whose sequences have diverged agree again even while other writers raise them.
   */
  public static long getSequenceAbove(WriteOrder order) {
    return order.getSequence() == 0
        ? 0
        : (order.getSequence() / SEQUENCE_ALIGNMENT + 1) * SEQUENCE_ALIGNMENT;
  }
}
