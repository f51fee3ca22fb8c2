/** Ordered key-value storage for one shard replica: RocksDB, or the heap in simulations. */
@NullMarked
package io.phasegate.internal.store.replicated.storage;

import org.jspecify.annotations.NullMarked;
