/** Decisions that stores, clients and the coordinator share. */
@NullMarked
package io.phasegate.internal.spi;

import org.jspecify.annotations.NullMarked;
