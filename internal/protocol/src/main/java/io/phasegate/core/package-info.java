/** The exception that every operation reports. */
@NullMarked
package io.phasegate.core;

import org.jspecify.annotations.NullMarked;
