package io.phasegate.internal.store.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.WriteOrder;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The start number of a replica, and the highest one that it knows in its group. A write that an
 * earlier incarnation applied has a lower start number than the replica's own. Thread-safe.
 */
final class StartNumbers {
  private final AtomicLong highestNumber = new AtomicLong();
  private final AtomicLong highestGeneration = new AtomicLong();
  private volatile long ownNumber;
  private volatile boolean announced;

  long getOwnNumber() {
    return ownNumber;
  }

  void setOwnNumber(long startNumber) {
    ownNumber = startNumber;
    raiseHighestNumber(startNumber);
  }

  long getHighestNumber() {
    return highestNumber.get();
  }

  void raiseHighestNumber(long startNumber) {
    if (startNumber > highestNumber.get()) {
      highestNumber.accumulateAndGet(startNumber, Math::max);
    }
  }

  /** Returns the order of {@code sequence} with the highest known generation and start number. */
  WriteOrder createOrder(long sequence) {
    return WriteOrders.createOrder(highestGeneration.get(), highestNumber.get(), sequence);
  }

  void raiseHighestGeneration(long generation) {
    if (generation > highestGeneration.get()) {
      highestGeneration.accumulateAndGet(generation, Math::max);
    }
  }

  void markAnnounced() {
    announced = true;
  }

  /**
   * Throws UNAVAILABLE until a peer knows the replica's own number. Before that, the next
   * incarnation could recover a number from the peers that is below a write applied by this one.
   */
  void checkAnnounced() {
    if (!announced) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "no peer of the cache replica has received its startNumber=" + ownNumber);
    }
  }
}
