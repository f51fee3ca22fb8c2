/** What the services of one leader share. */
@NullMarked
package io.phasegate.internal.coordinator.term;

import org.jspecify.annotations.NullMarked;
