/** Seeded random runs of a whole cluster, with one checker per promise. See docs/simulation.md. */
@NullMarked
package io.phasegate.simulator.random;

import org.jspecify.annotations.NullMarked;
