/** The member and operator sides of the coordinator's protocols. */
@NullMarked
package io.phasegate.internal.membership;

import org.jspecify.annotations.NullMarked;
