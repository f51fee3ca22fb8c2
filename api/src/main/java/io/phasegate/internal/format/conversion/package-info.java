/** The versions of a format and the checked conversions between them, with types erased. */
@NullMarked
package io.phasegate.internal.format.conversion;

import org.jspecify.annotations.NullMarked;
