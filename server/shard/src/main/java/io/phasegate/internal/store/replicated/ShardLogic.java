package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.RepairRecordRequest;
import java.util.Optional;

/** What distinguishes the shards of a table from those of a queue. Holds no state of any shard. */
public interface ShardLogic {
  /** Adds the store's own operations to those of {@code FencedStore}. */
  void addOperations(ShardOperations operations);

  /** Returns the row key or message ID of the existing record at {@code locator}. */
  String describeLocator(ShardTransaction transaction, String format, ByteString locator);

  /** Returns the locators of the records that cannot wait for a swap, and so are never staged. */
  default Optional<LocatorRange> findUnstageableRange() {
    return Optional.empty();
  }

  /** Updates the store's own keys after a record was replaced or discarded. May throw to refuse. */
  void onRecordRepaired(ShardTransaction transaction, RepairRecordRequest request);
}
