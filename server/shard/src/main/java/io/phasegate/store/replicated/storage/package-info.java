/** Ordered key-value storage for one shard replica: RocksDB, or the heap in simulations. */
@NullMarked
package io.phasegate.store.replicated.storage;

import org.jspecify.annotations.NullMarked;
