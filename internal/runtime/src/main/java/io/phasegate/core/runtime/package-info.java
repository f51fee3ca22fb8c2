/** The clocks, randomness and threads that a session or store runs on. */
@NullMarked
package io.phasegate.core.runtime;

import org.jspecify.annotations.NullMarked;
