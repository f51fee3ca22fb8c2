/** The table and the queue on PostgreSQL. docs/postgresql.md describes their use. */
@NullMarked
package io.phasegate.internal.postgres;

import org.jspecify.annotations.NullMarked;
