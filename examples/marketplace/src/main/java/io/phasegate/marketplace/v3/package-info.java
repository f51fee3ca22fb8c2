/** The third version of the records, which drops one field and adds others. */
@NullMarked
package io.phasegate.marketplace.v3;

import org.jspecify.annotations.NullMarked;
