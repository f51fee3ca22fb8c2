package io.phasegate.internal.store.queue;

import io.phasegate.internal.store.queue.layout.LeaseExtension;
import io.phasegate.internal.store.queue.layout.PartitionState;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.protocol.Settlement;
import java.util.Optional;

/**
 * Maps each extended lease of a partition to the time of its schedule entry. A lease is the time at
 * which it would first have expired, and stays the same so that an extension is idempotent.
 */
final class LeaseExtensions {
  private final ShardTransaction transaction;
  private final PartitionState.Builder state;

  LeaseExtensions(ShardTransaction transaction, PartitionState.Builder state) {
    this.transaction = transaction;
    this.state = state;
  }

  /** Returns the schedule position of the delivery that {@code settlement} names. */
  Schedule.Lease resolveLease(Settlement settlement) {
    long readyMillis =
        findExtension(settlement.getSequence())
            .filter(extension -> extension.getLease() == settlement.getLease())
            .map(LeaseExtension::getReadyMillis)
            .orElse(settlement.getLease());
    return new Schedule.Lease(readyMillis, settlement.getSequence());
  }

  /** Records an extension of a message that has none. */
  void addExtension(Settlement settlement, long readyMillis) {
    transaction.put(
        createKey(settlement.getSequence()),
        LeaseExtension.newBuilder()
            .setLease(settlement.getLease())
            .setReadyMillis(readyMillis)
            .build()
            .toByteArray());
    state.setExtendedLeaseCount(state.getExtendedLeaseCount() + 1);
  }

  void removeExtension(long sequence) {
    if (findExtension(sequence).isPresent()) {
      transaction.delete(createKey(sequence));
      state.setExtendedLeaseCount(state.getExtendedLeaseCount() - 1);
    }
  }

  private Optional<LeaseExtension> findExtension(long sequence) {
    return state.getExtendedLeaseCount() == 0
        ? Optional.empty()
        : transaction.findMessage(createKey(sequence), LeaseExtension.parser());
  }

  private byte[] createKey(long sequence) {
    return QueueKeys.appendLong(
        QueueKeys.createPrefix(QueueKeys.LEASE_EXTENSION, state.getPartition()), sequence);
  }
}
