/** Detects restores, copies and failovers, and resumes a store after them. */
@NullMarked
package io.phasegate.internal.postgres.recovery;

import org.jspecify.annotations.NullMarked;
