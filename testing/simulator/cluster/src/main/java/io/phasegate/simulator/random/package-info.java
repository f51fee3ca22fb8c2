/** Seeded random runs of a cluster, with one checker per promise (docs/testing/simulation.md). */
@NullMarked
package io.phasegate.simulator.random;

import org.jspecify.annotations.NullMarked;
