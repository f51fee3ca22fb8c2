/** Typed remote calls, behind interfaces that the simulator replaces. */
@NullMarked
package io.phasegate.rpc;

import org.jspecify.annotations.NullMarked;
