/** One replica of the built-in cache: in memory, bounded, with no leader. */
@NullMarked
package io.phasegate.internal.store.cache;

import org.jspecify.annotations.NullMarked;
