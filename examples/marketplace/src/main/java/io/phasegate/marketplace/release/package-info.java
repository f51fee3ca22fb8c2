/** One entry point per release. Its jar holds only the classes that the entry point reaches. */
@NullMarked
package io.phasegate.marketplace.release;

import org.jspecify.annotations.NullMarked;
