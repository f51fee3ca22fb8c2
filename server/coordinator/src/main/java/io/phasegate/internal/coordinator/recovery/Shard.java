package io.phasegate.internal.coordinator.recovery;

import io.phasegate.core.store.FencedStore;
import io.phasegate.protocol.StoreKind;

/** A table or queue shard. */
record Shard(StoreKind kind, FencedStore store, int index) {
  /** Returns the name of the shard in the coordinator's log. */
  String getKey() {
    return kind + "/" + index;
  }
}
