/** Typed access to table rows. */
@NullMarked
package io.phasegate.internal.client.table;

import org.jspecify.annotations.NullMarked;
