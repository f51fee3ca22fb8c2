/** A change that some stored records block, because its first converter rejects them. */
@NullMarked
package io.phasegate.marketplace.review;

import org.jspecify.annotations.NullMarked;
