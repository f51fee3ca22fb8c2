/** Typed access to table rows. */
@NullMarked
package io.phasegate.client.table;

import org.jspecify.annotations.NullMarked;
