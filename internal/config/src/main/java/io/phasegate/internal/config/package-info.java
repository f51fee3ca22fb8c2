/** Derives identities, layouts and descriptions from a cluster configuration. */
@NullMarked
package io.phasegate.internal.config;

import org.jspecify.annotations.NullMarked;
