/** The TCP transport. */
@NullMarked
package io.phasegate.rpc.netty;

import org.jspecify.annotations.NullMarked;
