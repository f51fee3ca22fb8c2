/** The first version of the records, with flat layouts. */
@NullMarked
package io.phasegate.marketplace.v1;

import org.jspecify.annotations.NullMarked;
