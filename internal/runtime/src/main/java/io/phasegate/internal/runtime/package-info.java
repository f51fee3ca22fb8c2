/** Files and futures for code that the simulator also runs. */
@NullMarked
package io.phasegate.internal.runtime;

import org.jspecify.annotations.NullMarked;
