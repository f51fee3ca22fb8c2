/** A whole cluster of production nodes and clients in one deterministic simulation. */
@NullMarked
package io.phasegate.simulator.cluster;

import org.jspecify.annotations.NullMarked;
