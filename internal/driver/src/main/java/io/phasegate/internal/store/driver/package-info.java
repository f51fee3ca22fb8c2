/** Client-side drivers of the built-in stores, and the RPC methods that they call. */
@NullMarked
package io.phasegate.internal.store.driver;

import org.jspecify.annotations.NullMarked;
