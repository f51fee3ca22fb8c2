package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.protocol.RepairRecordRequest;

/** What distinguishes the shards of a table from those of a queue. Holds no state of any shard. */
public interface ShardLogic {
  /** Adds the store's own operations to those of {@code FencedStore}. */
  void addOperations(ShardOperations operations);

  /** Returns the row key or message ID of the existing record at {@code locator}. */
  String describeLocator(ShardTransaction transaction, String format, ByteString locator);

  /** Updates the store's own keys after a record was replaced or discarded. May throw to refuse. */
  void onRecordRepaired(ShardTransaction transaction, RepairRecordRequest request);
}
