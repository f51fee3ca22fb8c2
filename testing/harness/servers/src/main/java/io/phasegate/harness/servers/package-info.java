/** Starts real external store servers on loopback, for tests and scenarios. */
@NullMarked
package io.phasegate.harness.servers;

import org.jspecify.annotations.NullMarked;
