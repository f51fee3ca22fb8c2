/** Tests the formats of an application without a cluster. */
@NullMarked
package io.phasegate.testkit;

import org.jspecify.annotations.NullMarked;
