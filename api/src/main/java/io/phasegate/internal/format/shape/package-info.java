/** The structure of a type, independent of its codec, and the paths within a value. */
@NullMarked
package io.phasegate.internal.format.shape;

import org.jspecify.annotations.NullMarked;
