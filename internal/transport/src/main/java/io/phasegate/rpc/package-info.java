/** The threads and connections that sessions can share. */
@NullMarked
package io.phasegate.rpc;

import org.jspecify.annotations.NullMarked;
