package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.RepairRecordRequest;
import java.util.Optional;

/** What distinguishes the shards of a table from those of a queue. Holds no state of any shard. */
public interface ShardLogic {
  /** Adds the store's own operations to those of {@code FencedStore}. */
  void addOperations(ShardOperations operations);

  /** Returns the row key or message ID of the existing record at {@code locator}. */
  String describeLocator(ShardTransaction transaction, String format, ByteString locator);

  /** Returns whether the write {@code request} needs disk space, and so a full shard refuses it. */
  default boolean addsData(Message request) {
    return false;
  }

  /** Returns the locators of the records that cannot wait for a swap, and so are never staged. */
  default Optional<LocatorRange> findUnstageableRange() {
    return Optional.empty();
  }

  /** Updates the store's own keys after a record was replaced or discarded. May throw to refuse. */
  void onRecordRepaired(ShardTransaction transaction, RepairRecordRequest request);
}
