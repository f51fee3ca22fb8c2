/** The classes of the starter that other libraries load by name. */
@NullMarked
package io.phasegate.internal.spring;

import org.jspecify.annotations.NullMarked;
