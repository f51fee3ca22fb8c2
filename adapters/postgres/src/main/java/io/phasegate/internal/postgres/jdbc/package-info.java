/** Connections, pipelined transactions, SQL text and errors. */
@NullMarked
package io.phasegate.internal.postgres.jdbc;

import org.jspecify.annotations.NullMarked;
