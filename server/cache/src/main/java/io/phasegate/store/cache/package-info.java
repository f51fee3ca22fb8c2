/** One replica of the built-in cache: in memory, bounded, with no leader. */
@NullMarked
package io.phasegate.store.cache;

import org.jspecify.annotations.NullMarked;
