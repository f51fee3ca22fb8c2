/** The web and worker programs, which are the same in every release. */
@NullMarked
package io.phasegate.marketplace;

import org.jspecify.annotations.NullMarked;
