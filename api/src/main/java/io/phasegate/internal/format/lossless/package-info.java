/** The proof, from their bytecode, that two converters lose no field. */
@NullMarked
package io.phasegate.internal.format.lossless;

import org.jspecify.annotations.NullMarked;
