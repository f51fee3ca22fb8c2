/** The second version of the records, which nests related fields. */
@NullMarked
package io.phasegate.marketplace.v2;

import org.jspecify.annotations.NullMarked;
