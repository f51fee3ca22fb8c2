/** The node that forwards requests from applications to stores. */
@NullMarked
package io.phasegate.internal.relay;

import org.jspecify.annotations.NullMarked;
