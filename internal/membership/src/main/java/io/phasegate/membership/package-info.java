/** The transport whose links a session reports to the coordinator. */
@NullMarked
package io.phasegate.membership;

import org.jspecify.annotations.NullMarked;
