/** Finds and repairs the effects of a recovery from older state. */
@NullMarked
package io.phasegate.internal.coordinator.recovery;

import org.jspecify.annotations.NullMarked;
