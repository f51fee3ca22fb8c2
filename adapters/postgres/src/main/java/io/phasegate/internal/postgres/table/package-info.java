/** The table store: mappings, row reads and writes, the inbox and the outbox. */
@NullMarked
package io.phasegate.internal.postgres.table;

import org.jspecify.annotations.NullMarked;
