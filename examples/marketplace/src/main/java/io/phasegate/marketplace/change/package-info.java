/** The converters between adjacent versions. */
@NullMarked
package io.phasegate.marketplace.change;

import org.jspecify.annotations.NullMarked;
