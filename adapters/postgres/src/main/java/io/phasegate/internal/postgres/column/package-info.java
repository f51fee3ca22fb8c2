/** Column changes of SQL tables: their plans, DDL, triggers and backfill. */
@NullMarked
package io.phasegate.internal.postgres.column;

import org.jspecify.annotations.NullMarked;
