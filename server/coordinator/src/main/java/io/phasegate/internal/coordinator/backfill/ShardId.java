package io.phasegate.internal.coordinator.backfill;

import io.phasegate.internal.protocol.QuarantinedRecord;
import io.phasegate.protocol.StoreKind;

/** One shard of one store. */
record ShardId(StoreKind store, int index) {
  static ShardId of(QuarantinedRecord record) {
    return new ShardId(record.getStore(), record.getShard());
  }

  /** Returns the shard's key in checkpoints. */
  String getName() {
    return store + "/" + index;
  }
}
