/** The entry point of the library that applications use. */
@NullMarked
package io.phasegate.client;

import org.jspecify.annotations.NullMarked;
