/** The methods that applications call on relays. */
@NullMarked
package io.phasegate.internal.routing;

import org.jspecify.annotations.NullMarked;
