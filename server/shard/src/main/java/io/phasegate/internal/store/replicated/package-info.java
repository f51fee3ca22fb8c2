/** The shard state machine and node that the built-in table and queue share. */
@NullMarked
package io.phasegate.internal.store.replicated;

import org.jspecify.annotations.NullMarked;
