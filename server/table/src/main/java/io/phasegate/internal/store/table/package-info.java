/** The built-in table: rows, inbox markers, the outbox and pending invalidations. */
@NullMarked
package io.phasegate.internal.store.table;

import org.jspecify.annotations.NullMarked;
