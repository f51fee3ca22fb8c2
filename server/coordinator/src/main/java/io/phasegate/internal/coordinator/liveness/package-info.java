/** The leader's view of its members: heartbeats, probes, verdicts and evictions. */
@NullMarked
package io.phasegate.internal.coordinator.liveness;

import org.jspecify.annotations.NullMarked;
