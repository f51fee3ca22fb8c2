/** Typed remote calls, behind interfaces that the simulator replaces. */
@NullMarked
package io.phasegate.internal.rpc;

import org.jspecify.annotations.NullMarked;
