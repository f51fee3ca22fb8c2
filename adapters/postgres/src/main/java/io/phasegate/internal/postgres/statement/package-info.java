/** Analyzes and adapts the SQL text of an application. */
@NullMarked
package io.phasegate.internal.postgres.statement;

import org.jspecify.annotations.NullMarked;
