/** Abstract test suites that every store implementation inherits, and their fixtures. */
@NullMarked
package io.phasegate.store.conformance;

import org.jspecify.annotations.NullMarked;
