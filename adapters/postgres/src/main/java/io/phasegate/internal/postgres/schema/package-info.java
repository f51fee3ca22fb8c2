/** Creates and upgrades the schema {@code phasegate}. */
@NullMarked
package io.phasegate.internal.postgres.schema;

import org.jspecify.annotations.NullMarked;
