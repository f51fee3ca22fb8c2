/** The replicated state and its deterministic transitions. No I/O, threads or clocks. */
@NullMarked
package io.phasegate.internal.coordinator.state;

import org.jspecify.annotations.NullMarked;
