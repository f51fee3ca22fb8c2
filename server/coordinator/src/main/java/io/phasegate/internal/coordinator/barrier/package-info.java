/** The leader's side of a step: confirmation, adoption, fences and record counts. */
@NullMarked
package io.phasegate.internal.coordinator.barrier;

import org.jspecify.annotations.NullMarked;
