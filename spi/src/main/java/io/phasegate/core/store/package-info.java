/** The store interfaces and the fence rules that every implementation applies. */
@NullMarked
package io.phasegate.core.store;

import org.jspecify.annotations.NullMarked;
