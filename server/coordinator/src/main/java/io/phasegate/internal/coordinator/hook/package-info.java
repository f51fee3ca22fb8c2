/** Asks the orchestrator whether an instance is terminated. */
@NullMarked
package io.phasegate.internal.coordinator.hook;

import org.jspecify.annotations.NullMarked;
