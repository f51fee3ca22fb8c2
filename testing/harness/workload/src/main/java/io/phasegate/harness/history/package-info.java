/** The files that a run records for the checker: operation histories and event logs. */
@NullMarked
package io.phasegate.harness.history;

import org.jspecify.annotations.NullMarked;
