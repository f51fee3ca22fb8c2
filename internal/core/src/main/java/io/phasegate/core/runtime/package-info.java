/** Clocks, threads and randomness, behind interfaces that the simulator replaces. */
@NullMarked
package io.phasegate.core.runtime;

import org.jspecify.annotations.NullMarked;
