/** Not for applications. */
@NullMarked
package io.phasegate.internal.client;

import org.jspecify.annotations.NullMarked;
