/** Replicated state machines: many Raft groups per node over one shared log. */
@NullMarked
package io.phasegate.internal.consensus;

import org.jspecify.annotations.NullMarked;
