/** Admission, epochs and retries, which every store client shares. Not for applications. */
@NullMarked
package io.phasegate.internal.client.operation;

import org.jspecify.annotations.NullMarked;
