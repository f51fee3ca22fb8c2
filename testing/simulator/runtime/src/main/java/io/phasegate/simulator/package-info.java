/** A deterministic clock, network and disk on which production code runs in one thread. */
@NullMarked
package io.phasegate.simulator;

import org.jspecify.annotations.NullMarked;
