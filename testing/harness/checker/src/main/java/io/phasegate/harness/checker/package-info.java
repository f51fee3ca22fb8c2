/** Checks the recorded histories of a run against the promises P1 to P8. */
@NullMarked
package io.phasegate.harness.checker;

import org.jspecify.annotations.NullMarked;
