/** Not for applications. */
@NullMarked
package io.phasegate.client.internal;

import org.jspecify.annotations.NullMarked;
