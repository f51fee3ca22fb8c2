/** Moves replicas between the nodes of a built-in store, to grow, shrink and repair it. */
@NullMarked
package io.phasegate.internal.coordinator.placement;

import org.jspecify.annotations.NullMarked;
